# Upgrading a running rack

## The problem

[Named fields](naming-the-fields.md) let two builds decode each other. They do not say when a new command may be used: an older replica that meets one in the log
cannot apply it, and an older node ignores a new field that may matter.

## One gate, or one for each link

Each link agrees on a version, so a sender could ask its link. But a command in a log reaches every replica, now and after any restart, and a view is encoded once for all.
So the rack has one version, and it is the only gate that a feature needs. That works only if nothing older can talk to the rack after the rise, so from then on every node's range begins
at the rack's version. The link's own version is left for positional layouts.

## When it rises

| Question | Options | Chosen |
|---|---|---|
| Who raises it | The operator, by a command; the leader, by itself | The leader. A step that can be forgotten leaves a rack without its new features. An operator who wants a trial keeps one node on the old build |
| A node that is down | Ignore it; trust the build that it last had; wait | Wait. The last node of an upgrade is down just before it gets the new build, and ignoring it would close the way back before that node was tried. Waiting costs only new features |
| A node that is gone for good | A new command; the rack's file | The file, which already says what the rack should have |
| Login machines | Refuse them at the rise; serve them for another release; wait for them | Wait while they are connected. Refusing would cut off a mount with unsaved writes at a moment that nobody chose. Serving them would need a second gate in every answer |

The first design had the version in `Join`, kept for each member. Managers do not join, so they needed heartbeats anyway, and one way is enough. The command
names the view that the leader judged by, and a join makes a new view, so a node that goes back at the last moment stops the rise. A manager that does so is refused afterwards, like any older build.

A user can hold the version back by keeping an old `run` waiting. `status` names the user and the machine.

## The storage nodes' group

It needs the version in its own log. The managers already tell it their highest job id and epoch after each commit, and take those back if their own disks are lost.
The version is a third such number, so it needed no new command, and managers with emptied disks relearn it.

## Refusals

A node stops only on the word of a committed view, or of most managers, since one machine may not condemn another. A compute node with running jobs waits instead of stopping if most managers become
unintelligible, as when an operator skips a release on those.

## Testing it with one release

The rise needs two builds with different ranges. A variable of the environment was the first idea. It would not reach a job's shim or a job's copy of the binary, and setting it by mistake would raise a real
rack's version for good. So the range lies behind a mark in the binary, and the tests patch a copy. The product has no switch for it.

The audit's upgrade starts from a real earlier commit. Its workers end when their node is drained, and their successors queue for that node across its restart. In its record, an upgrade excuses no job's death.
Its first run, on four CPUs and between two builds that differed only in their range, took 23 restarts in 140 s. No worker died, the longest round of loads and stores took 3.7 s, and the longest file operation 2.1 s.

## Dropping old versions

About a hundred places asked whether the rack had version 12, 13 or 14. Once the handshake refuses every build before 14, those questions have one answer, except in two cases: a new log, which begins at 11, and a stopped rack of an earlier release.

| Option | Why |
|---|---|
| Begin new logs at 14 | Old logs are replayed from the same default, so their entries would get the wrong rules |
| Hold requests until the version has risen | A new wait in every service, for a state that lasts one entry |
| **The manager's leader raises the version to the oldest that it speaks, in its first entry** | Chosen. No build that could misread anything can connect |

Only the rules that apply entries still ask. The metadata service hears of the rise a moment later, and until then it applies the looser rules of its old version, as it did in any upgrade.
Three tests and five scripts went with this, since each needed a running rack of version 13.
