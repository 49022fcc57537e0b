# New messages were tied to a version that was already released

**Found by.** Reading.

**How it would have shown.** Growth of memory, records of steps, returning memory nodes and changes in bulk all waited for version 15. But 0.5.0 speaks that version without them.
So the first upgraded node of such a rack would have sent and logged forms that the others cannot read.

**Cause.** They were written while 0.5.0 was taken for unreleased, and the upgrade tests began from 0.4.0, whose version is 14.

**Fix.** They wait for version 16, and version 14 is no longer spoken. The saved examples of formats were put back to those of 0.5.0 and then added to, so they again check what that release wrote.

**Tests.** The three upgrades in `old_racks.rs` and the audit's now begin from 2fb28045.

**Cost.** A rack of 0.4.0 must be stopped, or pass through 0.5.0.
