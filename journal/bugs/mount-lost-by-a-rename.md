# A login mount lost itself when a folder above it was renamed

**Found by.** An independent test of mapped files, by a model.

**How it showed.** The mount exited with 0 within a second, and its programs got `ENOTCONN`. Just before, a read gave an old size.

**Cause.** The mount knew its place by its path, both to make calls on itself and to learn that it had been unmounted.

**Fix.** When that path leads elsewhere, it finds its place in the kernel's table of mounts.

**Test.** `a_mount_goes_on_when_a_folder_above_it_is_renamed`.

**Cost.** After such a rename, each call that the mount makes on itself reads that table. If the rack gives the mount up, it comes back at its first path.
