#!/usr/bin/env python3
"""`--exclusive` takes all the CPUs of each node, whatever their sizes.

A job has a node of one CPU, and then a larger one.
Right: each task is told its own node's CPUs, and a task that needs the larger node gets it. CONTROL=1 has nodes of one size."""

import os

from rack import Rack, need, verdict, within

CPUS = sorted(os.sched_getaffinity(0))
FIRST = CPUS if os.environ.get("CONTROL") else CPUS[:1]
SCRIPT = """srun -l printenv SLURM_CPUS_ON_NODE | sort
srun -N1 -n1 -c $(srun -N1 -n1 -w compute-1 nproc) nproc"""

need(len(CPUS) > 1, "this takes several CPUs")
with Rack(compute=2) as rack:

    def restart():
        return rack.attempt("start", "compute-0", preexec_fn=lambda: os.sched_setaffinity(0, FIRST))[0] == 0

    rack.kill("compute-0")
    need(within(60, restart) and rack.whole(), "the node did not come back")
    options = "--wait --mem=128M --exclusive -N2 -w compute-0,compute-1 -o out".split()
    rack.attempt("sbatch", *options, "--wrap", SCRIPT, cwd=rack.files)
    lines = (rack.files / "out").read_text().splitlines()
    verdict(lines == [f"0: {len(FIRST)}", f"1: {len(CPUS)}", str(len(CPUS))], f"the steps printed {lines}")
