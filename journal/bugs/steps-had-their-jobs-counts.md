# Steps were given their job's counts, and its first node's

**Found by** independent tests of the clients, by models.

| How it showed | Cause | Now | Test |
|---|---|---|---|
| `srun --ntasks-per-node=1` told its tasks the job's 2, and they did half of the rows | The variable was copied | It is the step's, and so is the name from `-J` | `a_steps_tasks_are_told_its_own_name_and_tasks_per_node` |
| After a move, or on a node of the last release, a task had the script's `HOSTNAME` | It was passed on | `srun` sets it for each node | `a_tasks_hostname_variable_names_its_own_node` |
| An exclusive job counted every node as its first | One number stood for all | Each node has its own, and a task goes to a node that it fits | `each_node_of_an_exclusive_job_counts_with_its_own_cpus` |
| Tasks of `-N2 --exclusive` got one CPU each | Several tasks were always bound | Without `-c` or `--exact`, they are bound only if they fill the job's CPUs there | `a_task_of_an_exclusive_job_may_use_all_its_nodes_cpus_unless_it_asks_for_fewer` |
| Two small steps that needed each other hung beside an idle node | The node was chosen before the CPUs | A step for one node takes the first that has them free | `two_small_steps_that_need_each_other_get_a_node_each` |
| A step outside its job's nodes was killed at the first `--mem` | It got no `--mem-max` | It may grow as far as its job may, or has | `a_step_outside_its_jobs_nodes_may_grow_as_its_job_may` |
| `srun a.out` was not found | Only `PATH` was searched | The working folder comes last | `srun_looks_for_a_program_in_the_working_folder_last` |
| 150 tasks ran out of descriptors | `srun` kept its caller's soft limit | It raises its own, and the tasks get the caller's | `a_step_may_need_more_descriptors_than_its_tasks_may_have` |

**Cost.** Small steps in the background now spread over a job's nodes, as under Slurm, and those on other nodes do not see the script's `/tmp`.
