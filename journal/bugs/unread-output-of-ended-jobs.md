# The unread output of ended jobs

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A user attached to one short job after another, and kept each link open. Every ended job kept up to three threads and its output in the compute monitor:
1 MiB, or 8 MiB if the user said that bytes were consumed but gave no receipt. A link cost 96 KiB of the user's allowance, which so had room for over 30 GB.

**Cause.** Admission bounds running jobs, but an attachment outlives its job. And the window was opened by one message, while the buffer was freed by another.

**Fix.** A link that opens the window without receipts is closed. A user with 128 ended and unread jobs on a node gets no other there: it waits 5 s, and fails with the reason (`attach.rs`).

**Not done.** Drawing on the allowance when a job ends. Its queue is fair, so a draw that waits would hold up the very messages that end the other attachments.

**Tests.** `output_that_gets_no_receipt_is_not_kept_beyond_its_window`, `a_user_cannot_leave_the_output_of_any_number_of_ended_jobs_on_a_node`.

**Cost.** Hundreds of `run` commands on one node whose readers all stall cannot all start.
