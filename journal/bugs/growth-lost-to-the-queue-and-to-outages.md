# A growing job lost to the queue, and to outages

**Found by.** An independent test.

**How it showed.** A job with `--mem-max` waited to grow while others ended every few seconds. Queued jobs got all that was freed, and after 30 s it lost a process.
So did one on an empty rack, while one of two memory nodes was away for 45 s.

**Cause.** The leader refused and forgot, and the pass that followed a job's end came before the next request. And every refusal used up the grace time, whatever its cause.

**Fix.** A denial says what the job lacks.

| It lacks | Kept from the queue | The answer |
|---|---|---|
| Room within its user's or account's limit | That much of the limit | A refusal |
| Room in the rack | That much of the limit and of the rack | A refusal |
| A node that has failed, or the end of its move | The same | Its present size. Its node asks again a second later, and no grace time runs |

The leader keeps these wishes outside the log, and drops one that has not been repeated for 5 s.

**Tests.** `what_is_freed_goes_to_a_job_that_waits_to_grow_and_to_the_queue_once_that_stops_asking`, `a_job_at_its_own_limit_keeps_no_memory_from_other_users`,
`a_job_is_refused_room_that_the_rack_lacks_but_not_room_that_a_failed_node_has_taken` and `a_job_that_is_to_grow_outwaits_a_memory_node_that_is_away_beyond_the_grace_time`.

**Cost.** Queued jobs may wait 5 s longer than they need. A job that needs a dead memory node's room waits until that returns or is forgotten, or until its own time limit. A new leader knows no wish for a second or two.
