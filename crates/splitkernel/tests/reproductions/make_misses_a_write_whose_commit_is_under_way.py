#!/usr/bin/env python3
"""Promise: if another machine has looked at a file between a write and its commit, `make` notices the write (docs/files.md).

A job writes to its sources, and closes them 0.1 s later. Just then a login machine copies them. Some copies have the old bytes, and
are newer than their sources for good, so `make` calls them up to date.
Looks::see (storage/storage/src/leader/looks.rs) chooses a commit's time when it arrives, but the old bytes are shown until it is applied.
Right: no source is older than the start of a read that missed its write. CONTROL=1 copies them 50 ms before the `close`.
"""

import os
import random
import threading
import time

from rack import Rack, need, verdict

ROUNDS, FILES, PERIOD = 60, 32, 0.4
JOB = r"""
import os, sys, threading, time
start, rounds, files, period = map(float, sys.argv[1:])
def work(file):
    for turn in range(int(rounds)):
        source = os.open(f"/rack/{turn}-{file}/source", os.O_WRONLY)
        time.sleep(max(0, start + turn * period - 0.1 - time.time()))
        os.write(source, b"new")
        time.sleep(max(0, start + turn * period - time.time()))
        os.close(source)
for file in range(int(files)):
    threading.Thread(target=work, args=(file,)).start()
"""


def copy(file):
    for turn in range(ROUNDS):
        delay = -0.05 if os.environ.get("CONTROL") else random.uniform(-0.001, 0.004)
        time.sleep(max(0, start + turn * PERIOD + delay - time.time()))
        source, began = rack.files / f"{turn}-{file}/source", time.time()
        if source.read_text() == "old":
            stale[source] = began


with Rack(compute=1) as rack:
    for name in (f"{turn}-{file}" for turn in range(ROUNDS) for file in range(FILES)):
        (rack.files / name).mkdir()
        (rack.files / name / "source").write_text("old")
    start, stale = time.time() + 5, {}
    job = rack.spawn("run", "--", "python3", "-c", JOB, start, ROUNDS, FILES, PERIOD)
    threads = [threading.Thread(target=copy, args=(file,)) for file in range(FILES)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()
    need(job.wait() == 0 and stale, "no copy was made before a commit")
    missed = sum(source.stat().st_mtime < began for source, began in stale.items())
verdict(missed == 0, f"{missed} of {len(stale)} sources are older than the start of a read that missed their write")
