# An ignored signal still cuts a call short if another thread takes it

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it shows.** One thread writes a megabyte at a time to a pipe, another maps and unmaps, and the process gets `SIGWINCH` thousands of times a second. 96 of 200 writes were short.
Their counts are true, so a program that writes the rest loses nothing. `epoll_wait` and its kin can give `EINTR` in the same way.

**Cause.** Linux queues even an ignored signal for a traced process, and wakes one thread. We [carry its call on](ignored-signal-cuts-transfers.md) when it stops for that signal.
But any thread that leaves a stop or changes its mask takes what is queued. The woken one then finds nothing, and returns with no stop.

**What failed.** Interrupting all other threads as soon as one reports a signal left 0 to 8 of 200 short, since the woken thread may have returned by then. It also stops every thread for every signal.
Looking first in `/proc` whether the signal is ignored, and which threads are awake, took so long that up to 80 were short again. We kept neither.

Nor can we pause the others before the signal is sent, as [for a fatal one](threads-outrun-a-signal.md): the usual ones, `SIGCHLD` and `SIGWINCH`, come from the kernel.

**What would cure it.** A stop at the end of every call that can be cut short, which is every `read` and `write` of a process with threads. Or not being its tracer.

**Test,** expected to fail. `ignored_signals_cut_no_write_short_beside_another_thread`.
