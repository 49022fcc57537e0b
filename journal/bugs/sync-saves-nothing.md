# `sync` and `syncfs` saved nothing

**How it showed.** A job wrote files, and `syncfs` returned 0. Its node then died, and the files were gone.

**Cause.** Most kernels send FUSE no request for these calls. Where one does, we saved only files that had been closed.

**Fix.** The supervisor traps both calls. Another of its threads asks the file client to save every file, mapped pages included, and the caller stays stopped until then (`tracer/file_calls.rs`).

**Test.** `sync_and_syncfs_save_open_closed_and_mapped_files`.

**Left.** A login machine has no supervisor. Unless its kernel sends the request, these calls do not wait for files that are still open, which are saved within a second.
Saving every write there at once would not cover mapped pages, as the kernel does not wait for FUSE's write-backs either.

**Cost.** These calls drop the cached pages of files that are open for both reading and writing, as FUSE has no other way to get dirty ones.
