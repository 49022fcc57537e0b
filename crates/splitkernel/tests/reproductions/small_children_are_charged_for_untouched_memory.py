#!/usr/bin/env python3
"""A job that outgrows --mem is killed, and no other is (K5).
A job with a table of 360M starts 40 small programs, which each allocate 4M and touch one page of it.
It is killed for outgrowing --mem 400M, if its cache (300M) is full.
Cause: crates/compute/supervisor/src/tracer/charges.rs, expect_growth charges a light process for all that it has
mapped, and Charges::usage puts that guess in `total_bytes`, which judge_growth takes for certain.
Right: a guess makes room in the cache, and kills nobody. CONTROL=1 has them allocate 4K."""

import os

from rack import Rack, need, verdict

buffer_bytes = 4 << 10 if os.environ.get("CONTROL") else 4 << 20
with Rack(compute=1) as rack:
    program = rack.build("small_children_are_charged_for_untouched_memory.c")
    options = ["--mem", "400M", "--cache", "300M"]
    for _ in range(5):
        status, _, errors = rack.attempt("run", *options, "--", program, buffer_bytes)
        if status != 0:
            break
need(status == 0 or "outgrew" in errors, f"exit {status}: {errors}")
verdict(status == 0, f"exit {status} {errors.strip()}")
