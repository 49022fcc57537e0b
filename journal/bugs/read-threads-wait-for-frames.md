# Read threads waited for frames that only they free

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** By reading, and then in a test. On a full node, answers of cold pages hold the last frames until a read thread has sent them. If every thread had taken a request
and was waiting for frames, none was left to send, and the node answered no read again.

**Fix.** A request that finds no frames is put back on its connection, which then queues behind the others.

**Test.** `unread_answers_that_hold_a_full_nodes_last_frames_stop_no_later_read`.

**Cost.** None.
