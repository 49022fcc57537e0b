#!/usr/bin/env python3
"""J19: jobs that are cancelled together never start.

The login machine has the new build and the rack the last release's version, as after step 1 of an upgrade.
`scancel ARRAY` then cancels task by task, from the last, and the first ones keep starting meanwhile.
Cause: slurm/scancel.rs no longer sends one `Cancel` for a whole array, and `cancel_tasks` in
membership/src/client.rs falls back on a request for each task. Right: one request, as in the last release.
OLD_SPLITKERNEL names that release's binary. CONTROL=1 uses its `scancel`."""

import os
import time

import rack as harness
from rack import Rack, need, verdict, within

new, harness.SK = harness.SK, os.environ.get("OLD_SPLITKERNEL")
need(harness.SK, "set OLD_SPLITKERNEL")
with Rack(compute=1) as rack:
    options = "--parsable --mem 64M -a 1-10000 -o /dev/null -D /rack --wrap".split()
    array = rack.sk("sbatch", *options, "date +%s.%N >> starts; sleep 0.5").strip()
    need(within(30, (rack.files / "starts").exists), "no task started")
    if not os.environ.get("CONTROL"):
        harness.SK = new
    began = time.time()
    rack.sk("scancel", array, timeout=300)
    seconds = time.time() - began
    late = sum(float(start) > began + 2 for start in (rack.files / "starts").read_text().split())
verdict(late == 0, f"scancel took {seconds:.1f} s, and {late} tasks started over 2 s after it was given")
