# A drain counted on the room that disks had when they joined

**Found by.** A review of the code, by a model.

**How it showed.** Other files had taken half of a storage node's file system. The drain of another node was accepted, although its copies no longer fitted.

**Cause.** The check used the capacities that the nodes had given when they joined.

**Fix.** Storage nodes tell their present capacity in their heartbeats.

**Test.** `a_drain_is_refused_while_others_have_filled_a_disk_that_had_room_when_its_node_joined`.

**Cost.** One more field in those heartbeats.
