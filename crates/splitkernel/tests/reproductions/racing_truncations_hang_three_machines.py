#!/usr/bin/env python3
"""W1: unchanged programs run as on one ordinary machine. No node fails here.

A login machine and two jobs keep opening one new file, making one call on it and closing it. Nobody maps it. If a guard
of the file's size waits for a mapping, two or three of them hang in a truncation. That takes about ROUNDS=30 to show.
Right: every call returns. CONTROL=1 gives each machine a file of its own."""

import os
import subprocess as sp
import time

from rack import Rack, verdict, within

WORKER = """
import random, sys, threading, time
from os import *
name, start = sys.argv[1], float(sys.argv[2])
def work():
    time.sleep(max(0, start - time.time()))
    while time.time() < start + 3:
        access = random.choice([O_RDWR, O_WRONLY, O_RDWR | O_APPEND, O_WRONLY | O_APPEND | O_SYNC])
        file, size = open(name, access | O_CREAT), random.randrange(1, 99999)
        random.choice([
            lambda: write(file, b"x" * 9000),
            lambda: ftruncate(file, size),
            lambda: truncate(name, 10),
            lambda: posix_fallocate(file, 0, size),
            lambda: fsync(file),
            lambda: fdopen(open(name, O_RDONLY), "rb").read(),
        ])()
        close(file)
for _ in range(3):
    threading.Thread(target=work).start()
"""


def failure_in_round(rack, number):
    names, start = "abc" if os.environ.get("CONTROL") else "aaa", str(time.time() + 0.8)
    commands = [["python3", "-c", WORKER, f"{name}{number}", start] for name in names]
    workers = [sp.Popen(commands.pop(), cwd=rack.files, stderr=sp.PIPE, text=True)]
    rack.children.extend(workers)
    for node in rack.role("compute"):
        workers.append(rack.spawn("run", "--mem=200M", "-w", node, "-D", "/rack", "--", *commands.pop()))
    if not within(24, lambda: all(worker.poll() is not None for worker in workers)):
        return "a call has hung for 20 s"
    return "".join(worker.stderr.read()[-80:] for worker in workers)


with Rack(compute=2) as rack:
    for number in range(int(os.environ.get("ROUNDS", "4"))):
        if failure := failure_in_round(rack, number):
            verdict(False, f"in round {number}: {failure}")
    verdict(True, "every call returned")
