#!/usr/bin/env python3
"""N57: opening /dev/stdout appends to the output file.

A job opens /dev/stdout by openat2, with O_WRONLY and O_APPEND, and gets ESPIPE.
Cause: `may_overwrite_output` in file-client/src/kernel/handles.rs refuses even an open that appends
already, and the supervisor repeats no openat2 (`must_be_repeated` in output_files.rs).
Right: it appends. CONTROL=1 uses openat."""

import os

from rack import Rack, verdict

JOB = r"""
import ctypes, os, struct, sys
call, flags = ctypes.CDLL(None, use_errno=True).syscall, os.O_WRONLY | os.O_APPEND
if sys.argv[1] == "openat":
    stream = call(257, -100, b"/dev/stdout", flags)
else:
    stream = call(437, -100, b"/dev/stdout", struct.pack("QQQ", flags, 0, 0), ctypes.c_long(24))
os.write(stream, b"appended") if stream >= 0 else print(os.strerror(ctypes.get_errno()))
"""

with Rack(compute=1) as rack:
    command = ["/usr/bin/python3", "-c", JOB, "openat" if os.environ.get("CONTROL") else "openat2"]
    job = rack.sk("submit", "--parsable", "--mem=96M", "-o", "/rack/out", "--", *command).strip()
    rack.sk("wait", job)
    printed = (rack.files / "out").read_text().strip()
    verdict(printed == "appended", printed)
