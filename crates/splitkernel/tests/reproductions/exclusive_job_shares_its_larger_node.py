#!/usr/bin/env python3
"""docs/slurm.md: `--exclusive` is as under Slurm, so the job takes all the CPUs of its nodes.

One compute node has fewer CPUs than the other. An exclusive job names both, the smaller first. Another job then
starts beside it on the larger.
Right: the other job waits. With CONTROL=1 the larger node is named first."""

import os

from rack import Rack, need, verdict

CPUS = sorted(os.sched_getaffinity(0))
need(len(CPUS) > 1, "this needs two CPUs")
NODES = "compute-1,compute-0" if os.environ.get("CONTROL") else "compute-0,compute-1"

with Rack(compute=2) as rack:

    def runs(*words):
        job = rack.sk(
            "sbatch",
            "--parsable",
            "--mem=64M",
            *words,
            "--wrap",
            "sleep 300",
            cwd=rack.files,
        ).strip()
        # A job that fits is given its nodes by the entry that queues it.
        return bool(rack.sk("squeue", "-h", "-t", "R", "-j", job))

    rack.down()
    config = rack.dir / "rack.toml"
    config.write_text(
        config.read_text().replace(
            "[nodes.compute-0]\n", f'[nodes.compute-0]\ncpus = "{CPUS[0]}"\n'
        )
    )
    rack.sk("up")
    need(rack.node("compute-0")["cpus"] == 1, "the node's CPUs were not set")
    need(runs("--exclusive", "-w", NODES), "the exclusive job did not start")
    is_shared = runs("-w", "compute-1")
    verdict(
        not is_shared,
        f"another job runs on the exclusive job's larger node: {is_shared}",
    )
