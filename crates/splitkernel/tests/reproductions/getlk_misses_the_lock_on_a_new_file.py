#!/usr/bin/env python3
"""Promise: "On one node, files behave as on any Linux file system" (docs/promise-list.md, F7 and F13).

A job makes a file in /rack and locks it, as a program does with its pid file. Its child asks with F_GETLK, and is told that nobody has a lock.
The lock was granted under a delegation, and the file's creation has not been sent yet. Holder::route (storage-client/src/session/leases/holder.rs)
sends `TestLock` to the metadata service all the same, which knows neither the file nor its lease, and so recalls nothing.
Right: the child always sees the lock. CONTROL=1 syncs the file first.
"""

import os

from rack import Rack, verdict

ROUNDS = 30
JOB = r"""
import fcntl, os, struct, sys
os.mkdir("/rack/work")
missed = 0
for number in range(int(sys.argv[1])):
    path = f"/rack/work/{number}.pid"
    held = os.open(path, os.O_CREAT | os.O_RDWR)
    if sys.argv[2] == "1":
        os.fsync(held)
    fcntl.lockf(held, fcntl.LOCK_EX)
    if os.fork() == 0:
        found = fcntl.fcntl(os.open(path, os.O_RDWR), fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))
        os._exit(7 if struct.unpack("hhqqi4x", found)[0] == fcntl.F_UNLCK else 0)
    status = os.waitstatus_to_exitcode(os.wait()[1])
    assert status in (0, 7)
    missed += status == 7
    os.close(held)
print(missed)
"""

with Rack(compute=1) as rack:
    missed = int(
        rack.sk(
            "run", "--", "python3", "-c", JOB, ROUNDS, os.environ.get("CONTROL", "0")
        )
    )
verdict(missed == 0, f"F_GETLK called {missed} of {ROUNDS} locked files unlocked")
