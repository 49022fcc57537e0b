#!/usr/bin/env python3
"""Promise: if one machine, with all its nodes, is cut from any peers, new jobs start within 5 s (R2), and a cut link is routed
round or one end goes out of service (R3).

compute-0 and compute-1 are one failure domain, as behind one switch. It is cut from two of the three memory nodes. Those two
healthy nodes are called sick, and for as long as the cut lasts no job starts anywhere, not even on the healthy compute-2.
Cut from all three, it stays in service, so new jobs are sent there and hang, while compute-2 is idle.
`compute_nodes_at_fault` (manager/manager/src/detector/blame.rs) blames a compute node only for peers that no other compute
node misses, and counts nodes there, not domains.
Right: the domain's compute nodes go out of service. CONTROL=1 cuts only compute-0.
"""

import os
import time

from rack import NetworkRack, need, verdict

CUT = ["compute-0"] if os.environ.get("CONTROL") else ["compute-0", "compute-1"]
PAGING = ["--mem", "100M", "--cache", "24M", "--", "python3", "-c", "import os; hash(os.urandom(60 << 20))"]


class ShelfRack(NetworkRack):
    def start(self, name):
        if name in ("compute-0", "compute-1"):
            file = self.dir / "rack.toml"
            new = file.with_suffix(".new")
            new.write_text(file.read_text().replace(f"{name} = {{ address", f'{name} = {{ domain = "shelf", address'))
            new.replace(file)
        super().start(name)


outcomes = []
for count in (2, 3):
    with ShelfRack(compute=3, memory=3) as rack:
        need(rack.attempt("run", *PAGING)[0] == 0, "a job failed before the cut")
        for name in CUT:
            rack.cut(name, rack.role("memory")[:count])
        first = [rack.spawn("run", "-w", name, "--time", "0:05", *PAGING) for name in CUT]
        time.sleep(20)
        code, _, error = rack.attempt("run", *PAGING, timeout=50)
        outcomes.append((code, f"cut from {count}: a new job: exit {code} {error.strip()[-160:]} {rack.status()['problems']}"))
verdict(all(code == 0 for code, _ in outcomes), "\n".join(words for _, words in outcomes))
