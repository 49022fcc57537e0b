# A write stayed queued for a suspected memory node

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** By reading, and then in a test. A write is done only when no link's queue refers to its pages. One that was queued on a new link, just as its node became suspected,
stayed there until the node was fenced or came back, although it had been sent elsewhere and acknowledged.

**Cause.** The dialer waited for the node to serve again without emptying its queue. An open link to a slow suspect kept its queue too.

**Fix.** A link is closed and emptied whenever the view says that its node takes no changes.

**Test.** `pages_that_are_queued_for_a_suspected_node_are_let_go`.

**Cost.** None.
