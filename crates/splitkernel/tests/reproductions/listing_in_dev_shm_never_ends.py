#!/usr/bin/env python3
"""Unchanged programs run as on one ordinary machine (W1, W5).
A program goes through a folder of /dev/shm with `os.scandir`, and updates each file by writing a new one
and renaming it over the old. It meets every file again and again, and never ends. On tmpfs, in /tmp and in
/rack it meets each once.
Cause: crates/compute/shared-memory/src/tree/mod.rs, Tree::attach gives every renamed or new entry a place
after all others, and Tree::list has no end but the last place.
Right: a name that existed throughout is listed once. CONTROL=1 uses /tmp."""

import os
import subprocess

from rack import Rack, need, verdict

JOB = """
import itertools, os, pathlib, sys, tempfile
with tempfile.TemporaryDirectory(dir=sys.argv[1]) as folder:
    os.chdir(folder)
    os.mkdir("counters")
    for index in range(200):
        pathlib.Path(f"counters/{index}").write_text("0")
    for entry in itertools.islice(os.scandir("counters"), 2000):
        pathlib.Path("new").write_text(str(int(pathlib.Path(entry).read_text()) + 1))
        os.replace("new", entry)
    print(sum(int(path.read_text()) for path in pathlib.Path("counters").iterdir()))
"""
folder = "/tmp" if os.environ.get("CONTROL") else "/dev/shm"
command = ["/usr/bin/python3", "-c", JOB, folder]
need(int(subprocess.check_output(command)) == 200, "it is wrong natively too")
with Rack(compute=1) as rack:
    updates = int(rack.sk("run", "--", *command))
verdict(updates == 200, f"200 files got {updates} updates (the loop is cut at 2000)")
