# Settings and commands that did harm without a word

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** `grace_seconds = 0` killed jobs, `silence_ms = 100` kept nodes failing, and a fourth manager never joined. `down` destroyed suspended jobs. `recover` ended drains, and claimed success for a node that was running. `up` changed rack.toml's mode. An added node's name did not resolve in jobs.

**Cause.** Each lacked a check, or used what it had read at its start.

**Fix.** Such settings are refused by name. `down` refuses while a job is suspended, unless it is forced. From version 14, drains outlive `recover`. A replica excuses no member that answers it. One function replaces rack.toml. Names come from the view.

**Test.** `a_setting_that_cannot_work_is_refused_by_name`, `a_suspended_job_fails_with_the_reason_after_the_whole_rack_has_restarted`, `recover_refuses_to_go_on_without_a_node_that_answers`, `a_revoked_user_gets_in_neither_by_a_cancelled_job_nor_by_a_restart_nor_by_recover` and `a_rack_that_grows_keeps_the_owner_and_mode_of_its_file_and_jobs_resolve_the_new_node`. Two tests that wait for the grace time to run out had set it to 1 s and 2 s, and now set 3 s.

**Cost.** A rack.toml with such a setting must be corrected before an upgrade.
