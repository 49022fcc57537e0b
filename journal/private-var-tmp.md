# A private `/var/tmp`

## The problem

`/var/tmp` was part of the read-only image, so `mktemp -p /var/tmp` failed, and so did every program that keeps its large temporary files there.

## The options

| Option | Verdict |
|---|---|
| A second bind of the job's `/tmp` | `mv /tmp/a /var/tmp/a` would see one file, and two programs could collide |
| A hidden subfolder of `/tmp` | `find /tmp -delete` would empty it |
| A second scratch folder | Each move and checkpoint would hand over, seal and keep one more folder |
| **Two subfolders of the one scratch folder** | Chosen. They are made in the node's own copy of the names, so a job's start still sends nothing |

An older node shows the whole folder as `/tmp`, and a job can be moved to one during an upgrade. So the subfolders are made only once the rack's version has risen, and a node that finds none shows the folder as it always did.

The two are separate mounts, so a `rename` from one to the other gives `EXDEV`, as on most machines.
