# Root mounted wherever a stranger's link led

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** Found by reading. A local account made `/var/tmp/files` a link, and root's `splitkernel mount /var/tmp/files` covered its target with the rack's files, where anybody may write. With `/etc` as the target, that gives root.

**Cause.** The checks of [the rack's folder](strangers-rack-folder.md) left out the mount point and the dashboard's `--token-file`. They also let an absent rack folder or credential pass, and then looked for it again, when a stranger's could be there.

**Fix.** `trust::make_mount_point` checks every folder and link on the way, without asking a dead mount anything. The token's file is checked like a key. What was absent at the check is not resolved later.

**Tests.** `root_mounts_nothing_where_a_stranger_could_have_led_it`, `the_dashboard_takes_no_token_that_a_stranger_has_chosen`, `root_follows_no_link_that_a_stranger_puts_in_the_place_of_an_absent_rack_folder`.

**Cost.** Root cannot mount below a folder of another user's, unless that user called `sudo`.
