#!/usr/bin/env python3
"""docs/suspending.md: "A signal waits until the move is over."

A job's move takes over 10 s, since it has a large cache to write out. `scancel -s USR1`
meanwhile fails with "does not answer", though the node is healthy, and no signal arrives.
Cause: `ask_node` in commands/slurm/scancel.rs waits only `NODE_TIMEOUT`, while `send` in
compute/src/service.rs waits for the move.
Right: the job gets the signal. CONTROL=1 leaves the link fast, and so the move short."""

import os
import time

from rack import NetworkRack, need, verdict, within

JOB = """
import os, signal, time
signal.signal(signal.SIGUSR1, lambda *_: print("signalled", flush=True))
data = os.urandom(400 << 20)
print("ready", flush=True)
time.sleep(600)
"""

with NetworkRack(compute=2, memory=3) as rack:
    options = ["--parsable", "--mem=600M", "--cache=600M"]
    job = rack.sk("submit", *options, "--", "/usr/bin/python3", "-c", JOB).strip()
    started = within(60, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    if not os.environ.get("CONTROL"):
        for node in rack.role("compute"):
            limit = "rate 200mbit burst 256k latency 20ms"
            rack.on(node, f"tc qdisc add dev eth0 root tbf {limit}")
    began, move = time.monotonic(), rack.spawn("move", job)
    time.sleep(0.5)
    status, _, errors = rack.attempt("scancel", "-b", "-s", "USR1", job)
    need(move.wait() == 0, f"the move failed: {move.stderr.read()}")
    took = time.monotonic() - began
    arrived = within(10, lambda: "signalled" in rack.sk("logs", job))
    verdict(arrived, f"the move took {took:.0f} s; scancel gave {status}: {errors}")
