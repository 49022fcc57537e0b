# A folder of mode 0700 let a user in

**Found by.** CI, in which `a_folder_that_was_closed_is_closed_to_whoever_is_busy_inside` failed now and then.

**How it showed.** Another machine closed a folder. A user who worked in it then still opened a file there, or got `EACCES` just after it was opened again.

**Cause.** The kernel asks for a folder's attributes before it checks permissions, but discards the answer if it has taken another since it asked. That other answer may be older.
We forced a `setattr` to prevent this, which needs the folder's lock. The caller may hold that lock, so we waited for only 20 ms, and then answered as if all were well.

**Fix.** A folder's permissions no longer need a lock (`inode/folder_permissions.rs`). We make all answers that are under way void, have a thread of ours ask, and read back what the kernel believes.
Only then is the caller answered, or else it gets `ESTALE`. The answer to a program's `setattr` cannot be made void, so we first wait until its thread has left that call. No timeout is left, for any kind of call.

**Test.** `a_folder_is_closed_at_once_although_it_is_locked_and_an_old_answer_comes_late` holds the folder's lock, and keeps a neighbour from its CPU after each answer.

**Cost.** After a change of permissions, one `getattr` in place of one `setattr`. A folder whose permissions have never changed now needs neither, where it used to need one whenever the kernel dropped a reference.

**A flaw in the first fix.** It waited until that thread slept or had used 10 ms of a CPU. An independent test found that a spinning job with the lowest priority then stalled the folder for over 40 s, long after its call.
Its stack now shows that it has left (`new_permissions_wait_for_no_starved_thread_that_has_left_its_call`).

**Failed.** Waiting for up to 10 s if the caller's system call takes no lock. That left out every call that makes or removes a name, and still ended in the old answer.
