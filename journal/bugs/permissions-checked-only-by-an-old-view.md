# Permissions were checked only by a kernel whose view was old

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job that kept renaming its file to one name in `/rack` replaced up to half of the files that another user made under that name on another node.
And a user whose folder root had given away called `fchown` on a descriptor that they had kept, and owned it again.

**Cause.** The kernel checks a change against what its lookup found, or against the owner that it has cached. The names group then changed whatever
was there by that time, and asked nobody's name.

**Fix.** Each change to names or attributes carries its caller's user, groups and capabilities (`file-client/src/callers/identity.rs`). `Tree::check_permission` checks
them where the change is made: in the names group, or on the node that holds the delegation. Root needs no check, nor does `ftruncate`, nor a job's own `/tmp`.
An `open` is checked against the attributes that it fetches, since one through `/proc/self/fd` makes no lookup, and let a former owner in for a second.

**Tests.** `a_former_owner_cannot_open_a_file_again_by_its_descriptor`, `a_former_owners_descriptors_change_nothing`, `no_rename_replaces_a_file_that_another_user_has_just_made_in_a_sticky_folder`, and against
refusing too much, `a_group_or_an_open_descriptor_still_gives_the_rights_that_it_gives_on_linux` and pjdfstest.

**Cost.** FUSE does not say which groups a caller has, so each change by a user other than root reads `/proc/PID/status`. The protocol and the names group's log have a new field.
