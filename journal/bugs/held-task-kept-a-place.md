# A held task stopped a throttled array that followed another

**Found by.** An independent test of the queue, by a model.

**How it showed.** With `-a 1-3%1 -d aftercorr:A` and the first task held, the others never started.

**Cause.** A held task gets a place under the throttle if no other task wants it yet. It kept that place when another's dependency was met.

**Fix.** The places are then dealt out anew. A log of an earlier build may start a task that has lost its place by this rule, so such a start is obeyed.

**Test.** `a_held_task_stops_no_throttled_array_that_follows_another`, which failed before.

**Cost.** In a throttled array whose tasks have been changed by `scontrol`, each dependency that is met takes time in proportion to the throttle.
