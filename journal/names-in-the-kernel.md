# Names in the kernel's cache, without a guess at when it heard

**This design was removed:** [why](bugs/kernel-keeps-old-attributes.md). [Another](lending-to-the-kernel.md) has taken its place.

## The problem

[Our first design](leases-and-delegations.md#the-kernels-cache-of-names) let the kernel keep a busy directory's name for 30 ms, and waited
that out before giving the lease back. Safety may not rest on timing, so we went through its argument again, with the kernel's source. It had three holes.

| It assumed | But |
|---|---|
| A thread that sleeps after our answer has set the lifetime | A waiter marks itself asleep *before* it looks whether it has been answered, and can be preempted in between |
| The kernel does not sleep between our answer and setting the lifetime | It may, to allocate an inode or to wait for one that is being freed |
| 50 ms on our clock are 30 on the kernel's | The kernel counts ticks, which stand still while the virtual CPU that counts them is held up |

Each could leave a renamed directory's old name in use after the lease had gone, and so give a stale `open`. We never saw one: each needs a thread
or a CPU to be held up for tens of milliseconds at one exact place.

Also, `git status` took 11 to 13 times as long as on the disk, since every `lstat` came to us.

## What there was to gain

We first let the kernel keep everything for an hour, which is not safe. Ten runs of `git status`, two pairs each, on an 8-core virtual machine:

| The kernel keeps | Against the disk |
|---|---|
| Directories' names for 30 ms | 13.1x (12.6 to 13.6) |
| The same, and sends no `flush` for files that are only read | 12.0x (10.8 to 13.2) |
| Also all names, absent ones too, and attributes | 6.5x (6.1 to 6.9) |
| Also listings | 3.3x (3.25 to 3.34) |
| Also sends no `opendir` | 2.5x (2.50 to 2.53) |

The last row meets the target of 3x, but nothing would look at the clock when a folder is opened. Absent names have the same fault: a frozen node's `open`
would fail for a file that another had since made and synced. Without `flush`, closing a file would not free its `fcntl` locks. So we took none of those three.
Imports and `tar` did not move beyond the noise in any row.

## Options for taking a name back

Unless a row says otherwise, the others were only reasoned about.

| Against | Option | Verdict |
|---|---|---|
| An answer that sets its lifetime late | Better evidence from `/proc` | There is none for a thread that sleeps in a call with a path |
| | Lifetimes only for lookups under the directory's lock | A name that was first found before its lease would never get one |
| | **A thread of ours repeats the lookup** | Chosen. Its call's return is the proof. It costs a request, so only a name's third lookup earns it |
| A change that holds the lock while it waits for leases | `inc_epoch` | Takes no lock and has no race. But it unhashes names in use, so `getcwd` can fail and open files show as deleted |
| | `prune`, with `forget` as the receipt | Does nothing for a file that is open, or is the one being removed |
| | Drop the directory's attributes, and hold up whoever asks for them | We cannot tell a path from a caller that has the lock, or from `fstat` |
| | Answer the change with `ESTALE`, so that the kernel lets go and starts it again, and hold up the second attempt | Built (`e10ab91`), and then removed: see below |
| | **Open the inode by its handle, and look the name up** | Chosen (`6d69a98`). It takes no lock |
| A question that waits for a delegation, under the lock | **Downgrade at once, give back later** | Chosen. No question waits for the kernel at all |

The design with `ESTALE` passed every test. We knew that it left a cycle with a third party, such as an `unlink` that holds the folder and waits for a file whose `chmod`
waits for that name, and took it for rare. Then we ran six processes on two nodes that all looked at the same six names and changed them at the same moment, every 50 ms.
In a minute they waited out a lifetime ten times. None saw an error.

The way out came from a bug. The primer found a name's folder by its handle, and folders never stayed cached: the kernel expires the name of an inode that is opened so. That is
just what we lacked. It is not documented, so nothing rests on it. The expirer's own lookup must then reach us, and only our answer to that, which has no lifetime, ends the name.
The same load then made 1.3 million calls in 45 s, and none took over 1.5 s.

A name that cannot be expired is waited out, which is why the lifetime is 5 s and not a minute. The price is that one `git status` after a pause gains only the listings.

Listings needed care too. Our positions count entries, so a reader that changes from the kernel's copy to our answers in a folder that has shrunk would
skip some. Each handle therefore gets the whole listing when it is opened, and the kernel's copy is never completed from any other state.

## A wrong guess

The first build was slower than what it replaced: `tar` took 1.5 s against 1.05, and a warm import made 36,000 lookups. We blamed a race, in which the primer's answer reaches the kernel
before that to the program's own lookup, and gave the program a head start. The count did not move. It was the bug above.
