# The sandbox and the virtual node

A job must see the rack's files, a private `/tmp`, and a machine of the size that it asked for. It must die with its monitor,
and it should start in milliseconds. The alternatives here were only reasoned about, unless a commit is named.

## The sandbox

| Option | Verdict |
|---|---|
| A container runtime | Another thing to install, and it wants cgroups, which a node inside a container may not have |
| Fork the monitor for each job | Its cost grows with the monitor's memory, and little is safe after forking many threads |
| Mounts in the host's namespace | A crashed monitor would leave them behind, and its own threads could walk into a file system that they serve |
| An image built once, in the mount namespace of a few threads, and this binary again as each job's pid 1 | Chosen. Mounts and jobs go when the monitor does |

A job steps in with `chroot` and not `pivot_root`. That needs no unmounting, and makes the kernel refuse new user
namespaces, in which a job could mount a local tmpfs and keep memory outside the count.

Three things were slower than we had thought:

- Every command spent 40 ms in the TLS library, gathering CPU jitter (db3580f).
- One thread started all jobs, and each start waits until the scheduler has run the new process (7cb55fd).
- A job in a session of its own is in another scheduler autogroup than the pager's threads, which then cannot yield to it.
  So pid 1 only gives up the terminal (db3580f).

Starting pid 1 and building the sandbox later took [5.4 ms at the median](the-tail-of-a-start.md), at 5,000 jobs a minute on one host.

One shortcut was wrong. Not waiting for agents at a job's end (f95e9d6) [lost stores to mapped files](the-agent.md#the-anchor).

## The virtual node

The JVM, DuckDB, sort and xz size themselves from `sysinfo`, `/proc/meminfo`, the cgroup files and the CPU mask.

| Option | Verdict |
|---|---|
| A real memory cgroup | It would limit and show the cache, and the job must see its reservation |
| Plain files for each job | Free memory would never change |
| Trap `open` | Every `open` would stop |
| One FUSE file system for all jobs, which answers by the caller's pid namespace | Chosen, with `sysinfo` trapped |

CPUs keep their real numbers, because `sched_getcpu` and rseq would give them away, and programs index arrays by them. For
the same reason the list of possible CPUs stays the host's. Without a cpuset, nothing kept a program on its CPUs, until
the supervisor began to answer `sched_setaffinity` (4d7504c).

The kernel learns such a file's size and its bytes in separate requests, so with two readers one could get a new text at the old
length. Direct I/O would cure that, but it pins the reader's buffer. So no text ever changes its length. `memory.current` is padded with
empty lines: Java's parser refuses spaces, and a shell would take leading zeros for octal.
