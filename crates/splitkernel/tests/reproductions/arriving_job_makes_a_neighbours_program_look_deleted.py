#!/usr/bin/env python3
"""P3, W2: the failure of another compute node changes no job's behaviour.

A program is replaced by a rename, as the manual advises. One job still runs the old version, and a job on another node
runs the new one. The first job's node dies, and it resumes beside the second, whose /proc/self/exe then says
"/rack/tool (deleted)". So the second fails when it starts a worker by that path. A move does the same, and to open files too.
Cause: `plan_stand_in` (file-client/src/kernel/stand_ins.rs) drops the name from the kernel's cache of the mount that all
of the node's jobs share, which unhashes the dentry that the neighbour holds.
Right: the neighbour completes. CONTROL=1 gives the first job no checkpoint, so that it begins again."""

import json
import os
import shutil

from rack import Rack, need, verdict, within

WAIT = "echo ready; until [ -e /rack/go ]; do sleep 0.1; done"
WORKER = '; "$(readlink /proc/$$/exe)" -c "echo worker"'

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:

    def install_and_run(script, *options):
        shutil.copy("/bin/bash", rack.files / "new")
        (rack.files / "new").rename(rack.files / "tool")
        job = rack.sk(
            "submit",
            "--parsable",
            "--mem=128M",
            *options,
            "--",
            "/rack/tool",
            "-c",
            script,
        ).strip()
        need(
            within(30, lambda: "ready" in rack.attempt("logs", job)[1]),
            "a job did not start",
        )
        return job

    def info(job):
        return json.loads(rack.sk("jobs", "--json", job))[0]

    old = install_and_run(
        WAIT.replace("sleep", "[ -e /rack/dead ] && echo back; sleep"), "--requeue"
    )
    failing = info(old)["node"]
    neighbour = install_and_run(
        WAIT + WORKER, "-w", min(set(rack.role("compute")) - {failing})
    )
    if not os.environ.get("CONTROL"):
        rack.sk("checkpoint", old)
    rack.kill(failing)
    (rack.files / "dead").touch()
    need(
        within(60, lambda: "back" in rack.attempt("logs", old)[1]),
        "the first job did not run again",
    )
    (rack.files / "go").touch()
    status = rack.attempt("wait", neighbour)[0]
    verdict(
        status == 0,
        f"the neighbour is {info(neighbour)['state']}: {rack.sk('logs', neighbour).splitlines()}",
    )
