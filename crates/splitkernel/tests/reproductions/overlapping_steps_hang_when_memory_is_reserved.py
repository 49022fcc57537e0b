#!/usr/bin/env python3
"""J7: an admitted job has room for its whole reservation. docs/slurm.md: `srun` takes `--overlap`, as Slurm's does.

Two jobs on two nodes each start a monitor by `srun --overlap ... &`, and then their work by `srun`. Their `--mem` fills
the rack, though they use next to none. Neither's work ever starts on its second node, and nothing ends the wait.
Cause: srun/step/mod.rs, `child_job` asks for the job's whole `--mem` for each step, and the job can lend that only
once. leader/stuck.rs sees no deadlock, since the monitors run.
Right: steps share what their job holds on a node, as they do on its first. With CONTROL=1 the jobs reserve less."""

import os

from rack import Rack, need, verdict, within

SCRIPT = """srun --overlap sh -c 'touch began.$SLURM_ARRAY_TASK_ID.$SLURM_PROCID; exec sleep 1000' &
until [ -e go ]; do sleep 0.1; done; srun hostname"""

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    memory = (rack.status()["reservable_bytes"] >> 20) // (
        7 if os.environ.get("CONTROL") else 4
    ) - 10
    array = rack.sk(
        "sbatch",
        "--parsable",
        "-N2",
        f"--mem={memory}M",
        "-a1-2",
        "--wrap",
        SCRIPT,
        cwd=rack.files,
    ).strip()

    def states():
        return rack.sk("sacct", "-nPX", "-o", "State", "-j", array).split()

    need(within(60, lambda: len([*rack.files.glob("began.*")]) == 4), "the monitors did not start")
    (rack.files / "go").touch()
    has_ended = within(20, lambda: states() == ["COMPLETED"] * 2)
    waits = rack.sk("squeue", "-h", "-O", "Name,Explanation:80").splitlines()
    verdict(
        has_ended,
        f"the jobs are {states()}: {[' '.join(line.split()) for line in waits if 'waits' in line]}",
    )
