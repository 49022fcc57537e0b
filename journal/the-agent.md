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

## Protection keys

The agent inherits its creator's rights to protection keys (the PKRU register). The kernel resets them for a signal handler, and [the agent's handler](moving-pages-in-bulk.md#words-that-the-kernel-copied-one-by-one) never returns.
So after one unreadable word the agent has access to key 0 alone. **That harms no program,** and we changed nothing. It is the state of every agent that was born before its program's first `pkey_alloc`, which gives rights only to the calling thread.
This is from reading, since no machine of ours has such keys.

| What reaches memory | With no right to its key |
|---|---|
| The agent's code, requests, signal stack and staging area | They have key 0 |
| Its `vmsplice`, which holds victims' frames | It fails before any page is dropped. The batch is then write-protected and copied, as when a page is `PROT_NONE` |
| That copy, and installs | They come from outside the address space, where the kernel checks no key |
| Its `MADV_DONTNEED` | The kernel looks at keys only for a sealed mapping, and jobs cannot call `mseal` |
| Its `UFFDIO_MOVE` of a huge page | It is refused if the two mappings' keys differ, whatever the rights. The pages are then fetched again and copied in |
| Its loads for runahead | The handler fails the request, which costs a prefetch |
| `MADV_POPULATE_READ` and `MADV_POPULATE_WRITE` | The program's own threads make them |

So memory with a key is evicted more slowly, and runahead gathers no words from it. Giving the agent all keys with `wrpkru` would cure that, but we could not have tested it.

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
