#!/usr/bin/env python3
"""G11: a suspended job outlives the loss of any one node, and resumes on any. R1: one
machine that is cut from some peers kills no job that is not on it.

Eight jobs are suspended. One compute node is cut from the storage nodes other than their
leader, and the jobs are resumed. After the grace time those that were offered to that node
end as NODE_FAIL: "the storage nodes have lost its checkpoint". No copy was lost.
Cause: `claim` in compute/src/checkpoints/restoring.rs takes `Unreadable` for a loss, but
`search` in storage-client/src/session/read.rs also gives it for copies that are out of reach.
Right: the node declines, and the job resumes elsewhere. CONTROL=1 leaves the cut out."""

import json
import os

from rack import NetworkRack, need, verdict, within

SCRIPT = "echo ready; until [ -e /rack/go ]; do sleep 0.5; done"

with NetworkRack(compute=2, memory=3, storage=3) as rack:

    def suspended_job():
        job = rack.sk("submit", "--parsable", "--mem=32M", "--", "sh", "-c", SCRIPT)
        job = job.strip()
        started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
        need(started, "a job did not start")
        rack.sk("suspend", job)
        return int(job)

    def in_state(*states):
        listed = json.loads(rack.sk("jobs", "--json"))
        return [it for it in listed if it["id"] in jobs and it["state"] in states]

    jobs = [suspended_job() for _ in range(8)]
    rack.sk("run", "--mem=32M", "--", "touch", "/rack/go")
    storage = [it for it in rack.status()["nodes"] if "storage" in it["name"]]
    followers = [it["name"] for it in storage if not it["details"].get("names_leader")]
    if not os.environ.get("CONTROL"):
        rack.cut("compute-0", followers)
    for job in jobs:
        rack.spawn("resume", job)
    within(45, lambda: not in_state("SUSPENDED", "RUNNING"))
    rack.mend()
    within(60, lambda: not in_state("SUSPENDED", "RUNNING", "COMPLETING"))
    done, reasons = (
        in_state("COMPLETED"),
        {it["reason"] for it in in_state("NODE_FAIL")},
    )
    verdict(len(done) == len(jobs), f"{len(done)} of 8 completed; NODE_FAIL: {reasons}")
