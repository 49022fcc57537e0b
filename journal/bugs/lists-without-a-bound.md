# Lists without a bound

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

Found by going through [every message that holds a list or a text](../../docs/internals/transport.md#messages-that-hold-a-list-or-a-text).

| How it showed | Fix | Test |
|---|---|---|
| A job's failure quoted its directory, of up to 8 MiB. One job added 25 MB to its node's log, and megabytes to the managers' | `Outcome::killed` cuts the middle from a reason of over 1 KiB | `a_huge_path_in_a_jobs_failure_fills_no_log` |
| A user in over about 200 groups could start no job from a job: they did not fit in the greeting, and `run` tried for ever | The greeting has none. The manager copies the calling job's. `credentials` refuses more than a handshake takes | `a_user_in_many_groups_starts_jobs_from_a_job_and_keeps_those_groups`, `a_user_in_more_groups_than_a_handshake_takes_is_refused_a_credential` |
| By reading: with some ten million files open, a session's heartbeat did not fit, and it sent no more | It lists 2^20, and claims every higher inode. Abandoned chunks go 65,536 at a time | `a_heartbeat_is_bounded_and_yet_loses_no_hold_or_abandoned_chunk` |
| By reading: thousands of threads could each add a step in `/tmp` while earlier ones were sent | 1,024 steps to an entry | `any_number_of_steps_and_changes_go_in_order_in_entries_that_fit_a_message`. On a rack, 17,000 long links at once failed without the fix and were kept with it |

**Cost.** Protocol version 9. While a node has over a million files open, deleted files with higher numbers keep their space.
