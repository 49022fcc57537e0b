#!/usr/bin/env python3
"""A job that outgrows --mem is killed, and no other is (K5).
Python grows to 60M in a job with --mem 100M, starts a thread, and is killed for outgrowing its reservation.
Cause: crates/compute/supervisor/src/tracer/adoption.rs, adopt calls Charges::update only after Paged::adopt
has entered the process's pages in the cache. Until then its up to 64M count twice, and judge_growth believes that.
Right: the light charge ends before the pager's begins. CONTROL=1 gives a small cache, so the process is paged early."""

import os
import subprocess

from rack import Rack, need, verdict

JOB = """
import threading, time
blocks = [b"x" * (1 << 20) for _ in range(50)]
time.sleep(0.2)
thread = threading.Thread(target=lambda: bytearray(5000))
thread.start()
thread.join()
print(open("/proc/self/status").read().split("VmHWM:")[1].split()[0])
"""
command = ["/usr/bin/python3", "-c", JOB]
peak = int(subprocess.check_output(command)) // 1024
need(peak < 70, f"it takes {peak}M natively")
options = ["--mem", "100M"] + (["--cache", "32M"] if os.environ.get("CONTROL") else [])
with Rack(compute=1) as rack:
    runs = [rack.attempt("run", *options, "--", *command) for _ in range(10)]
need(all(status == 0 or "outgrew" in errors for status, _, errors in runs), runs)
killed = sum(status != 0 for status, _, _ in runs)
verdict(killed == 0, f"{killed} of 10 jobs of {peak}M were killed with --mem 100M")
