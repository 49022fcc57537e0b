# A full rack was waited out for ever

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Found by reading, and shown by its test. On a full rack, a job's `write` or `close` never returned while another job on its node kept making and removing empty files.

**Cause.** Deleted files give their space back within 4 s, so a node believes full disks only after that long. Every `unlink`, and every chunk that did fit, began the wait anew for all of the node's chunks.

**Fix.** A chunk also gives up once it has itself met full disks for twice that time (`storage-client/src/client/store.rs`).

**Test.** `a_write_to_a_full_rack_fails_although_its_neighbour_keeps_removing_files`.

**Cost.** None.
