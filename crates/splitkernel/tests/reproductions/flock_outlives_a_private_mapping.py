#!/usr/bin/env python3
"""On one node, files behave as on any Linux file system (W1, F21).
A lone process locks a file, reads it through a private writable mapping, unmaps it and closes it.
Its next `flock` with LOCK_NB then gives EWOULDBLOCK, though nobody has the file open.
Cause: crates/compute/cache/src/fill.rs, read_file_and_finish keeps the program's own open file until
after the fill has ended, and so after `munmap` has returned.
Right: the pager has let go of the file when `munmap` returns. CONTROL=1 maps the file shared."""

import os

from rack import Rack, verdict

kind = "shared" if os.environ.get("CONTROL") else "private"
with Rack(compute=1) as rack:
    program = rack.build("flock_outlives_a_private_mapping.c")
    refused = [
        int(rack.sk("run", "-c", cpus, "--", program, path, kind))
        for cpus in (1, 2)
        for path in ("/tmp/table", "/dev/shm/table")
    ]
verdict(not any(refused), f"{sum(refused)} of 2400 locks of a closed file were refused")
