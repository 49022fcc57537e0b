#!/usr/bin/env python3
"""A job that outgrows --mem is killed, and no other is (K5).
A job changes 150 small private file mappings of 1M, unmaps them all, and then fills 150M of other memory.
It never has over 151M, and is killed for outgrowing --mem 200M.
Cause: crates/compute/supervisor/src/paged/unpaged.rs does not follow unmapping, so the written pages count
until Paged::measure_unpaged is next due, which takes up to 5 s.
Right: measure again before killing. CONTROL=1 waits 6 s after unmapping."""

import os

from rack import Rack, need, verdict

pause = 6 if os.environ.get("CONTROL") else 0
with Rack(compute=1) as rack:
    program = rack.build("unmapped_private_files_are_still_charged.c")
    status, _, errors = rack.attempt("run", "--mem", "200M", "--", program, pause)
need(status == 0 or "outgrew" in errors, f"exit {status}: {errors}")
verdict(status == 0, f"exit {status} {errors.strip()}")
