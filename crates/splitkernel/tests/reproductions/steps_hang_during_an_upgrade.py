#!/usr/bin/env python3
"""Steps work while a rack is upgraded node by node. It needs OLD_SPLITKERNEL.

The managers and compute-0 have the old build, and the other compute nodes the new one. Jobs begin on a node of either
build, and start nested steps from the other. Then a job on the new nodes loses one before any step has run there.
Right: all complete, and the last one's step gets another node."""

import os
import signal

import rack as harness
from rack import Rack, need, verdict, within

NEW, harness.SK = harness.SK, os.environ["OLD_SPLITKERNEL"]

with Rack(compute=3, memory=2) as rack:

    def submit(nodes, script):
        options = "--parsable --no-requeue -N2 --mem=128M -D /rack -o %j.out".split()
        return rack.sk("sbatch", *options, "-w", nodes, "--wrap", script).strip()

    def output_of(job):
        code = rack.attempt("wait", job, timeout=100)[0]
        return code, sorted((rack.files / f"{job}.out").read_text().split())

    for node in ("compute-1", "compute-2"):
        rack.sk("drain", node)
        pid = rack.kill(node, signal.SIGTERM)
        need(within(60, lambda pid=pid: not os.path.exists(f"/proc/{pid}/exe")), "a node did not stop")
        harness.SK = NEW
        need(within(60, lambda node=node: rack.attempt("start", node)[0] == 0) and rack.whole(), "a node did not start")

    outputs = []
    for first, second in (("compute-0", "compute-1"), ("compute-1", "compute-0")):
        outputs.append(output_of(submit(f"{first},{second}", f"srun -N1 -n1 -w {second} srun -N2 -n2 hostname")))
    job = submit("compute-1,compute-2", "touch began; until [ -e go ]; do sleep 0.1; done; srun hostname")
    need(within(60, (rack.files / "began").exists), "the job did not begin")
    rack.kill("compute-2")
    need(within(60, lambda: rack.node("compute-2")["state"] == "down"), "the node's death was not noticed")
    (rack.files / "go").touch()
    outputs.append(output_of(job))
    verdict(outputs == [(0, ["compute-0", "compute-1"])] * 3, f"the jobs ended with {outputs}")
