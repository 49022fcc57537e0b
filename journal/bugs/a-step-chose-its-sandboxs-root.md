# A step chose its sandbox's root, and lost its caller's groups

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** In root's job on two nodes, a process under `setpriv` started the first step on the second node, and named her own folder as the image. Root's later steps then ran her programs.
A folder of `[mounts]` that was replaced before the first step gave that step's tasks two editions. And her tasks on the second node had none of her groups.

**Cause.** A sandbox took its image from the first step that entered, and found the image and the mounts by name at that moment. The relay passed on no groups.

**Fix.** A sandbox, and a step outside its job's nodes, asks the job's own monitor what the job's root is made of, and binds those inodes as a resumed job does. No process of the job has a say.
On a step's link, the caller's node first sends the user, group and groups that the kernel gives for the caller. A greeting has room for only 150 groups, which is what a job gets that such a process submits.
While a rack is being upgraded from version 15, a sandbox takes the image of its first step only if that step is the job's owner's.

**Tests.** `a_user_in_roots_job_cannot_choose_the_root_of_its_later_steps`, `every_task_has_the_mounted_folder_that_its_job_began_with`, `every_task_has_the_image_that_its_job_began_with`, `a_step_has_its_callers_groups_on_every_node`.

**Cost.** One question to the managers when a sandbox opens, and one to the first node at its first step. It needs version 16.

**What a later test found.** A sandbox met the check by which a node with other `[mounts]` declines a moved job, and that ended the job. Such a path is now closed to the step:
`a_step_runs_on_a_node_that_has_been_restarted_with_another_mount`.

**Not taken.** Putting the root into the sandbox's record at the managers: the sandbox opens before the job has a root, and an image can have thousands of entries. Building every sandbox at the job's start: two nodes would still look up a name at different moments.
