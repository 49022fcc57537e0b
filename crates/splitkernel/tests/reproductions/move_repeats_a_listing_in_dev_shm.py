#!/usr/bin/env python3
"""G4: a moved job gives the output that it would have given.

A job walks a small folder in /dev/shm. The C library has read all its entries, but not yet the end, when the job moves.
The job then gets entries a second time, with no error. So `tar` archives whole subtrees twice.
Cause: `kind_of` (supervisor/src/tracer/describe/files.rs) saves that offset as `END_OF_FOLDER`, which /dev/shm does not
take for the end of a listing.
Right: each name comes once. CONTROL=1 does not move the job."""

import os

from rack import Rack, need, verdict, within

PROGRAM = """
import os, time
for name in "abc":
    open("/dev/shm/" + name, "w").close()
for entry in os.scandir("/dev/shm"):
    print(entry.name, flush=True)
    while not os.path.exists("/rack/go"):
        time.sleep(0.1)
"""

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    job = rack.sk(
        "submit", "--parsable", "--mem=128M", "--", "python3", "-c", PROGRAM
    ).strip()
    need(within(30, lambda: rack.attempt("logs", job)[1]), "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("move", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    names = rack.sk("logs", job).split()
    verdict(
        sorted(names) == list("abc"),
        f"the folder has a, b and c, and its listing gave {names}",
    )
