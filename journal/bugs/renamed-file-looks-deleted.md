# `/proc` calls a renamed file deleted

**Found by.** An independent test of moves, by a model.

**How it shows.** A job has a file open, and is suspended. The file is renamed. After the resume, `/proc/PID/fd` gives the old name with "(deleted)". The descriptor works.

**Cause.** The suspension is not the cause: a job that runs on shows the same, once its node has tried the old name. The link is made from the kernel's cached name (`fs/d_path.c`), and another machine's rename can only drop that.

**Why it stays.** FUSE has no notification that renames a cached name. A look-up of the new name moves a folder's entry, but gives a file a second one, since it may be a hard link (`d_splice_alias` in `fs/dcache.c`). The open file keeps the first.
A resume could search for the new name, but a running job would still show the old one.

**Test.** `proc_shows_the_new_name_of_an_open_file_that_another_machine_has_renamed`, which is expected to fail.
