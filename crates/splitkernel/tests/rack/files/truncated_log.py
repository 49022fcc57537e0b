"""Appends to a log, empties it or reads it, for 20 s. A reader fails if it gets zeros, which nobody wrote."""

import os, random, sys, time

role, end = sys.argv[1], time.monotonic() + 20
log = os.open("log", {"append": os.O_WRONLY | os.O_APPEND, "empty": os.O_WRONLY, "read": os.O_RDONLY}[role])
while time.monotonic() < end:
    if role == "append":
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
