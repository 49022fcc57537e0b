#!/usr/bin/env python3
"""docs/operating.md, Maintenance: the other nodes learn of an added node from the manager, and need no restart.

Three storage nodes are added and the first three retired, as the manual says, and `status` shows no problem.
In every new job, `sacct` and `quota` then fail after 20 s, and say that the storage nodes do not answer.
Cause: splitkernel/src/job/archived.rs, `Queue::archive` takes its nodes from rack.toml alone, and a job's copy of that
file is written once, when its compute node starts (compute/src/sandbox/image.rs, `make_rack_dir`).
Right: `sacct` works in a job as it does outside. CONTROL=1 retires no node."""

import os
import re

from rack import Rack, need, verdict, within

with Rack(compute=1) as rack:
    rack.sk("up", "--storage", 6)
    for node in [] if os.environ.get("CONTROL") else rack.role("storage"):
        rack.sk("drain", node)
        rack.kill(node)
        need(within(30, lambda node=node: rack.attempt("forget", node)[0] == 0), f"{node} was not forgotten")
        settings = rack.dir / "rack.toml"
        settings.write_text(re.sub(rf"\[nodes\.{node}\][^\[]*", "", settings.read_text()))
        need(rack.whole(), "the rack is not whole")
    rack.sk("sacct")
    status = rack.attempt("sbatch", "--wait", "-D", "/rack", "-o", "out", "--wrap", "sacct")[0]
    verdict(status == 0, f"`sacct` in a job gave {status}: {(rack.files / 'out').read_text().splitlines()[-1]}")
