#!/usr/bin/env python3
"""F19: the loss of a storage node is a pause, never an error. K5: only a job that outgrows its `--mem` is killed.

Each of a small job's 128 threads writes the same 1 MiB to an old file of its own, while one storage node pauses for 3 s. If that
node leads the names, writes give ENOMEM, and the job is killed.
Right: the job completes. CONTROL=1 pauses nothing. WRITERS sets their number."""

import os
import signal
import subprocess as sp
import time

from rack import Rack, need, verdict

WRITERS = int(os.environ.get("WRITERS", "128"))
JOB = f"""
import os, threading
data, barrier = os.urandom(1 << 20), threading.Barrier({WRITERS} + 1)
def write(file):
    barrier.wait()
    os.write(file, data)
    os.fsync(file)
for number in range({WRITERS}):
    threading.Thread(target=write, args=[os.open(f"/rack/{{number}}", os.O_WRONLY)]).start()
print(flush=True)
input()
barrier.wait()
"""

with Rack(compute=1) as rack:
    for node in rack.role("storage"):
        for number in range(WRITERS):
            (rack.files / str(number)).write_text("old")
        job = rack.spawn("run", "--mem=100M", "--", "/usr/bin/python3", "-c", JOB, stdin=sp.PIPE)
        need(job.stdout.readline(), "the job did not start")
        pid = rack.kill(node, 0 if os.environ.get("CONTROL") else signal.SIGSTOP)
        print(file=job.stdin, flush=True)
        time.sleep(3)
        os.kill(pid, signal.SIGCONT)
        errors = job.communicate(timeout=60)[1]
        if errors or job.returncode:
            verdict(False, f"while {node} paused, the job ended with {job.returncode}: {errors[-220:]}")
        need(rack.whole(), "the rack did not recover")
    verdict(True, "every job completed")
