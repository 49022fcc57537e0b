# Letting jobs write to a site's own file systems

## The problem

A site's data is on NFS, which jobs saw read-only. So no job could be tried until its outputs, and all that read them, had moved to `/rack`. A script that copies one file to a tmpfs at `/mnt` showed it.

Making the mount writable is one flag. Two things are not as easy:

- **Checkpoints.** A job may go back to one only if nobody can have seen what it did since. For `/rack` the file client hears of every change. For a site folder nothing of ours does.
- **A hung server** must not stall the node's one sandbox thread, which builds the image for every job.

## Hearing of changes

None of these was timed. They were judged by what they can miss.

| Option | Why not, or why |
|---|---|
| Void at each `open` for writing | It misses `rename`, `unlink`, `mkdir`, `chmod`, and descriptors and mappings from before the checkpoint |
| Trap every changing call, and resolve its path in the supervisor | Another thread or machine can turn a link between our look and the call. The look itself can hang. A call that we forget changes the folder unseen |
| Void at every changing call, wherever it leads | Safe for the calls that we list, but a job that uses `/tmp` would never keep a checkpoint |
| fanotify on the job's mount | Marks on a mount give no events for names, and such events come after the change in any case |
| Landlock | It cannot be lifted |
| **Make the job's own mount read-only while a checkpoint stands** | Chosen |

The kernel already counts a mount's writers. It refuses to make the mount read-only while a descriptor, a mapping or a call under way could write through it, however the job came by those. That one refusal is the whole test of whether
the job may be saved or moved. Afterwards every change gives `EROFS` before it has any effect. The supervisor traps the calls that can give that error, voids the checkpoint, makes the mount writable, and has the call made again.
A call that is missing from its list fails, and cannot give a wrong answer. No path is resolved.

What it costs: `statvfs` shows the mount as read-only meanwhile, the kernel cannot write a core file there, and an `EROFS` from the system image voids a checkpoint too. The extra filter is added only at a job's first checkpoint, and only on a rack that has site folders.

Locks need no writable mount, so they are judged apart.

## A hung server

The first plan bound the folder over its read-only copy in the image. But mounting locks the inode that it covers, and a stuck `mkdir` holds that lock. So the folder gets a mount point of its own in the image's tmpfs, and we learn of it only
from the mount table and its parent's listing. That is why a folder *within* a network mount is refused: listing its parent could hang. The test's server is a FUSE file system that stops answering. No real NFS was tried, as the test machine's kernel has none.

## Folders that are local to a machine

A job that has left files on a scratch disk would miss them after a move. Sealing such a folder from the job's start would tell, but every job would pay the stops and see the read-only flag. So the operator says `local`, and no job moves.
`umount2` with `MNT_EXPIRE` could show at no cost that a job has never entered the mount, and so free most jobs. It has not been tried: the question unmounts an unused mount, and sealing counts as a use.
