# Voiding checkpoints

A job that goes on from an older checkpoint does not repeat its first run, since threads, clocks and random numbers differ. In a prototype, five small programs that were resumed with their files
left as they were all exited 0 with wrong answers. So a checkpoint may be used only while all that the job has done since is private, or can be undone and has been seen by nobody.
[The internals page](../docs/internals/saved-files.md#checkpoints) has the rules. These were the choices. None was decided by timing.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| How does a query void, when queries write nothing? | It is refused as `Leased`, and the recall that every client then sends does it | A new error and request would have needed a change in every client, for the same two round trips |
| How are saved chunks kept? | A separate count of pins | Adding to a chunk's used bytes breaks each file's count of its chunks, and hides dead bytes from compaction |
| Who holds the locks between a crash and the resume? | Nobody. The rebuilt job takes them by ordinary calls, and then checks that its record is still there | Real locks made by the claim have the old kernel's owner numbers, which the new one cannot have |
| How do locks move? | Both nodes hold them until the manager decides | A transfer after the switch races with the original's death, which frees them. Twins that are left to die with the loser's processes give the winner a false `EAGAIN` meanwhile |
| How is a cleared lock file noticed? | The claim compares the names that the job made | Watching them would keep their folders from ever being delegated to another node |
| Does `fsync` void? | Only if the job has a guard | Without one, a resume undoes nothing that was synced |
| Does `/tmp` stay a draft? | Yes, a checkpoint only sends its steps | Ending the draft, as a move does, would make every later name cost a round trip |

## What a review found

A model that had not written the code found five faults in the first version, before any job had used it.

- A claim met the dead holder's lapsing lease on a guarded file, recalled it, and so voided the very checkpoint that it was claiming. It now waits.
- A suspended job was lost as soon as somebody removed one of its results. Its record now watches no names.
- A job could be saved after reading a neighbour's unsaved writes, which then died with the node. A checkpoint now saves the whole node's writes first.
- A neighbour's `truncate` was checked before its change, so a guard could come between and later undo it. It is checked afterwards.
- The read-ahead thread counted as a neighbour.

Of 106 cases that the same reader then ran on a rack, one failed: a job that read a neighbour's bytes from a FIFO kept its checkpoint, since the kernel opens a FIFO without a request.
