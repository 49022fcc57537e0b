# An LMDB reader on a login machine was let into a database in use

**Found by.** A review of the manual's limits, by a model.

**How it showed.** Two machines opened an index before either had claimed it. One that opened its database only for reading got no error.

**Cause.** A login mount hears of no `mmap`. It looked for one at the next `fsync` or `open` for writing, and a reader makes neither.

**Fix.** It also looks at the next lock on the index. A reader takes one before its first transaction.

**Test.** `a_reader_on_a_login_machine_is_refused_an_index_that_another_machine_has_mapped`, which failed before. It makes LMDB's calls, and does not run the library.

**Cost.** One look at the process's mappings for each such lock, until the index is claimed.
