# A job could not reach its node by Slurm's name for it

**Found by.** Using the rack as a new user would.

**How it showed.** `SLURM_JOB_NODELIST` said `compute-0`, which did not resolve, and `hostname` gave the machine's name. Two PyTorch tasks that meet at the first name of the list timed out,
`mpirun` took its own node for another, and `srun -w $(hostname)` was refused. On a rack on one host, all nodes also had the same host name and boot id, so names that are made of those and a pid could meet.

**Options.** Giving Slurm's commands the machines' host names would not do for several nodes on one machine. A name service of our own needs a module in each C library, and static programs have none.
Every resolver reads `/etc/hosts`.

**Fix.** Each job has a UTS namespace with its node's name, and its own `/etc/hostname` and `/etc/hosts`. The latter is the machine's as the job starts, with a line for each node of the rack. Lines for loopback
addresses come last, so that 127.0.0.1 is still `localhost`. Where `rack.toml` gives a node by name, the monitor looks that up once a minute. The boot id is new at each start of a compute node, which ends its jobs as a boot does.

`/etc/machine-id` stays the machine's, since licences are tied to it.

**Tests.** `a_jobs_host_is_its_node_and_the_names_of_nodes_resolve`, `a_machines_address_is_named_after_the_jobs_node_and_loopback_after_localhost`.
