#!/usr/bin/env python3
"""F19: no call on a file hangs. A job with a mapping of a file keeps extending it by long writes, while another machine changes its first byte.

The job's node must then give its kernel the file's size during such a write, and the kernel holds that `getattr` up until the write is over.
Right: every write returns. CONTROL=1 leaves the other machine out."""

import os
import select

from rack import Rack, need, verdict

WRITER = """
import mmap, os, time
file, data, end = os.open('/rack/file', os.O_RDWR), bytes(32 << 20), time.monotonic() + 4
mapping = mmap.mmap(file, 4096)
print('ready', mapping[0], flush=True)
while time.monotonic() < end:
    os.pwrite(file, data, 4096)
    os.ftruncate(file, 4096)
print('done', flush=True)
"""
CHANGER = "import os\nfile = os.open('/rack/file', os.O_WRONLY)\nwhile True: os.pwrite(file, b'x', 0), os.fsync(file)"
with Rack(compute=2, memory=2) as rack:
    (rack.files / "file").write_bytes(bytes(4096))
    if not os.environ.get("CONTROL"):
        rack.spawn("run", "-w", "compute-1", "--mem", "64M", "--", "python3", "-c", CHANGER)
    writer = rack.spawn("run", "-w", "compute-0", "--mem", "400M", "--", "python3", "-c", WRITER)
    need(writer.stdout.readline().startswith("ready"), "the writer did not start")
    has_ended = select.select([writer.stdout], [], [], 40)[0] and writer.stdout.readline() == "done\n"
verdict(has_ended, f"the writer has {'ended' if has_ended else 'hung or failed'}")
