#!/usr/bin/env python3
"""docs/promise-list.md, R4, and docs/operating.md, Maintenance: the other nodes learn of an added node from the manager.

Three storage nodes are added and the first three retired. A compute node whose machine has the earlier rack.toml goes on
working. After a pause of 10 s it stays `joining`, and `status` does not say why.
Cause: compute/src/start.rs, `open_files` looks for the storage nodes only at the addresses in rack.toml, though the
node has the managers' view by then.
Right: it rejoins. CONTROL=1 gives that machine the new rack.toml."""

import os
import re
import shutil
import signal
import subprocess as sp
import time

from rack import Rack, need, verdict, within

with Rack(compute=1) as rack:
    settings, machine = rack.dir / "rack.toml", rack.dir / "machine"
    shutil.copytree(rack.dir / "credentials", machine / "credentials")
    shutil.copy(settings, machine)
    rack.sk("up", "--storage", 6)
    rack.kill("compute-0")
    time.sleep(1)
    monitor = rack.spawn("--rack", machine, "node", "compute-0", stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    need(rack.whole(), "the compute node did not start")
    for node in rack.role("storage"):
        rack.sk("drain", node)
        rack.kill(node)
        need(within(30, lambda node=node: rack.attempt("forget", node)[0] == 0), f"{node} was not forgotten")
        settings.write_text(re.sub(rf"\[nodes\.{node}\][^\[]*", "", settings.read_text()))
        need(rack.whole(), "the rack is not whole")
    if os.environ.get("CONTROL"):
        shutil.copy(settings, machine)
    rack.sk("run", "--", "touch", "/rack/before")
    monitor.send_signal(signal.SIGSTOP)
    time.sleep(10)
    monitor.send_signal(signal.SIGCONT)
    is_back = rack.whole(60)
    verdict(is_back, f"compute-0 is {rack.node('compute-0')['state']}, and the problems are {rack.status()['problems']}")
