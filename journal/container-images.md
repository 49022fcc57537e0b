# An image as a job's root

**The problem.** `--container-image` has root mount a tree that a user owns, and can change at any moment. The options were weighed by reasoning, and only the last was built.

| Option | |
|---|---|
| Bind the image, and mount `/proc`, `/rack` and the rest inside it | The image would need those folders, and a link in their place would steer a mount of root's |
| An overlay with the mount points on top | Files would have the overlay's devices, by which the supervisor could not know them as the rack's. An overlay's lower layer must also not change |
| **A tmpfs, into which the image's entries are bound** | This is how the node's own image is made. It takes a mount for each entry of `/`, `/etc` and `/var` |

The tmpfs covers the usual root at the same path, so the shim and the supervisor needed no change, and such a job can be moved.

**Left open.** `srun` is linked against the node's glibc, and runs inside the image.

**A mistake.** At first pid 1 and a visitor looked up the user's name inside the image, while still root. glibc would then load any library that the image's `nsswitch.conf` named, so any user could have become root on the node.
A review found it before any release. The name is now looked up first (`the_node_never_consults_an_images_name_service`). Nothing that may load a library can go between the change of root and the dropping of privileges.
