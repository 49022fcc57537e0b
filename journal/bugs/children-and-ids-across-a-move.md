# A moved job's children, ids and mappings were not quite the same

**Found by** an independent test of moves, by a model. The `setpgid` case was a known issue.

**How it showed.** In five ways.

| After a move | Cause | Now |
|---|---|---|
| A zombie was root's, and had a tiny peak | Neither was saved | Both are |
| `setpgid` on a child gave `EACCES` | Each rebuilt process executes its program | For a child that had only forked, a helper executes the program and forks it with `CLONE_PARENT` |
| A new segment got a removed one's id | The new namespace numbered from 0 | As many ids are used up as the job had made objects, for semaphores and queues too |
| A signal did not wake a child that watched its signalfd in an inherited epoll set | The set's first holder added every entry | The process that holds both adds it. If several do, the move is refused |
| A job could not resume once a file that it had mapped privately was shorter | Its written pages could not be put back | Those beyond the end are dropped, as on Linux |

**Cause.** See the table.

**Fix.** See the table.

**Test.** `moved_children_keep_their_users_peaks_and_signalfds_and_can_still_be_given_a_group`, `the_id_of_a_removed_ipc_object_names_no_other_after_a_move` and `a_job_resumes_though_a_file_that_it_has_mapped_is_shorter`.

**Cost.** Rebuilding a forked child takes one more fork and exit, which was not measured.
