# A job of short steps often refused to be suspended

**Found by.** An independent test of the queue and Slurm's commands, by a model, whose script still failed now and then.

**How it showed.** One `suspend` in ten failed for a job that ran short steps on two nodes. An urgent job beside it was tried again after 2 s, then 4 s and so on, and could wait for half a minute.

**Cause.** A step on another node refused for its whole job in two states.

- Its processes had just ended, so its shim could not freeze them. The shim's answer came before pid 1's news of the end. These were nearly all of the refusals.
- It had a node, but its `run` command had not attached. That command was frozen with the job, so the step gave up after 2 s.

**Fix.** A step or child that cannot be frozen waits 1 s before it refuses, and its end cancels that. One that has not attached holds nothing on its node, so it obeys by not starting, and its command gets the full 15 s again after the resume.
`run` counts its 2 s for reaching a node in small parts. Otherwise a suspension at that moment would make it ask for another node.

**Not chosen.** Asking again sooner: each try pauses the rest of the job, and some refusals last. Freezing steps before their parents: that changes the managers' rules.

**Test.** `a_job_is_suspended_with_a_child_that_has_yet_to_attach`, which failed before. No test hits the moment of a step's end for certain. Beside loops of short steps, 26 of 250 suspensions were refused without that wait, and none of 140 with it.

**Cost.** If a step really cannot be frozen, the rest of its job is paused for 1 s longer. A step that takes over 1 s to end still refuses.
