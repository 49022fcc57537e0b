# `inotify` sees only its own machine

**Found by.** A review of the documents, by a model.

**How it shows.** A watch on a folder reports nothing when another node makes a file there. A watch on a mapped file reports an `open` that no program has made.

**Cause.** The kernel makes events in its own system calls (`include/linux/fsnotify.h`), ours included.

**Why it stays.** FUSE tells a server of no watch, and has no notice that makes an event for a creation or a write (`fuse_notify` in `fs/fuse/notify.c` has them all). We would have to repeat every change of the whole rack as a mock call on every machine that knows the folder.
Nor has FUSE a notice that writes pages back and keeps them, so the client must open the file for that. Dropping them instead [loses direct reads](../../docs/files.md#mapped-files-and-databases).

**Tests.** `inotify_reports_another_nodes_new_file` and `inotify_reports_no_open_that_no_program_has_made`, which are expected to fail.
