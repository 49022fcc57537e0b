#!/usr/bin/env python3
"""F21: /tmp behaves like any folder. docs/files.md: `fallocate` "gives `ENOSPC` for more than `df` shows as free".

One call is for a file in /tmp that fits only because /tmp has two copies. Another extends a large file by more than is free.
Right: the first succeeds and the second fails. CONTROL=1 asks for less in /tmp, and extends an empty file."""

import os

from rack import Rack, verdict

size, extended = ("200M", "empty") if os.environ.get("CONTROL") else ("280M", "full")
SCRIPTS = [
    f"fallocate -l {size} /tmp/a || echo 'refused what fits in /tmp'; head -c {size} /dev/urandom > /tmp/a; sync /tmp/a",
    f"head -c 150M /dev/urandom > full; sleep 2; ! fallocate -o 150M -l 149M {extended} || echo 'granted 299M of 248M'",
]

wrong = []
for script in SCRIPTS:
    with Rack(compute=1, extra=["--node-disk", "256M"]) as rack:
        wrong += rack.sk("run", "--mem=100M", "-D", "/rack", "--", "sh", "-ec", script).splitlines()
verdict(not wrong, f"wrong answers of fallocate: {wrong}")
