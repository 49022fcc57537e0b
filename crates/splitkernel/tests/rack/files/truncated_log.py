"""Appends to a log, empties it or reads it, for 20 s. A reader fails if it gets zeros, which nobody wrote."""

import os, random, sys, time

role, end = sys.argv[1], time.monotonic() + 20
access = {"append through the cache": os.O_RDWR, "read": os.O_RDONLY}.get(role, os.O_WRONLY)
log = os.open("log", access | (os.O_APPEND if role.startswith("append") else 0))
while time.monotonic() < end:
    if role.startswith("append"):
        os.write(log, b"a" * random.randrange(1, 3000))
        if random.randrange(3) == 0:
            os.fsync(log)
        time.sleep(0.001)
    elif role == "empty":
        os.ftruncate(log, 0)
        time.sleep(random.randrange(30) / 1000)
    else:
        os.fstat(log)
        if zeros := os.pread(log, 1 << 20, 0).count(0):
            sys.exit(f"{zeros} zeros")
