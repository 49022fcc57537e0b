# Core files of paged processes

The kernel does not wait for a userfaultfd while it writes a core, so every evicted page would read as zeros. Until `2c87993` a
paged process therefore got no core at all, and nearly every process worth debugging is paged.

| Option | Why not |
|---|---|
| Fetch everything first, and let the kernel write | The process may be a hundred times its cache |
| Let the kernel write, and patch the holes | The file is wrong until we finish, and stays wrong if the job is killed. We would also have to find it again by name, and the tasks of an array crash in one folder with the same pid |
| Have the crashing thread `write` its own memory | Its rights and limits come for free, but all other threads must first be stopped wherever they are |
| Have the agent write it | Eviction waits for the agent, so it must never fault |
| **Write it ourselves, while the threads wait at their exits** | We must know the format |

Only the last was built. At the exit stop the kernel has halted every thread for us, and the address space is whole. The tracer copies
256 KiB at a time between other stops, so the job's other processes go on, and the copy needs no more cache than that.

We still let the kernel write one page. It then decides whether a core is allowed (`PR_SET_DUMPABLE`, the folder's rights), marks
the thread that crashed, and has the shell say "core dumped". Ours replaces that page.

Reading memory that was mapped and never touched makes it count against `--mem`, so runs of zeros are discarded behind the copy, and are
holes in the file. They still take time, since the pager cannot be asked which pages it has never seen.

## Measured

One run each, with the pager of `2c87993`, on a shared host with a load of over 100. The process had 512 MiB of data and 512 MiB untouched,
with `--mem 600M --cache 16M`. Its heap was read back with gdb, and was right both times.

| | The whole job |
|---|---|
| `ulimit -c 0` | 3.1 s |
| With a core of 1,057 MiB, 524 MiB on disk | 8.5 s |
| The same, and a memory node killed during the copy | 9.5 s |

## Left undone

A seccomp filter kills with no stop at which we could lower the limit. The kernel's whole file, with its zeros, is then there until ours replaces
it, and on a machine whose `core_pattern` names a program, that program gets it. The case of such a pattern has only a unit test, since the
pattern is the whole machine's. [That file now has no memory at all](bugs/filters-kill-dumped-zeros.md).
