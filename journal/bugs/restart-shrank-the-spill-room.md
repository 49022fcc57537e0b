# A restarted memory node came back with half its spill room

**Found by.** An independent test of the storage and memory nodes, by a model.

**How it showed.** Memory and storage nodes shared a file system, files took most of their part, and a job filled its `--mem`. The memory nodes were restarted one at a time, as the manual says. Each had 480 MiB before and about 240 afterwards, and the job was killed for lack of room.

**Cause.** A node took its part of half the free room at every start. But that room was mostly its own claim and its neighbours'. Besides, a node that was down claimed only what it had not yet spilled, although its spill file was gone.

**Fix.** The claim's file also has the whole claim. A starting node keeps that, as far as it fits beside its neighbours' claims. The file is locked while the node runs, so storage nodes leave the whole claim free while it is down.

An independent test of that fix found that after `down` and `up` on a disk that had become fuller, the old claims took all its room. So `up` withdraws them if no node runs.

**Test.** `a_rack_that_is_started_again_on_a_fuller_disk_leaves_files_room`, whose script failed without the second fix. Also `a_restarted_memory_node_keeps_its_spill_room`, which failed without the fix, and the unit test `a_node_that_is_down_claims_the_room_of_its_spilled_pages_too`.

**Cost.** A node's restart no longer gives files more room. To lower a claim, set `spill`. An older build notes only what it has yet to take, so that is all that the restart of an upgrade can keep.
