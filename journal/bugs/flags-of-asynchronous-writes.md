# An asynchronous write's own flags were not seen

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** On a login machine, `io_submit` wrote one byte with `RWF_NOAPPEND` to a file that was open with `O_APPEND`. It reported success, and the byte was not where it belonged.

**Cause.** FUSE passes on only the descriptor's flags. We looked at the calling thread's arguments, but only for `pwritev2`.

**Fix.** For `io_submit` we read its requests from the caller's memory, and refuse the write if any has flags that overrule the descriptor's.

**io_uring.** Its requests are in a ring that the kernel has already consumed, and a worker thread makes the write, so nothing shows its flags. Jobs cannot use it.
We first thought that the offset could not tell either. It can, since every append begins at the kernel's size, which `statx` with `AT_STATX_DONT_SYNC` shows (`placement.rs`).

| Descriptor | The write begins | Then |
|---|---|---|
| With `O_APPEND` | Elsewhere | It has `RWF_NOAPPEND`, and gives `EINVAL` |
| With `O_APPEND` | At the kernel's size | It is appended. So is one with `RWF_NOAPPEND` at just that offset, which then follows other machines' unseen appends instead of overwriting them |
| Without | Elsewhere | It is an ordinary write |
| Without | At the kernel's size | It may have `RWF_APPEND`. Both readings agree if the file really ends there, so it is committed at once on that condition, or gives `EINVAL` |

A long write comes in several requests while the kernel's size stays put, so one that follows its thread's last counts as beginning there too.

**Not chosen.** Refusing every write of the last row, which would stop ordinary programs. Checking the size and committing later, which leaves half a second for another machine's append.
Reading the ring in the caller's memory, where the entry may have been reused.

**What it uncovered.** The first refusal [truncated the file](failed-write-truncated-the-file.md).

**Tests.** `on_a_login_machine_an_asynchronous_write_that_would_be_misplaced_is_refused`, `on_a_login_machine_a_write_by_io_uring_goes_where_its_own_flags_say_or_is_refused`,
`on_a_login_machine_long_writes_and_appends_by_io_uring_land_whole`.

**Cost.** A look at the caller's memory for each `io_submit` that extends a file. Without `O_APPEND`, each write by io_uring at the end of a file waits for a commit. In three alternating runs on a busy host, 4 KiB took 0.3 ms before and 2.6 to 3.4 after,
and 1 MiB 4 to 7 ms and 17 to 21. Those runs still committed the bytes a second time afterwards. Without that, one run took 1.9 ms and 12. Appends by `O_APPEND` take as long as before.
