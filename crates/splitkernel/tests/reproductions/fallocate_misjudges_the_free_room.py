#!/usr/bin/env python3
"""F21: /tmp behaves like any folder. docs/files.md: `fallocate` "gives `ENOSPC` for more than `df` shows as free".

One call reserves most of the free room for a file in /tmp, which is then written. One asks for more there, which would fit only if no
chunk of /tmp ever got a third copy. Another extends a large file by more than is free.
Right: the first succeeds and the others fail. CONTROL=1 extends an empty file."""

import os

from rack import Rack, verdict

extended = "empty" if os.environ.get("CONTROL") else "full"
SCRIPTS = [
    "! fallocate -l 280M /tmp/a || echo 'granted 280M of 248M in /tmp'; fallocate -l 230M /tmp/a || echo 'refused 230M';"
    "head -c 230M /dev/urandom 1<> /tmp/a; sync /tmp/a",
    f"head -c 150M /dev/urandom > full; sleep 2; ! fallocate -o 150M -l 149M {extended} || echo 'granted 299M of 248M'",
]

wrong = []
for script in SCRIPTS:
    with Rack(compute=1, extra=["--node-disk", "256M"]) as rack:
        wrong += rack.sk("run", "--mem=100M", "-D", "/rack", "--", "sh", "-ec", script).splitlines()
verdict(not wrong, f"wrong answers of fallocate: {wrong}")
