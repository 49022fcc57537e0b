# A new rack was not quite ready when `up` returned

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** In 9 of 16 installations on busy CPUs, `quota set` or `snapshot create` was refused although `status` showed the version. And for the first 0.6 s each `write` took 2 to 5 ms instead of 0.1 to 0.5, in five sessions of six. So short tests never reached write-behind, and missed its bugs.

**Cause.** The metadata service hears of the version after the managers have raised it. And sessions open before the disks have reported. They heard that there was no room, and did not ask again for a second.

**Fix.** `up` and the commands for snapshots and quotas wait until the metadata service has the version. For its first 3 s, a session that has heard of no room asks every 10 ms. So the test kit, which runs `up`, needs no wait of its own.

**Test.** `a_new_rack_writes_behind_and_has_its_features_as_soon_as_it_is_up`. It failed three times of three on 547c64a2. On the commit before the fix it passed five times, so there the race had become rarer. We did not find out why.

**Cost.** On a rack that is nearly full, a new session sends up to 300 more heartbeats.
