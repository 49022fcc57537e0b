# Quotas had no bound, missed links, and stalled other users

**Found by.** Reading the quotas in order to break them, and trying each suspicion with two users.

| How it showed | Cause | Fix |
|---|---|---|
| A user with a limit of 100 files made 3,000 hard links, and could have filled the storage nodes' memory for everybody | Only inodes were counted | Each name counts as a file |
| From reading: while its updates were held up, a node could accept 16 GiB and 24,000 files beyond a limit, or more with a larger `file_cache` | Only the memory of unsaved steps was bounded, and a step can stand for a stored chunk of 1 MiB | They may add 128 MiB and 8,192 files. Further changes go to the metadata service, which checks them |
| From reading: a node could forget that a user is near a limit | A heartbeat's answer could pass an update's. A large draft of `/tmp` also gave its room to others before the next heartbeat | An answer that may be older only adds users, and the draft waits for a heartbeat |
| Another user's 20 MiB write on the same node took 3.3 s, and 0.08 s alone | Commits that waited for deleted files to stop counting had all the write buffers | They count as held up, so that other users get their reserves. On a busy host that write now takes 0.3 to 0.6 s in `/rack`, but still 3 s in `/tmp` |
| Other users' new files in the same folder stalled for 3 s, again and again | The kernel locks the folder during that wait, which came anew every 3 s and after anybody's deletion | Only the first refusal of a series waits |
| Another user's `syncfs` gave `EDQUOT` | It reported the loss of any write on its node | [Fixed later](lost-stores-went-unreported.md). Keeping that error from jobs that neither own nor wrote the file did not cure it, even once the supervisor named the calling thread. The likely reason is that a supervisor has a pid namespace of its own |

Mapped files, removed open files, `O_TMPFILE`, `fallocate`, logs, `chown` and login machines were counted and refused rightly.

**Tests.** `each_hard_link_counts_as_a_file_until_it_is_removed_in_any_way`, `unsaved_steps_add_no_more_than_the_manual_says`, `an_answer_that_was_overtaken_takes_no_user_off_the_list`,
`two_nodes_at_once_stay_within_their_bound_and_lose_nothing_while_the_storage_nodes_leader_is_killed`, `one_users_quota_fails_no_other_users_syncfs`. The first stall was only timed, and the second's fix was not measured.
