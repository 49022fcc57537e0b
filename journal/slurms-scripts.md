# Running Slurm's scripts unchanged

Most batch jobs are Slurm scripts. At `2a0fa89` we had Slurm's option names and little else, and four things went wrong
with no message: `#SBATCH` lines were comments, a queued script ran as it was when it started, output from a folder that the
job could not see vanished with its `/tmp`, and a time limit was a bare `SIGKILL`.

We chose what to build by reading what three real clients send. The choices below are argued, not measured.

## What a step is

| Option | For | Against |
|---|---|---|
| Every task is a child job | No new mechanism; any node | It has another `/tmp`, so a script that stages a file and calls `srun` breaks. Snakemake and submitit wrap everything in `srun`, so each of their jobs would reserve its memory twice |
| The manager gives a job several nodes at once | Just as Slurm | Gang scheduling, and fences and requeues across nodes, in the replicated state, for a firm whose jobs are one process each |
| **Tasks are children of `srun`, and each further node is one child job** | The common case is a `fork`. Child jobs already end with their parents | The other nodes are not held beforehand, so their CPUs can be overfilled |

Steps have no server. They share a job's CPUs by `flock` on files in its `/tmp`, which is what makes
`for … do srun -n1 … & done` run a few at a time and not all at once.

## Who gets a signal

`kill(-1, SIGTERM)` from pid 1 is the obvious way, and is wrong twice. An `srun` would pass the signal on, so its tasks would
get a second one in the middle of saving their work. So pid 1 lists the processes and leaves out any `srun` that has tasks. And a
script's shell dies of `SIGTERM` at once, which used to end the job and kill the program that was saving. So a job that has been told
to end now lasts until its last process does, or until `kill_wait_seconds` have passed.

The pager's kills have no such wait: a job whose memory is lost must not run on.

## Paths on a rack on one host

All three clients write the submitter's absolute paths into their scripts, and on one host those begin with
`$SPLITKERNEL_RACK/files`, which jobs could not see. Rewriting scripts cannot reach paths inside pickles. So that path is a link to
`/rack` in the job: in the image, or for a rack under `/tmp`, in the job's own `/tmp`. At first only the job that `sbatch` submitted got
the link, and submitit's second node failed for want of it. Now the jobs that it starts inherit it.

## Homes

Mounting a rack folder over the caller's home keeps `$HOME` as it was, but hides the programs and the working directory that
a user on one host has there. Changing `$HOME` hides nothing, so we do that. We first put the homes in `/rack/home`, but one of our own tests
parses `ls /rack`, and users' scripts may too, so it is `/rack/.home`. The name comes from the compute node's accounts, and the
folder must be the user's, inside one of root's: anybody may make folders in `/rack`, and could have left a `.bashrc` there.

## The terminal

The pty is made inside the job, so that `tty` and `/dev/pts` agree, and pid 1 copies between it and the pipes that every attached
job has. The monitor then needs no new kind of descriptor, and echo does not wait for a paged process.
