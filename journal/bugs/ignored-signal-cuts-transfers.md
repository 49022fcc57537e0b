# An ignored signal cut transfers short

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** With `SIGCHLD` ignored, 20 of 20 `pread`s and `readv`s of `/dev/urandom` were short. So were `pwritev2` to a pipe, and `sendfile` and `splice` to a socket.

**Cause.** A traced thread is woken even by signals that it ignores. The supervisor carries such a call on, but knew only some of them.

**Fix.** It now knows the positioned and vectored calls, `sendfile`, `splice` and `copy_file_range`. A copy into a pipe is left alone, since Linux too ends that
when the pipe is full, and the rest of a `splice` does not wait for an empty one.

**Test.** `ignored_signals_cut_no_positioned_or_copying_transfer_short`.

**Cost.** None. `sendmmsg` and `recvmmsg` can still return after fewer messages, which their callers must expect anyway.
