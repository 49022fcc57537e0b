# A moved job went on in the new bytes of its program

**Found by.** An independent test of moves and suspensions, by a model.

**How it showed.** A new build was copied over a running job's program, and the job was moved. It printed the old build's result and then the new one's, and completed. The other way round, a suspended job was killed when a program changed that it only had open for reading.

**Cause.** A rebuilt job maps its files afresh. Moves compared no versions. Checkpoints compared those of all open ELF files with an execute bit, which includes what `tar` reads and leaves out most libraries.

**Fix.** The shim lists the files that the job runs or has mapped as code. Their versions travel in its `Progress`. The old node refuses by name if one has changed already, and the new node compares again once the job has executed its programs. A move leaves libraries out, since an overwritten library changes under a running process on Linux too.

**Test.** `a_moved_job_never_runs_the_new_bytes_of_its_program` and `a_suspended_job_outlives_a_change_to_a_program_that_it_only_reads`, which were expected to fail before, and `a_job_never_goes_on_in_an_overwritten_program_but_may_read_one`.

**Cost.** One question to the metadata service for each such file, in the pause. It was not timed. Until the rack's version is 14, only the old node checks. A job that runs over 256 different programs from `/rack` at once is not moved.

**What remains.** A suspended job whose program is overwritten in place ends, and is told which file it was. A running job gets `SIGBUS` for the same. `ETXTBSY` cannot be given instead, since a writer with a delegation has been told of success before the metadata service hears. The checkpoint would have to keep the old extents, and show them under a second inode.
