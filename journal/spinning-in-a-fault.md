# Spinning in a fault

SQLite and the pool of forked workers miss one page after another, on one thread, while three of their four CPUs idle. Each miss put the thread to sleep, switched to the poller, and
switched back. A bare prototype showed a way round that: a BPF program on the `page-faults` event runs before the fault takes any lock, and can spin there while another CPU installs the page.
Its lone miss fell from 21.5 to 17.7 µs.

Figures are at a 25% cache, from single runs on a shared virtual machine. A round trip took 18.5 µs there in some minutes and 20.9 in others, so compare runs with the same.

| Seconds | Sleeping | Spinning |
|---|---|---|
| SQLite, round trips of 18.5 µs | 30.1 | 26.0 |
| SQLite, round trips of 20.5 to 20.9 µs, both with [hedged reads](polling-for-pages.md#what-did-not-pay) | 29.8 | 30.6 |
| The pool, likewise | 38.4 | 35.3 |

## Choices

| Question | Options | Chosen |
|---|---|---|
| Whose faults? | An event for each CPU costs nothing at a context switch, but would stop other jobs' threads too | An event for one thread, opened once it has had some 30 lone misses in a row, and closed when spinning no longer pays or it has not faulted for 4 ms |
| Who serves it? | A thread of its own would hold a CPU even when the job wants it back | Any poller with nothing to do. The mailbox is open only while one is looking, and the program closes it if nobody answers in 30 µs |
| When may the thread go on? | When its whole fill is in, as when it sleeps | When its own page is, which is installed first. That took a served spin from 33.6 to 29.3 µs together with the shorter timeouts below, and the thread runs for the last 4 of those |

## A wrong guess

The first version gained nothing: 30.9 and 28.8 s. It spun for up to 250 µs on any fault, and we had assumed that only preemption is off meanwhile. On this kernel interrupts are off too. So a
thread that faulted on a page in the middle of its eviction waited for the evictor, whose TLB shootdown waited for the thread. Lifting a protection went from 38 to 148 µs a call.
Now a fault is held beyond 30 µs only for a fetch that the attendant itself has sent, and lifting takes 46 µs.

We had also expected the pager's own steps to get cheaper on a CPU that they no longer share with the job. They did not: planning still takes 4 µs, asking 7 and installing 5.

## What it costs

Spinning counts as the thread's system time, so a job's reported CPU time grows by about as much as its stalls, and the pager's falls. Load control subtracts it, since it takes CPU time for work done.
A seated thread's other faults, such as copies after a fork, each wait a microsecond or two to be told that they are not ours. Those count against the seat.
