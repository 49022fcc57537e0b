# After one refused write, a descriptor's reads gave `EIO`

**Found by.** An independent test of mapped files, by a model.

**How it showed.** After one `ENOSPC`, every `SELECT` on that SQLite connection said "database disk image is malformed", which is how SQLite reports `EIO` from a read. The database was sound.

**Cause.** A writer must not read a file as if its lost bytes had never been written, so any loss made its reads fail. But on a nearly full rack each `write` waits for its commit. If that fails, nothing is lost that the program counts on.

**Fix.** Reads and seeks fail only after the loss of bytes that had been accepted: stores, or those of a `write` that did not wait (`inode/losses.rs`).

**Test.** `a_writer_reads_on_after_a_refused_write_but_not_after_the_loss_of_accepted_bytes`, which failed before. It makes the calls itself, and does not run SQLite.

**Cost.** None.

**Later.** If the rack also refused the stores to a WAL database's index, [its user was killed](full-rack-killed-sqlite.md).
