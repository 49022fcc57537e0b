#!/usr/bin/env python3
"""R4: a node that wakes rejoins by itself. docs/operating.md: "Running nodes learn the address by themselves".

The three managers are moved, one by one. A compute node whose machine has the earlier rack.toml goes on working.
After a pause of 10 s it never rejoins, though nobody has stopped or started it.
Cause: a fenced monitor begins again, and the addresses that its endpoint had learnt (transport/src/endpoint/mod.rs) are gone.
Right: it rejoins. CONTROL=1 gives that machine the new rack.toml."""

import os
import shutil
import signal
import subprocess as sp
import time

from rack import Rack, need, verdict

with Rack(compute=1) as rack:
    settings, machine = rack.dir / "rack.toml", rack.dir / "machine"
    shutil.copytree(rack.dir / "credentials", machine / "credentials")
    shutil.copy(settings, machine)
    rack.kill("compute-0")
    time.sleep(1)
    monitor = rack.spawn("--rack", machine, "node", "compute-0", stdout=sp.DEVNULL, stderr=sp.DEVNULL)
    need(rack.whole(), "the compute node did not start")
    for name in rack.role("manager"):
        old = rack.node(name)["address"]
        rack.kill(name)
        new = f'address = "127.0.0.4:{old.split(":")[1]}"\nmoved_from = "{old}"'
        settings.write_text(settings.read_text().replace(f'address = "{old}"', new))
        rack.start(name)
        time.sleep(3)
        need(rack.whole(), "the rack is not whole")
    if os.environ.get("CONTROL"):
        shutil.copy(settings, machine)
    rack.sk("run", "--", "true")
    monitor.send_signal(signal.SIGSTOP)
    time.sleep(10)
    monitor.send_signal(signal.SIGCONT)
    verdict(rack.whole(40), f"compute-0 is {rack.node('compute-0')['state']}")
