#!/usr/bin/env python3
"""Promise: over a quota, "overwriting and deleting always work" (docs/snapshots.md).

A user whose files are within a quota rewrites a table of 32-byte records in place, by one `pwrite` for each. No file grows.
Near a limit each write is committed alone and so gets an extent, and Charge::of_parts (file-tree/src/sizes.rs) counts 96 bytes for each.
Right: every write succeeds. CONTROL=1 rewrites the table by one call.
"""

import os

from rack import Rack, need, verdict

WORK = """
import os, sys
step = int(sys.argv[1])
for name, size in ('other', 1024 * 1024 - 20000), ('table', 16000):
    with open('/rack/' + name, 'wb') as file:
        file.write(os.urandom(size))
table = os.open('/rack/table', os.O_RDWR)
try:
    for at in range(0, 16000, step):
        os.pwrite(table, b'n' * step, at)
    os.fsync(table)
    print('every write succeeded')
except OSError as error:
    print(f'record {at // step}: {error}')
"""
with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    rack.sk("quota", "set", "--user", 2001, "--bytes", "1M")
    step = 16000 if os.environ.get("CONTROL") else 32
    said = rack.sk("run", "--", "/usr/bin/python3", "-c", WORK, step, user=2001, group=2001, extra_groups=[])
    need((rack.files / "table").stat().st_size == 16000, "the table has changed its size")
    print(rack.sk("quota"))
verdict("succeeded" in said, said.strip())
