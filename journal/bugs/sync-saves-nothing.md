# `sync` and `syncfs` saved nothing

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job wrote files, and `syncfs` returned 0. Its node then died, and the files were gone.

**Cause.** Most kernels send FUSE no request for these calls. Where one does, we saved only files that had been closed.

**Fix.** The supervisor traps both calls. Another of its threads asks the file client to save every file, mapped pages included, and the caller stays stopped until then (`tracer/file_calls.rs`).

A login machine has no supervisor. But since Linux 6.18 the kernel sends the request to a `fuseblk` mount, and first waits for its write-backs. So that mount now takes an empty loop device.
Where it cannot, it starts only with `--read-only`.

**Tests.** `sync_and_syncfs_save_open_closed_and_mapped_files`, `syncfs_on_a_login_machine_saves_open_and_mapped_files`, `a_mount_that_would_not_hear_of_syncs_is_refused_unless_it_is_read_only`.

**Cost.** These calls drop the cached pages of files that are open for both reading and writing, as FUSE has no other way to get dirty ones.
A login machine's `sync` waits for the rack, and for a mount whose process is stopped. So a job's `sync` no longer goes on to the kernel, where it would wait for its node's other mounts.

**Tried first,** on a mount with no loop device: saving each write before answering, which left stores to `msync`. For those we tried answering each write-back only once it was committed. On Linux 7.3 `syncfs` still returned 0 with none of 4 MiB saved, so that was taken out again.
Such a mount is sent nothing for the call, and cannot fail it. It could only refuse all shared mappings, which would stop SQLite and NumPy on every kernel before 6.18.
The call returned even while the mount was stopped.

**That refusal was built** ([the patch](../patches/refusing-mappings-with-no-sync.patch)), and it ended the loss. It was undone, because it broke SQLite's WAL mode, LMDB and `numpy.memmap` on most login machines, and made each read by a descriptor that can write a round trip.

**In the end** such a mount is refused as a whole, at its start, where an operator reads why. Its writes had been slow and its `sync` had lied. `--read-only` is enforced by the file client, since on a mount that the kernel
knows to be read-only, the `chown` by which we bring that kernel up to date would fail too.
