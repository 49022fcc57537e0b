# During an upgrade, a resumed job's listener refused IPv4

**Found by.** An independent test of upgrades, by a model.

**How it showed.** An upgraded node saved a job that listened for both IPv4 and IPv6. On a node of 547c64a2, IPv4 connections to it were refused.

**Cause.** Checkpoints now list `IPV6_V6ONLY` even if it is off. That release takes it for on whenever it is listed.

**Fix.** Until the rack's version is 14, it is left out if it is off.

**Test.** `upgrade_makes_a_listener_refuse_ipv4.py`, which failed before. It needs that release's binary, so CI does not run it.

**Cost.** None.
