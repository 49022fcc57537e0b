#!/usr/bin/env python3
"""J11: dependencies are honoured. U4: a request that cannot be decoded is refused.

The login machine has the new build and the managers the last release, as after step 1 of an upgrade.
`aftercorr:A:B` is accepted, and runs although A has failed. `after:ID+60` is accepted, and runs at once.
Cause: only a new leader asks for version 14 (leader/admission.rs), and an old one ignores the new fields.
Right: job/dependency.rs, `resolve` refuses these forms until the rack has that version.
OLD_SPLITKERNEL names that release's binary. CONTROL=1 gives the rack the new build too."""

import os
import time

import rack as harness
from rack import Rack, need, verdict

new = harness.SK
if not os.environ.get("CONTROL"):
    harness.SK = os.environ.get("OLD_SPLITKERNEL")
need(harness.SK, "set OLD_SPLITKERNEL")
with Rack(compute=1) as rack:
    harness.SK = new
    sbatch = ["sbatch", "--parsable", "--mem=64M", "-D", "/rack", "-a", "1-2"]
    failed, good = (rack.sk(*sbatch, "--wrap", script).strip() for script in ("false", "true"))
    rack.attempt("wait", failed, good)
    for dependency in f"aftercorr:{failed}:{good}", f"after:{good}+60":
        rack.attempt(*sbatch, "-d", dependency, "--wrap", f"touch {dependency}")
    time.sleep(4)
    ran = sorted(path.name for path in rack.files.glob("after*"))
verdict(not ran, f"array {failed} has failed and {good} has just ended, and these have run: {ran}")
