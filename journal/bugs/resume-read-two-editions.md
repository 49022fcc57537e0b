# A resumed job read two editions of its input

**Found by.** An independent check, by a model.

**How it showed.** A job had read half of a file at its checkpoint. It read the rest, closed the file and said so. The file was then written anew in place, and the job's node died. The job resumed, and completed with 51,200 old lines and 48,800 new ones.

**Cause.** A checkpoint compared the versions of programs, but not of other files that were open or mapped. A script that bash reads as it goes, and a mapped array, were mixed in the same way.

**Fix.** A standby checkpoint lists the rack's files that the job can read through a descriptor or a mapping. The metadata service voids it when a change overwrites or shortens one, whichever node made that change.
The job's own writes are exempt, since they are guarded and a resume undoes them. A claim first recalls other nodes' delegations of those files, under which an overwrite may not have arrived yet.

A suspended job's checkpoint lists none. It is the job's only copy, and the job never reads anything twice: it sees an overwrite as a stopped process would.

| Other ways | Why not |
|---|---|
| Compare versions at the claim, as for programs | An append changes the version too, so a job that follows a growing file would never resume. And its node would not hear of the loss, and would take no new checkpoint |
| Keep the old edition for the job | That needs a second inode with the same number. The job would also go on seeing it when it ought to see later writes |
| Watch every file that is open | A resume cuts output files back itself, and a job cannot read what it has open only for writing |

**Tests.** `overwriting_a_file_that_a_job_was_reading_voids_its_checkpoint` and `a_job_never_runs_parts_of_two_editions_of_a_script` fail on the last release. `a_suspended_job_goes_on_though_its_input_has_been_overwritten` guards the exception.

**Cost.** One look-up in an index for each write that the metadata service applies. A job that keeps a file open while others keep overwriting it has a checkpoint only now and then. The list needs version 15.

**What it does not cover.** A file that the job opens after its checkpoint is opened again by name. The manual says so.
