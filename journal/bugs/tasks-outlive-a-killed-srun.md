# The tasks of a killed `srun` took a part of their input for the whole

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** After `kill -KILL` of `srun -n3 sh -c 'cat > new; mv new good'`, its tasks saw their input end, and went on to replace the good file.

**Cause.** Each task has a process group of its own, and a pipe whose only writer is `srun`.

**Fix.** For each child, `srun` holds two connected sockets, each of which has the kernel kill the child's group when the other closes (`sys/src/tripwire.rs`). A copy of the pipe's write end is in flight between them
until the input has really ended. The kernel signals before it drops that, so the kill comes first.

**Tests.** `tasks_die_with_a_killed_srun_and_never_take_a_part_of_its_input_for_the_whole`, `a_child_sees_its_input_end_only_if_that_was_released`.

**Cost.** Two more descriptors for each task.

**Not taken.** The parent-death signal comes after the pipes have closed, and spares the task's own children. A process that watches `srun` could be killed along with it.
