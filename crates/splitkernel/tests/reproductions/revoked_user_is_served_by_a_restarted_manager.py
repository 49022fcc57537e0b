#!/usr/bin/env python3
"""Q13: a revoked credential is refused by every node, also after a restart.

A user is revoked, and all managers have saved that. A manager is restarted, with its disk, while the user's
commands keep trying it. Until it has applied its log, it answers the user.
Cause: only storage nodes call `refuse_users_until_first_view`. Right: managers do too. CONTROL=1 restarts none."""

import os
import re
import time

from rack import Rack, need, verdict, within

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    (own := rack.dir / "login").mkdir()
    settings = (rack.dir / "rack.toml").read_text()
    (own / "rack.toml").write_text(re.sub(r"\[nodes.manager-[01]\][^[]*", "", settings))
    variables = {"SPLITKERNEL_RACK": str(own), "SPLITKERNEL_CREDENTIAL": f"{rack.dir}/credentials/user-2001.pem"}
    user = dict(user=2001, group=2001, extra_groups=[], env=rack.env | variables)
    rack.sk("jobs", **user)
    rack.sk("credentials", "--revoke", 2001)
    need(within(10, lambda: "revoked" in rack.attempt("jobs", **user)[2]), "the credential was not revoked")
    answers = 0
    for _ in range(6):
        if not os.environ.get("CONTROL"):
            rack.kill("manager-2")
        commands = [rack.spawn(*line.split(), **user) for line in ["status", "submit --hold -- true"] * 6]
        time.sleep(1.5)
        if not os.environ.get("CONTROL"):
            rack.start("manager-2")
        answers += sum(command.wait() == 0 for command in commands)
    jobs = len(rack.sk("squeue", "-h", "-u", 2001).splitlines())
verdict(answers + jobs == 0, f"the revoked user got {answers} answers, and has queued {jobs} jobs")
