# Nodes that a test had frozen could still answer

**Found by.** Repeating the tests in `files::killed_clients` on a host with five times more work than CPUs. Two of about 50 runs failed.

**How it showed.** With all storage nodes frozen, a `read` that was to wait got its whole megabyte. In the other run the client never came to wait for that read's page.

**Cause.** The test was wrong. `kill` returns before `SIGSTOP` has stopped anything. It wakes one thread, and the others run on until that one has had a CPU.
On that host this took over a millisecond in a tenth of 300 tries, and up to 6 ms. The test's `read` came sooner.

**Fix.** `Rack::freeze` waits until the process has stopped, and so does the stopping of a second mount. No assertion has changed.

`getcwd_needs_no_storage_node_after_another_node_has_changed_a_folder_above` also failed to show its bug, once in 18 runs before this fix. A lease that was granted late could explain that too, so it now makes up to ten changes.

**Cost.** A few milliseconds for each.
