#!/usr/bin/env python3
"""W1, N91: unchanged programs run as on Linux, and ignored signals are hidden from them.

A program stops work when its signal thread gets any signal from `sigwait`. A worker thread, which blocks none, runs 20 commands.
Linux aims each SIGCHLD at that worker, and drops it. If the signal thread gets one, the work is cut short.
Right: all 20 run. CONTROL=1 leaves SIGCHLD out of the awaited set."""

import os
import subprocess as sp

from rack import Rack, need, verdict

JOB = r"""
import signal, subprocess, sys, threading, time
awaited = signal.valid_signals() - ({signal.SIGCHLD} if sys.argv[1] else set())
stop, done = [], []
def await_signal():
    signal.pthread_sigmask(signal.SIG_BLOCK, awaited)
    stop.append(int(signal.sigwait(awaited)))
def work():
    while len(done) < 20 and not stop:
        done.append(subprocess.run(["sleep", "0.1"], check=True))
threading.Thread(target=await_signal, daemon=True).start()
time.sleep(0.5)
worker = threading.Thread(target=work)
worker.start()
worker.join()
print(len(done), "commands ran, signals:", stop)
"""

command = ["/usr/bin/python3", "-c", JOB, os.environ.get("CONTROL", "")]
native = sp.check_output(command, text=True).strip()
need(native.startswith("20 "), f"on Linux, {native}")
with Rack(compute=1) as rack:
    output = rack.sk("run", "-c", "2", "--", *command).strip()
    verdict(output == native, f"{output}; on Linux, {native}")
