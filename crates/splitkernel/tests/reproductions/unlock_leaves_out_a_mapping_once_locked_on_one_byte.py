#!/usr/bin/env python3
"""F14, F9: an unlock publishes the job's stores to mappings of any file.

A job reads a file's first byte under a shared `fcntl` lock, gives that lock up, and maps the file. It then stores numbers to
the mapping, each under the `flock` of a lock file. A job on another node takes that `flock`, opens the file and reads zero.
Cause: inode/locks.rs keeps `has_shared_one_byte` after an unlock of that byte, so files/databases.rs takes the file for a
database's index. `State::may_have_stores` is false for an index, so `publish_for` collects none of its stores.
Right: the reader finds each number. CONTROL=1 locks two bytes instead of one."""

import os
import subprocess as sp

from rack import Rack, need, verdict

WRITER = """
import fcntl, mmap, os, sys
data, lock, length = os.open('data', os.O_RDWR), open('lock', 'w'), int(sys.argv[1])
fcntl.lockf(data, fcntl.LOCK_SH, length)
os.pread(data, length, 0)
fcntl.lockf(data, fcntl.LOCK_UN, length)
mapping = mmap.mmap(data, 0)
for line in sys.stdin:
    fcntl.flock(lock, fcntl.LOCK_EX)
    mapping[0] = ord(line[0])
    fcntl.flock(lock, fcntl.LOCK_UN)
    print('unlocked', flush=True)
"""

with Rack() as rack:
    (rack.files / "data").write_bytes(b"0" * 4096)
    program = ["/usr/bin/python3", "-c", WRITER, 2 if os.environ.get("CONTROL") else 1]
    writer = rack.spawn(
        "run", "-w", "compute-0", "-D", "/rack", "--", *program, stdin=sp.PIPE
    )
    found = ""
    for number in "123":
        print(number, file=writer.stdin, flush=True)
        need(writer.stdout.readline() == "unlocked\n", "the writer failed")
        found += rack.sk(
            "run",
            "-w",
            "compute-1",
            "-D",
            "/rack",
            "--",
            "flock",
            "lock",
            "head",
            "-c1",
            "data",
        )
    verdict(
        found == "123",
        f"the writer stored 123, and the lock's next holders read {found}",
    )
