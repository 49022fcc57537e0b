#!/usr/bin/env python3
"""docs/promise-list.md G2: a suspended job "goes on unharmed once it is resumed and there is room". The only exception in docs/suspending.md is for the job's own program or libraries.
A script has a program in /rack open for reading, as tar, cp or sha256sum would. It never runs or maps it. While the job is suspended, that program is overwritten. The job ends as NODE_FAIL, with "it has no valid checkpoint".
Cause: `programs_among` in file-client/src/client/checkpoints.rs counts every open ELF file that has an x bit.
Right: the job resumes, as it does if any other open file has changed."""
import json
import os
import shutil

from rack import Rack, need, verdict, within

SCRIPT = r"""
exec 3< /rack/tool
echo ready
until [ -e /rack/go ]; do sleep 0.1; done
cat <&3 > /dev/null && echo done
"""
TRIGGER = not os.environ.get("CONTROL")

with Rack(compute=2) as rack:
    shutil.copy("/bin/true", rack.files / "tool")
    job = rack.sk("submit", "--parsable", "--mem=256M", "--", "bash", "-c", SCRIPT).strip()
    def log():
        return rack.attempt("logs", job)[1]
    def state():
        return next(it for it in json.loads(rack.sk("jobs", "--json")) if it["id"] == int(job))
    need(within(20, lambda: "ready\n" in log()), f"the job did not start: {log()[-200:]}")
    if TRIGGER:
        rack.sk("suspend", job)
    shutil.copyfile("/bin/false", rack.files / "tool")
    rack.attempt("resume", job)
    rack.sk("run", "--mem=64M", "--", "touch", "/rack/go")
    ended = rack.attempt("wait", job, timeout=20)[0]
    said = log().split("ready\n", 1)[-1].strip()
    verdict(ended == 0 and said == "done", "on an idle rack, the job is {state}: {reason}".format(**state()))
