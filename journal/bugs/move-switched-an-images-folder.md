# A move switched a job to a new folder of its image

**Found by.** An independent test of moves, by a model.

**How it showed.** A job worked in its image's `/app`, and its user deployed by `mv app app.old` and a new `app`. The job went on seeing the old folder until it was moved or resumed.
Then `/app` was the new one, while its working folder was the old one and had become writable. If `app` was only renamed, no node could rebuild the job.

**Cause.** A job's root is a tmpfs into which the image's entries are bound. A checkpoint had only the inode of the image's top folder, so the next node bound the entries anew by name.

**Fix.** The checkpoint lists each bound entry's inode, and each link's target. The next node binds just those, and finds a renamed folder by its number. An entry that has been removed is left out, since it gave the job only `ESTALE` before. If a file has another name, the node declines the job.

**Not chosen.** Taking whatever has the name by then, which is the bug again. Refusing at the time of the checkpoint, which misses changes while the job is suspended.
Declining the job for a removed entry too, which we tried: a suspended job then waited for ever.

**Tests.** `a_job_keeps_its_images_entries_when_it_resumes_and_stays_where_it_is_if_a_file_is_renamed` and `a_move_keeps_a_job_in_the_old_folder_of_its_image`. Both failed before.

**Cost.** A resume looks up each entry twice. A job cannot move or resume while a file in its image's top folder, `/etc` or `/var` has another name.
Until the rack's version is 14, and for older checkpoints, entries are still bound by name.
