# A disk that was mounted late was empty in jobs

**Found by.** An independent test of the operator's tools, by a model. Another independent test of the guards between users, by a model, found the lost ACL.

**How it showed.** Jobs counted 0 of 100 files, and succeeded. Also, a folder above a path in `[mounts]` lost its owner, group and ACL.

**Cause.** The jobs' system image was built once, from private copies of the host's mounts. They cannot propagate, since they would be writable. Folders that the image makes anew got only their mode.

**Fix.** Before each job, and every second so that an idle node keeps no disk that was unmounted, the monitor compares the host's mounts, top-level names and resolv.conf with those that the image was built from. If they differ, it builds another and discards its spare shim. Remade folders get all their rights. The unit starts after remote file systems.

**Test.** `a_job_sees_the_disks_that_its_node_has_when_it_starts` and `a_folder_above_a_configured_mount_keeps_its_group_and_acl`.

**Cost.** Two reads of the mount table for each job. The first job after a change waits for a new shim.
