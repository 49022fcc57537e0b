# Read threads waited for frames that only they free

**How it showed.** By reading. On a full node, answers of cold pages hold the last frames until a read thread has sent them. If every thread had taken a request
and was waiting for frames, none was left to send, and the node answered no read again.

**Fix.** A request that finds no frames is put back on its connection, which then queues behind the others.

**Test.** `readers_of_cold_pages_who_take_every_frame_are_all_answered`.

**Cost.** None.
