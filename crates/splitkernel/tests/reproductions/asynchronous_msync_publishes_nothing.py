#!/usr/bin/env python3
"""F22, W5: stores to a shared mapping are published by `msync`.

A job stores to a mapping, calls `msync` with `MS_ASYNC`, which returns 0, and runs on. Ten seconds later, a new `open` on
another machine still reads the old byte. Cause: Linux does nothing for that flag, and the supervisor does not pass it on.
Right: the store shows, or the manual names `MS_SYNC`. CONTROL=1 uses `MS_SYNC`."""

import os
import subprocess as sp

from rack import Rack, need, verdict, within

MS_ASYNC, MS_SYNC = 1, 4
WRITER = """
import ctypes, mmap, os, sys
mapping = mmap.mmap(os.open('/rack/data', os.O_RDWR), 0)
mapping[0] = ord('1')
start = ctypes.c_void_p(ctypes.addressof(ctypes.c_char.from_buffer(mapping)))
print(ctypes.CDLL(None).msync(start, 1, int(sys.argv[1])), flush=True)
sys.stdin.read()
"""

with Rack(compute=1) as rack:
    data = rack.files / "data"
    data.write_text("0")
    flag = MS_SYNC if os.environ.get("CONTROL") else MS_ASYNC
    writer = rack.spawn(
        "run", "--", "/usr/bin/python3", "-c", WRITER, flag, stdin=sp.PIPE
    )
    need(writer.stdout.readline() == "0\n", "msync failed")
    verdict(
        within(10, lambda: data.read_text() == "1"),
        f"the job stored 1, and the file has {data.read_text()}",
    )
