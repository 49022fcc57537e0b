# `status` was a second late about new chunks

**Found by.** The authors, whose documents had it as a caveat at `fec2033`.

**How it showed.** While a link between storage nodes was cut, new chunks had two copies of three, and `status` showed all copies for about a second more.

**Cause.** A commit needs two receipts, and the third copy is counted later. So the leader allows every chunk a second before it tells the manager. To report each at once would
mean that a rack that is being written to is never whole.

**Fix.** Before `status` or the dashboard says that all copies are present, it has a manager ask the names group's leader to wait until the chunks committed so far have theirs, for at most a second.
If no answer comes, it does not claim them. At first the command asked by itself, which only root's credential may, and not from a job.

**Tests.** `status_never_shows_all_copies_while_a_file_that_was_saved_before_lacks_one`, `other_users_are_not_shown_all_copies_while_a_saved_file_lacks_one`.

**Cost.** While files are being written, `status`, a scrape and the dashboard's sample take up to a second longer. One more request in the protocol.
