#!/usr/bin/env python3
"""A job that outgrows --mem is killed, and no other is (K5).
48 workers each map a 1M file privately and writably, read a byte, and unmap it, a few times. They store nothing
and need a few megabytes together. The job is killed for outgrowing --mem 128M, with any cache.
Cause: crates/compute/supervisor/src/paged/unpaged.rs, Unpaged::note_change expects up to 4M for each process, and
tracer/charges.rs, Charges::usage puts that guess in `total_bytes`, for which Cache::settle kills.
Right: a guess makes room in the cache, and kills nobody. CONTROL=1 maps the file read-only."""

import os

from rack import Rack, need, verdict

access = "read-only" if os.environ.get("CONTROL") else "writable"
with Rack(compute=1) as rack:
    program = rack.build("workers_are_charged_for_files_they_unmapped.c")
    status, _, errors = rack.attempt("run", "--mem", "128M", "--", program, access)
need(status == 0 or "outgrew" in errors, f"exit {status}: {errors}")
verdict(status == 0, f"exit {status} {errors.strip()}")
