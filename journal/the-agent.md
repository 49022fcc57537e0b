# The agent, and what keeps a userfaultfd open

Pages can be moved or dropped only from inside an address space. Something of ours must live there, and the program must
not find an extra thread, child or descriptor.

| Option | Verdict |
|---|---|
| A preloaded library with a thread | Ruled out: static programs must work |
| Borrow one of the program's threads for each eviction | Only reasoned about. It stops the program to make room, and interrupts its waits |
| Inject a thread | Only reasoned about. It shows in `/proc/self/task`, takes signals, and breaks calls that need a single thread |
| Back all memory with a memfd, and punch holes from outside | Not built. `fork` would have to copy it. A probe gave 33 µs a scattered page, against 5.6 from inside |
| A task that shares the address space and nothing else | Chosen. It runs one page of code with no stack, and makes the calls that it is sent |

A go-between creates it and exits, so it is a child of the job's pid 1 and no `waitpid` finds it. `ps` still does.

## The agent must never fault

The main stack is grown to its limit in advance, and at first the agent did that by reading there. After a
`setrlimit(RLIMIT_STACK)` that read was a fault. With a full cache it waited for an eviction, which waited for the agent.
stress-ng hung on this in four runs of five when six stressors ran together, and never when each ran alone. The tracer now
reads through `/proc/PID/mem`, which grows a stack and then fails instead of waiting (4d7504c).

## The anchor

When a userfaultfd's last descriptor closes, evicted pages read as zeros. A killed monitor closes its descriptors a moment
*before* the kernel kills its tracees, and the agent can be killed at the same time. Only the address space itself is sure
to last as long as the program.

| Anchor | Verdict |
|---|---|
| A descriptor in the program | Only reasoned about. It would see it, and might close it |
| A descriptor in pid 1 | Only reasoned about. That has the same gap |
| An AIO poll that never ends (a81b337) | Safe, but it lost data in another way |
| A mapped io_uring with the userfaultfd registered (4d7504c) | Chosen |

Taking down an address space with an AIO context waits for two RCU grace periods. To spare the program that, the agent was
left to die last, and the job did not wait for it. We believed that an agent holds none of the job's files. It holds all
that are *mapped*. Overwriting a program right after it had exited gave `ETXTBSY` three times of three, and a job that stored
to a mapped file and exited without `msync` left zeros for the next reader, also three times of three.

An io_uring is released in the background. So now the agent dies first, and the program's last thread takes the space
down before its parent hears of the exit.

Two surprises cost a rewrite each. The kernel lets nobody choose a ring's address, or move it, so the agent maps 256 GiB and
keeps the lowest page, far from the program's own. And no socket will carry a ring. The agent could make its own, but that
counts against `ulimit -l`. So the job's seccomp listener hands it over, and has no other use.

The price is that a compute node needs io_uring, which some hardened systems turn off. `doctor` checks.
