# Partitions, and a program at each job's end

## The problem

Every job got 1G and no time limit, whatever its site's `slurm.conf` had said, and `-p` and `--mail-type` were ignored. Scripts that rely on `DefMemPerCPU` ran out of memory. Nothing here was timed.

## Who applies the settings

| Option | |
|---|---|
| The managers alone | A job's spec cannot say that no memory or time was asked for. `--time=0` and no `--time` look alike, and the default for memory decides the job's layout |
| The submitting command alone | A user can edit their copy of `rack.toml` |
| In the managers' log, as shares are | It would change with no restart, but needs new commands and a stored type |
| **The command fills in defaults, and the leader checks the limit** | Chosen. Both call one function. The spec in the log has plain values, so a later change of the file does nothing to queued jobs |

Slurm by default accepts a job that is over `MaxTime`, and leaves it queued for ever. We refuse it, as with `EnforcePartLimits`.

## How often the program runs

| Option | |
|---|---|
| On the job's compute node | It would miss the ends that matter most, which are that node's death and jobs that never start |
| Once the end is archived | At most once, but 30 s late, and not at all while the storage nodes are down |
| A set in the log, with an entry when each call has ended | It would lose no call, and still repeat one after a crash. It costs a stored type and more entries |
| **For each end that is not yet archived** | Chosen. The log has that set already. A new leader repeats the last 30 s, and a second mail is better than no alert |
