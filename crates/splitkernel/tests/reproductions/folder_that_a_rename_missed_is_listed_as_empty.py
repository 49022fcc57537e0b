#!/usr/bin/env python3
"""Promise: renames "are seen by the next use of the path", and listings are as current as any (docs/promise-list.md, F6 and F27).

A job renames `new` to `current` as soon as another machine has moved the full folder `current` to `old`. If that move falls between the
kernel's lookup and the rename, the kernel takes the moved folder for replaced and marks it dead. For as long as any file in it is open on
that node, `old` is listed there as empty, with no error, so `tar` or `cp -r` of it succeed and copy nothing. `rmdir` has the same race.
A change names only a place (file-client/src/names/namespace.rs, rename and remove_directory), and not the inode that the kernel found there.
Right: `old` always lists its file. CONTROL=1 begins the rename only after the move.
"""

import os
import subprocess
import time

from rack import Rack, need, verdict

ROUNDS = 30
CONTROL = os.environ.get("CONTROL", "0")
JOB = r"""
import os, sys
for line in sys.stdin:
    os.chdir("/rack/" + line.strip())
    with open("current/data"):
        print("ready", flush=True)
        while sys.argv[1] == "1" and os.path.exists("current"):
            pass
        while True:
            try:
                os.rename("new", "current")
                break
            except OSError:
                pass
        print(os.listdir("old"), flush=True)
"""

with Rack(compute=1) as rack:
    job = rack.spawn("run", "--", "python3", "-c", JOB, CONTROL, stdin=subprocess.PIPE)
    listings = []
    for number in range(ROUNDS):
        top = rack.files / str(number)
        (top / "new").mkdir(parents=True)
        (top / "current").mkdir()
        (top / "current/data").write_text("data")
        print(number, file=job.stdin, flush=True)
        need(job.stdout.readline() == "ready\n", "the job ended")
        time.sleep(0.05)
        (top / "current").rename(top / "old")
        listings.append(job.stdout.readline().strip())
        need(os.listdir(top / "old") == ["data"], "the login machine lacks the file")
wrong = [listing for listing in listings if listing != "['data']"]
verdict(
    not wrong,
    f"{len(wrong)} of {ROUNDS} folders with one file were listed wrongly: {set(wrong) or ''}",
)
