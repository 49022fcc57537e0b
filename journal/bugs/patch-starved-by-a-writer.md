# A writer of other bytes kept a mapping's stores out

**Found by.** An independent test of mapped files, by a model.

**How it showed.** One job kept writing a counter, and another filled the rest of the file through a mapping. During a snapshot or near a quota, where each write is committed at once, the `msync` and the snapshot waited until the first job stopped.

**Cause.** [Scattered stores are committed as whole pages](patches-changed-other-bytes.md), on condition that nobody has changed those. The counter's page had always changed.

**Fix.** Each failure leaves the next commit a quarter of the pages, down to one. After four more failures, that page's commit has only the stored bytes, which no other bytes' writer can void. Each success widens the reach again.

**Test.** `scattered_stores_are_saved_while_another_node_keeps_saving_other_bytes_of_their_page`, which runs the script that failed three times of three. Two shorter tests passed without the fix, and were dropped.

**Cost.** A page that keeps changing can get an extent for each stored word. Until the rack has version 14, any write to the file still voids such a commit.
