#!/usr/bin/env python3
"""docs/slurm.md: `sbatch -w` names nodes that the job must have, as under Slurm. Q2.

A job that names two nodes waits for the second. The operator adds a compute node, and the job starts on that instead.
Right: it waits for the nodes that it named. With CONTROL=1 the node is added before the job is submitted."""

import os

from rack import Rack, need, verdict, within

with Rack(compute=2) as rack:

    def sbatch(*words):
        return rack.sk(
            "sbatch", "--parsable", "--mem=64M", *words, cwd=rack.files
        ).strip()

    def nodes_of(job):
        return rack.sk("squeue", "-h", "-o", "%N", "-j", job).strip()

    if os.environ.get("CONTROL"):
        rack.sk("up", "--compute", 3)
    first = sbatch("-w", "compute-1", "--exclusive", "--wrap", "sleep 300")
    need(within(30, lambda: nodes_of(first)), "the first job did not start")
    job = sbatch("-w", "compute-[0-1]", "--wrap", "sleep 300")
    rack.sk("up", "--compute", 3)
    # Jobs are served in turn, so once a later one has run on the new node, this one has had its chance there.
    sbatch("-w", "compute-2", "--wait", "--wrap", "true")
    rack.sk("scancel", first)
    need(within(30, lambda: nodes_of(job)), "the job did not start")
    verdict(
        nodes_of(job) == "compute-[0-1]",
        f"it asked for compute-[0-1], and runs on {nodes_of(job)}",
    )
