#!/usr/bin/env python3
"""Promise: renames "are seen by the next use of the path, anywhere" (docs/promise-list.md, F6 and F27).

A job works in the folder `queue/a` and renames that name to `done/a`, while another machine swaps `queue/a` and `queue/b`. If a swap falls
between the kernel's lookup and the rename, the rack moves one folder and the kernel the other. The job's `../result` then goes into a folder
that is not its parent. A change names only a place (file-client/src/names/namespace.rs, rename), and not the inode that the kernel found there.
Right: the result lies beside the working folder. CONTROL=1 makes no swaps.
"""

import ctypes
import os
import subprocess

from rack import Rack, need, verdict

ROUNDS, AT_FDCWD, RENAME_EXCHANGE = 20, -100, 2
JOB = r"""
import os, sys, time
for line in sys.stdin:
    top = "/rack/" + line.strip()
    os.chdir(top + "/queue/a")
    open("mine", "w").close()
    print("ready", flush=True)
    time.sleep(0.2)
    os.rename(top + "/queue/a", top + "/done/a")
    time.sleep(0.3)
    open("../result", "w").close()
    print("written", flush=True)
"""

libc = ctypes.CDLL(None)
with Rack(compute=1) as rack:
    job = rack.spawn("run", "--", "python3", "-c", JOB, stdin=subprocess.PIPE)
    wrong = 0
    for number in range(ROUNDS):
        top = rack.files / str(number)
        for folder in "queue/a", "queue/b", "done":
            (top / folder).mkdir(parents=True)
        print(number, file=job.stdin, flush=True)
        need(job.stdout.readline() == "ready\n", "the job ended")
        swap = (
            AT_FDCWD,
            bytes(top / "queue/a"),
            AT_FDCWD,
            bytes(top / "queue/b"),
            RENAME_EXCHANGE,
        )
        while os.environ.get("CONTROL") != "1" and libc.renameat2(*swap) == 0:
            need(job.poll() is None, "the job ended")
        need(job.stdout.readline() == "written\n", "the job ended")
        (mine,), (result,) = top.glob("*/*/mine"), top.glob("*/result")
        wrong += mine.parent.parent != result.parent
verdict(
    wrong == 0,
    f"{wrong} of {ROUNDS} files that were written to `..` are in another folder",
)
