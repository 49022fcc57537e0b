# A move switched a job to a new folder of its image

**Found by.** An independent test of moves, by a model.

**How it showed.** A job worked in its image's `/app`, and its user deployed by `mv app app.old` and a new `app`. The job went on seeing the old folder until it was moved or resumed.
Then `/app` was the new one, while its working folder was the old one and had become writable. If `app` was only renamed, no node could rebuild the job.

**Cause.** A job's root is a tmpfs into which the image's entries are bound. A checkpoint had only the inode of the image's top folder, so the next node bound the entries anew by name.

**Fix.** The checkpoint lists each bound entry's inode, and each link's target. The next node binds just those, and finds a renamed folder by its number. An entry that has been removed is left out, since it gave the job only `ESTALE` before. If a file has another name, the node declines the job.

**Not chosen.** Taking whatever has the name by then, which is the bug again. Refusing at the time of the checkpoint, which misses changes while the job is suspended.
Declining the job for a removed entry too, which we tried: a suspended job then waited for ever.

**Tests.** `a_job_keeps_its_images_entries_when_it_resumes_or_moves` and `a_move_keeps_a_job_in_the_old_folder_of_its_image`. Both failed before.

**Cost.** A resume looks up each entry twice. For checkpoints from before version 14, entries are still bound by name.

## Files that were replaced or renamed

That fix left files behind. One that was replaced, as by `sed -i`, gave a running job `ESTALE` and a moved one `ENOENT`, since the storage nodes keep a removed file only while it is open, and a mount opens nothing.
One that had another name kept a job from moving or resuming, since only a folder can be looked up by its number.

Pid 1 now keeps each bound file open, and a checkpoint holds those files as it does the job's open ones. The next node has the file client show the inode under a name that only pid 1 sees, since Linux mounts no file without one.
So a job keeps the edition that it began with, as with a bind mount of a file on Linux.

| Other ways | Why not |
|---|---|
| Links into the image, in place of mounts | The job would see links where its image has files, and `O_NOFOLLOW` would fail |
| An overlay on the image | Linux leaves it undefined what a change to a lower layer does |
| Copies in the root's tmpfs | They would take memory and a place in each checkpoint, and an image's program can be large |

`a_job_keeps_the_files_at_the_top_of_its_image_though_they_are_replaced_or_renamed` fails on the last release. Starting a job in an image costs one `open` for each such file, and a replaced one keeps its room until the job ends.
