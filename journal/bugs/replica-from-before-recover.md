# A member that returned after `recover` erased newer files

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** `recover --without storage-0` lost some changes, and storage-0 booted after all. It had other names than its peers while `status` showed all copies.
Once it led, every file since the recovery was swept away. The managers shared the flaw.

**Cause.** Raft assumes that a leader has all that a follower has committed, so the follower took its own snapshot for the start of the new log.

**Fix.** A follower whose last committed entry is from an earlier era names it, and takes nothing until the leader says whether its history goes on from there (`consensus/src/lineage.rs`).
If not, it drops log and snapshot, and restarts itself. That also covers a member that was only cut off. Dropping by era alone would have emptied the survivors too.
Eras now go by the clock, so a second override beats a first of which its members never heard.

A new era also makes every storage node compare its disk with the catalog again, and lives and the map's version leap past all that the lost changes gave out.

**Tests.** `a_member_that_returns_after_recover_drops_what_the_others_gave_up`, and those in `consensus/src/tests/histories.rs`.

**Cost.** One more round trip and retry for each follower in an era's first election.
