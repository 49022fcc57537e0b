# Watching for FIFOs without stopping every open

**This failed: every open for reading still stops twice after a job's first checkpoint.**

A job that reads a FIFO of the system image has had an effect, so its checkpoint must be void. [The remedy](bugs/a-move-still-showed.md#seeing-a-fifo) is a filter that stops every open, from the first
checkpoint on and for good. `sbatch` takes a checkpoint after ten minutes, so every long job pays. For six everyday programs that came to about 5%, and for a loop of short processes to far more.

| Option | Verdict |
|---|---|
| One stop, with the path looked up at the entry | Only reasoned about. It halves the cost, and misses a FIFO that is made between the look and the open |
| List the image's FIFOs, and watch for new ones | Only reasoned about. It walks the whole machine, and a new FIFO is again a race |
| fanotify's plain `FAN_OPEN` | A probe showed that it reports a FIFO. But the job could take bytes and print before the void |
| That, with `FAN_ACCESS_PERM` to hold the first read | In a probe on Linux 7.3 the event came for a file, and not for a FIFO |
| **`FAN_OPEN_PERM`, with a mark to ignore each ordinary file** | [Built](patches/fanotify-gate-for-fifos.patch), and useless: on 7.3 this event does not come for a FIFO either. We had assumed that it would, and should have probed it first. The patch's own trial of the kernel found it out, and fell back to the filter |
| A BPF program on `fifo_open` that sends its thread `SIGSTOP` | Only reasoned about, and the one that is left. See below |

The patch would otherwise have worked round the known flaw of permission events, that the kernel opens the file for the listener and so releases a FIFO's writer. It looks up the held threads' paths first, and for a FIFO closes the group without taking the event.

## What the BPF program would need

It needs no licence, since it reads no kernel structure. It needs a map of the traced threads, or it would stop pid 1. A blocking open is interrupted by the signal, so its thread must be taken out of the map and followed through the repeated call.
The signal can still be pending when a freeze or an adoption borrows the thread, and those would then save it or pass it on. The kernel skips such a program while it is preempted on the same CPU, and allows only 38 on one function. The filter would have to stay for those cases.

## The guard is not exact today

The void comes at the open's exit, when a waiting writer has been released already. If the node dies before the void is stored, that writer's bytes are lost, and the job resumes. The plain event has the same window.
It is worse only where somebody else keeps the FIFO open, since bytes that the job has not taken would then still be there. If that case may be given up, the plain event removes the whole cost. That is a change of a promise, so we did not make it.

## What was done instead

A checkpoint leaves a small process [lean](a-job-that-fits.md#fewer-stops). `/bin/true` then stops 11 times, where it stopped 21 times. The supervisor also follows a paged thread that opens many files in a row to its CPU.
