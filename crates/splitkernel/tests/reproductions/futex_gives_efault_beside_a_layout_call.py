#!/usr/bin/env python3
"""What the kernel writes for a process, such as futex words, is not lost to eviction (M7, W1).
FUTEX_LOCK_PI on an evicted page gives EFAULT, while another thread makes a layout call that covers the page
and leaves its contents alone.
Cause: crates/compute/supervisor/src/tracer/traps.rs lets Call::Futex go on during a layout call, and
FutexWords::read then silently fetches and pins nothing, since ThreadMemory::pin refuses a range that is changing.
Right: the call waits for the layout call. CONTROL=1 has the other thread advise on other memory."""

import os

from rack import Rack, verdict

advised = "other" if os.environ.get("CONTROL") else "table"
with Rack(compute=1) as rack:
    program = rack.build("futex_gives_efault_beside_a_layout_call.c")
    options = ["-c", 2, "--mem", "256M", "--cache", "16M"]
    failed = int(rack.sk("run", *options, "--", program, advised))
verdict(failed == 0, f"{failed} of 3000 locks failed")
