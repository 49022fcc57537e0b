#!/usr/bin/env python3
"""W1: unchanged programs run as on one ordinary machine. No node fails here.

A login machine and two jobs keep opening one name as `fopen(name, "w+")` does, writing to it and removing it. The login
machine hangs in `open` with the folder locked, and a job hangs in `close`.
The trigger: the login machine loses the race to make the name, and a job empties the file before that `open` is answered.
Right: every call returns. CONTROL=1 gives each machine a file of its own."""

import os
import select
import subprocess as sp

from rack import Rack, need, verdict

WORKER = """
import contextlib, os, sys, threading, time
name, end, began = sys.argv[1], time.time() + 10, {}
def work(thread):
    while time.time() < end:
        began[thread] = time.time()
        with contextlib.suppress(OSError):
            with open(name, "w+") as file:
                print("x" * 99, file=file, flush=True)
                os.unlink(name)
    del began[thread]
threads = [threading.Thread(target=work, args=[number]) for number in range(5)]
[thread.start() for thread in threads]
while began and time.time() - min([time.time(), *began.values()]) < 20:
    time.sleep(0.2)
print("stuck" if began else "done", flush=True)
"""

with Rack(compute=2) as rack:
    names = "abc" if os.environ.get("CONTROL") else "aaa"
    commands = [["python3", "-c", WORKER, name] for name in names]
    workers = [sp.Popen(commands.pop(), cwd=rack.files, stdout=sp.PIPE, text=True)]
    rack.children.extend(workers)
    for node in rack.role("compute"):
        workers.append(rack.spawn("run", "--mem=200M", "-w", node, "-D", "/rack", "--", *commands.pop()))
    outputs, words = [worker.stdout for worker in workers], []
    while outputs and "stuck" not in words:
        outputs.remove(output := select.select(outputs, [], [])[0][0])
        words.append(output.readline().strip())
    need(all(words), "a worker failed")
    verdict("stuck" not in words, "a call has hung for 20 s" if "stuck" in words else "no call hung")
