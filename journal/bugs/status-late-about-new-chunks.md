# `status` was a second late about new chunks

**How it showed.** While a link between storage nodes was cut, new chunks had two copies of three, and `status` showed all copies for about a second more.

**Cause.** A commit needs two receipts, and the third copy is counted later. So the leader allows every chunk a second before it tells the manager. To report each at once would
mean that a rack that is being written to is never whole.

**Fix.** Before `status` says that all copies are present, it asks the names group's leader to wait until the chunks committed so far have theirs, for at most a second.

**Test.** `status_never_shows_all_copies_while_a_file_that_was_saved_before_lacks_one`.

**Cost.** While files are being written, `status` takes up to a second longer.

**Not covered.** Only root's credential may ask storage nodes, so other users and the dashboard still get the manager's word. Those chunks survive any one failure meanwhile.
