#!/usr/bin/env python3
"""docs/operating.md: "have any service manager keep `splitkernel node ROLE` running".

A compute node cannot start if its caller ignores SIGCHLD, and blames its folder of logs. CONTROL=1 leaves that signal alone."""

import os
import signal

from rack import Rack, verdict

how = signal.SIG_DFL if os.environ.get("CONTROL") else signal.SIG_IGN
with Rack(compute=1) as rack:
    rack.down()
    code, _, errors = rack.attempt("up", preexec_fn=lambda: signal.signal(signal.SIGCHLD, how))
    if code != 0:
        verdict(False, f"up gave {code}: {errors.strip()}")
    code = rack.attempt("run", "--", "sh", "-c", "touch /rack/new; exit 3")[0]
    verdict(code == 3 and (rack.files / "new").exists(), f"a job that exits with 3 gave {code}")
