#!/usr/bin/env python3
"""Q13. SECURITY.md: a credential "stays revoked through restarts, `recover` and the loss of the managers' disks".

A user is revoked while a storage node is cut off. All other nodes crash, and the managers come back with old disks.
The cut is mended before the other storage nodes are back.
The managers must not take the word of that one node.
Right: the user is refused, or gets no answer. CONTROL=1 cuts nothing."""

import os
import time

from rack import NetworkRack, need, shell, verdict, within

with NetworkRack(compute=1, memory=2) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    variables = {"SPLITKERNEL_CREDENTIAL": f"{rack.dir}/credentials/user-2001.pem"}
    user = dict(user=2001, group=2001, extra_groups=[], env=rack.env | variables)
    need(within(30, lambda: not rack.status()["upgrade"]), "the rack's version did not rise")
    for name in rack.role("manager"):
        shell(f"cp -a {rack.dir}/{name} {rack.dir}/{name}.old")
    if not os.environ.get("CONTROL"):
        rack.cut("storage-2", set(rack.address) - {"storage-2"})
        time.sleep(12)
    rack.sk("credentials", "--revoke", 2001)
    need(within(10, lambda: "revoked" in rack.attempt("jobs", **user)[2]), "the credential was not revoked")
    time.sleep(1)
    for name in set(rack.address) - {"storage-2"}:
        rack.kill(name)
        rack.monitors[name].wait()
    time.sleep(3)
    rack.mend()
    for name in rack.role("manager"):
        shell(f"rm -r {rack.dir}/{name} && mv {rack.dir}/{name}.old {rack.dir}/{name}")
        rack.start(name)
    code, out, err = rack.attempt("submit", "--hold", "--", "true", timeout=20, **user)
verdict(code != 0, f"the revoked user's submit gave: {(out or err).strip()}")
