#!/usr/bin/env python3
"""G13: a checkpoint that fails leaves the job unharmed.

A launcher forbids `clone` by a seccomp filter that kills, and runs `sleep`. The job completes
by itself, but a checkpoint ends it with SIGSYS.
Cause: `obstacle_to_saving` in supervisor/src/tracer/adoption.rs looks for no filter, so the
process is made to clone its agent before the description can refuse it.
Right: the checkpoint is refused, and the job completes. CONTROL=1 leaves the checkpoint out."""

import os
import time

from rack import Rack, need, verdict, within

LAUNCHER = r"""
import ctypes, os, struct
prctl, word = ctypes.CDLL(None).prctl, ctypes.c_long
# Load the call's number; if it is clone, kill the process; else allow it.
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, 56), (6, 0, 0, 0x80000000), (6, 0, 0, 0x7FFF0000)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
assert prctl(38, *map(word, (1, 0, 0, 0))) == 0
assert prctl(22, word(2), struct.pack("HP", len(rules), ctypes.addressof(code))) == 0
os.execv("/bin/sh", ["sh", "-c", "echo ready; exec sleep 6"])
"""

with Rack(compute=1) as rack:
    command = ["/usr/bin/python3", "-c", LAUNCHER]
    job = rack.sk("submit", "--parsable", "--requeue", "--mem=128M", "--", *command).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    time.sleep(1)
    if not os.environ.get("CONTROL"):
        rack.attempt("checkpoint", job)
    status, outcome, _ = rack.attempt("wait", job)
    verdict(status == 0, outcome.splitlines()[0])
