#!/usr/bin/env python3
"""F1, F24: SQLite is intact after its node's crash, and keeps every synced commit.

A job commits to a WAL database with `synchronous=normal`, and meanwhile another of its threads unlocks a lock file. One storage
node is slow for a tenth of a second, and the job's node dies. A job on another node, which was waiting for the database, takes it over.
Cause: whatever collects the index's stores saves them side by side with the log. If the log is slower, the next node inherits an
index that tells of frames which the log lacks. An unlock collects them, and so does `syncfs`: SYNCFS=1 calls that instead.
Right: the second job commits a row, and a third finds it. CONTROL=1 leaves the unlock out."""

import os
import signal
import subprocess as sp
import time

from rack import Rack, need, verdict

OPEN = """
import ctypes, fcntl, mmap, os, sqlite3, sys, threading, time
def connect(): return sqlite3.connect(sys.argv[1], isolation_level=None)
"""
PUBLISH = "ctypes.CDLL(None).syncfs(lock.fileno())" if os.environ.get("SYNCFS") else "fcntl.flock(lock, fcntl.LOCK_UN)"
WRITER = f"""
db, lock = connect(), open(sys.argv[1] + '.lock', 'w')
db.executescript('pragma journal_mode=wal; create table blobs(b); create table rows(a); insert into blobs values(randomblob(900000))')
fcntl.flock(lock, fcntl.LOCK_EX)
index = mmap.mmap(os.open(sys.argv[1] + '-shm', os.O_RDONLY), 48, prot=mmap.PROT_READ)
before = index[:]
print('ready', flush=True)
input()
threading.Thread(target=lambda: connect().executescript('pragma synchronous=normal; update blobs set b = randomblob(900000)')).start()
while index[:] == before: time.sleep(0.0002)
print('committing', flush=True)
{"" if os.environ.get("CONTROL") else PUBLISH}
input()
"""
JOINER = """
while True:
    db = connect()
    try:
        db.execute('select * from rows').fetchall()
        break
    except sqlite3.OperationalError as error:
        if error.sqlite_errorname != 'SQLITE_IOERR_SHMMAP': raise
        db.close()
db.executescript('pragma synchronous=full; insert into rows values(1)')
print('committed', flush=True)
db.close()
"""
CHECKER = """
print(connect().execute('select count(*), (select * from pragma_integrity_check) from rows').fetchone())
"""

with Rack() as rack:
    for turn in range(15):

        def job(node, code, path=f"/rack/db-{turn}"):
            return "run", "-w", node, "--mem=256M", "--", "/usr/bin/python3", "-c", OPEN + code, path

        compute, storage = rack.pid("compute-0"), rack.pid(f"storage-{turn % 3}")
        writer = rack.spawn(*job("compute-0", WRITER), stdin=sp.PIPE)
        need(writer.stdout.readline(), "the database was not made")
        joiner = rack.spawn(*job("compute-1", JOINER))
        time.sleep(1)
        os.kill(storage, signal.SIGSTOP)
        print(file=writer.stdin, flush=True)
        writer.stdout.readline()
        time.sleep(0.06)
        os.kill(compute, signal.SIGKILL)
        os.kill(storage, signal.SIGCONT)
        said = "".join(joiner.communicate(timeout=60)).strip()[-80:]
        found = "".join(rack.attempt(*job("compute-1", CHECKER))[1:]).strip()[-80:]
        held = (said, found) == ("committed", "(1, 'ok')")
        if not held:
            break
        rack.start("compute-0")
        need(rack.whole(), "the rack did not recover")
verdict(held, f"in turn {turn}, the second job said {said!r}, and the third {found!r}")
