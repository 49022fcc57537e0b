# `getcwd` gave an old path

**Found by.** A review of the documents, by a model.

**How it showed.** Another node renamed a process's working folder. `getcwd` gave the old path, or `ENOENT` once that path had been tried, until somebody on that machine used the new one. Relative paths went on working.

**Cause.** `getcwd` reads the kernel's cache of names, and asks no file system (`fs/d_path.c`).

**Fix.** In a job the call stops in the supervisor, which looks up the path that the kernel would give (`working_folder.rs`). If that leads elsewhere, the file client has the kernel look the folder up where it is now.
A folder that another machine has removed gives `ENOENT`.

**Test.** `getcwd_follows_a_folder_that_another_node_has_renamed`, which failed before.

**Cost.** One stop for each `getcwd`: 24 µs outside `/rack`, and 37 to 47 µs under leases, in an unoptimised build on a crowded host. Without leases it also takes the lookups that a `stat` of its path would.
An independent test of the fix, by a model, measured 1.4 to 2.8 ms on a busy host while another node made ten files a second in a folder above, where the call had taken 3 µs. It also waits while the storage nodes have no quorum
(`getcwd_needs_no_storage_node_after_another_node_has_changed_a_folder_above`, expected to fail). Only they know whether such a folder has moved, so trusting an earlier lookup for a while would bring the old path back.

## Login machines, and `/proc`

A login mount never hears of the call, and no mount hears of a `readlink` of `/proc/PID/cwd`, so those kept the old path for good. [Dropping the old name](moved-folder-is-stale.md) was tried, and only turns the old path into `ENOENT`.

The metadata service now keeps a list of renamed folders, like its list of writes, which every client polls each 0.4 s (`client/working_folders.rs`). If its kernel knows one of them, the client finds the working and open folders at or below it, and looks those up at their new places.
After a gap in the list, as under a new leader, it looks up every working folder. Following all the folders that a kernel knows was not chosen: finding a folder's name lists its parent, and recalls the renamer's delegation, on every node that ever saw the folder.

The test is `paths_on_a_login_machine_and_in_proc_soon_follow_folders_that_another_node_has_renamed`. The poll's lag remains, unless each rename were to wait for every machine: `getcwd_on_a_login_machine_follows_a_jobs_rename_at_once` is expected to fail.
A working folder that another machine has removed keeps its path on a login machine until that path is used.

## `ENOENT` during a rename

An independent test of the fix, by a model, had four workers call `getcwd` while another machine renamed their folder. One call failed for every three renames.
The folder moved after the supervisor had let one call go, and its lookup of the old path for another worker made the kernel take the folder for removed.

The supervisor now follows a `getcwd` in `/rack` to its exit, and has one that gave `ENOENT` made again, up to eight times. A folder that has really been removed is refused at the entry, as before.
That costs a second stop. The test is `getcwd_never_fails_for_busy_workers_whose_folder_another_machine_renames`, which failed before.
