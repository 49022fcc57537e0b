# `down` succeeded and dropped the mount's stores

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** A program had stored to 5,000 mapped files. `down` exited with 0, and half of them had their old bytes afterwards.

**Cause.** `down` killed the mount after 3 s, where the mount allows itself the grace time, and never asked how it had ended.

**Fix.** `down` waits for the grace time and 15 s more. If the mount fails or must be killed, the rack still stops, and `down` fails with the mount's message.

**Tests.** `down_waits_until_the_mount_has_saved_the_stores_to_its_mappings`. `stores_that_a_login_program_has_lost_are_reported_and_leave_the_saved_bytes_on_every_machine` checks the failure.

**Cost.** With unsaved changes and no storage nodes to take them, `down` takes the grace time.
