#!/usr/bin/env python3
"""Promise: a quota hits "its user alone", and a suspended job holds next to no cache (docs/promise-list.md, B3 and G2).

A job has written some 54M to an open file in /tmp, beyond its quota, and is suspended. Another user's job on that node then
writes 100M to its own /tmp, and hangs. `cancel` does not help: the first job stays COMPLETING, since its exit waits for the same writes.
Inode::is_reprieved (file-client/src/inode/reprieve.rs) keeps the refused writes while their job is suspended. What no buffer has room for
stays under write-back in the kernel, and uses up the limit on dirty pages, which all jobs' /tmp share.
Right: the other job ends in seconds. CONTROL=1 sets no quota.
"""

import os
import time

from rack import Rack, need, verdict, within

USER = {"user": 2001, "group": 2001, "extra_groups": []}
JOB = r"""
import os, sys, time
table, block = os.urandom(100 << 20), os.urandom(1 << 20)
spill = open("/tmp/spill", "wb", 0)
for _ in range(int(sys.argv[1])):
    spill.write(block)
os.mknod(f"/rack/ready-{sys.argv[1]}")
time.sleep(300)
"""

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    if not os.environ.get("CONTROL"):
        rack.sk("quota", "set", "--user", 2001, "--bytes", "1M")
    suspensions = 0
    for size in (54, 52, 56, 50, 58):
        job = rack.sk("submit", "--parsable", "--mem=300M", "--", "/usr/bin/python3", "-c", JOB, size, **USER).strip()
        if within(20, (rack.files / f"ready-{size}").exists):
            suspensions += 1
            rack.attempt("suspend", job, timeout=30)
            other = rack.spawn("run", "--mem=100M", "--", "sh", "-c", "head -c 100M /dev/urandom > /tmp/mine")
            if not within(40, lambda other=other: other.poll() is not None):
                rack.sk("cancel", job)
                has_ended = within(30, lambda other=other: other.poll() is not None)
                state = rack.sk("sacct", "-nXP", "-j", job, "-o", "State").strip()
                rack.attempt("down", "--force")
                verdict(False, f"the other job hung for 40 s. After `cancel` the first is {state}, and the other has ended: {has_ended}")
        rack.attempt("cancel", job)
        time.sleep(4)
need(suspensions, "no job wrote its file")
verdict(True, "the other job always ended")
