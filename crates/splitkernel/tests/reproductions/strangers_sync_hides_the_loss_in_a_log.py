#!/usr/bin/env python3
"""F1, F20, F24: fsynced data is kept, and a quota gives errors but never wrong bytes.

On a login machine, a program commits to a WAL database with `synchronous=normal`, and the log's writes are lost to a quota
that was just set. Meanwhile somebody runs `sync db-wal`, which fails. The quota is raised, and new programs commit rows
with `synchronous=full`. Once all have closed the database, those rows are gone, or it is corrupt.
Cause: inode/losses.rs, `take_unheard_for_index` takes a loss that any `fsync` has reported for one that its writer has undone.
So nobody is shut out, and later commits go behind a hole in the log.
Right: every row whose commit succeeded is there. CONTROL=1 leaves the `sync` out.
CHECKPOINT=1 has another connection's checkpoint sync the log instead."""

import os
import subprocess as sp
import time
from concurrent.futures import ThreadPoolExecutor

from rack import Rack, need, verdict

OPEN = "import os, sqlite3, sys; db = sqlite3.connect(sys.argv[1], isolation_level=None)"
MAKER = """
db.executescript('pragma journal_mode=wal; create table blobs(a); create table rows(a)')
"""
WRITER = """
db.execute('pragma synchronous=normal')
db.execute('insert into blobs values(zeroblob(100000))')
print('ready', flush=True)
sys.stdin.readline()
try:
    db.execute('update blobs set a = randomblob(100000)')
    print('committed', flush=True)
except sqlite3.Error as error:
    print(error, flush=True)
sys.stdin.read()
db.close()
"""
CHECKPOINTER = """
db.execute('select * from rows').fetchall()
print('ready', flush=True)
sys.stdin.read()
db.execute('pragma wal_checkpoint')
"""
INSERTER = """
db.execute('pragma synchronous=full')
db.execute('insert into rows values(1)')
"""
CHECKER = """
print(db.execute('select count(*) from rows').fetchone()[0], end=' rows, ')
print(db.execute('pragma integrity_check').fetchone()[0][:60], end='')
"""
USER = {"user": 2001, "group": 2001, "extra_groups": []}


def start(code, path):
    pipes = {"stdin": sp.PIPE, "stdout": sp.PIPE, "stderr": sp.STDOUT}
    line = ["/usr/bin/python3", "-c", OPEN + code, path]
    return sp.Popen(line, text=True, cwd="/", **pipes, **USER)


def run(code, path):
    child = start(code, path)
    return child.communicate("", timeout=60)[0].strip(), child.returncode


def try_on(rack):
    rack.files.chmod(0o777)
    for turn in range(4):
        path = rack.files / f"db-{turn}"
        need(run(MAKER, path)[1] == 0, "no database was made")
        writer = start(WRITER, path)
        rack.children.append(writer)
        need(writer.stdout.readline() == "ready\n", "the writer did not start")
        checkpointer = os.environ.get("CHECKPOINT") and start(CHECKPOINTER, path)
        need(not checkpointer or checkpointer.stdout.readline() == "ready\n", "the checkpointer did not start")
        time.sleep(0.7)
        rack.sk("quota", "set", "--user", 2001, "--bytes", "190K")
        print(file=writer.stdin, flush=True)
        time.sleep(0.5)
        if checkpointer:
            checkpointer.communicate("", timeout=60)
        elif not os.environ.get("CONTROL"):
            sp.run(["sync", f"{path}-wal"], stderr=sp.DEVNULL)
        writer.stdout.readline()
        rack.sk("quota", "set", "--user", 2001, "--bytes", "10G")
        time.sleep(2)
        committed = sum(run(INSERTER, path)[1] == 0 for _ in range(4))
        writer.communicate("", timeout=60)
        found = run(CHECKER, path)[0][-90:]
        held = found.endswith("ok") and int(found.split()[0]) >= committed
        if not held:
            break
        for file in rack.files.glob("db-*"):
            file.unlink()
        time.sleep(2)
    return held, f"{committed} later commits succeeded. Found: {found}"


# A turn waits for nine seconds. Turns on one rack cannot overlap, since any commit tells the mount of a new quota.
with Rack(compute=1) as first, Rack(compute=1) as second, ThreadPoolExecutor() as pool:
    verdict(*min(pool.map(try_on, [first, second])))
