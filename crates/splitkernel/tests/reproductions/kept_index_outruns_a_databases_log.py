#!/usr/bin/env python3
"""Promise: fsynced data is kept (F1, F24), and a quota gives errors but never wrong bytes (F20).

One job has a WAL database open and is idle. Another updates it with `synchronous=normal`, meets a quota that was just set, and is
killed because a write to the log is lost. The quota is raised. Later jobs commit rows with `synchronous=full`, and read them back.
Once the idle job has closed the database, those rows are gone, or the database is corrupt.
Cause: the index's stores were kept although the log's writes that they tell of were lost. So later commits went
behind a hole in the log.
Right: every row whose commit succeeded is there. CONTROL=1 has the writer use `synchronous=full`, so it gets an error instead.
"""

import os
import subprocess
import time

from rack import Rack, need, verdict

OPEN = "import sqlite3, sys, time; db = sqlite3.connect(sys.argv[1], isolation_level=None)"
IDLER = """
db.executescript('pragma journal_mode=wal; create table counter(n); create table rows(a); insert into counter values(0)')
db.close()
db = sqlite3.connect(sys.argv[1])
print(db.execute('select * from counter').fetchall(), flush=True)
sys.stdin.read()
db.close()
"""
WRITER = f"""
db.execute('pragma synchronous={"full" if os.environ.get("CONTROL") else "normal"}')
print('ready', flush=True)
while True:
    db.execute('update counter set n = n + 1')
    time.sleep(0.1)
"""
INSERTER = """
db.execute('pragma synchronous=full')
db.execute('insert into rows values(1)')
"""
CHECKER = """
print(db.execute('select count(*) from rows').fetchone()[0], end=' rows, ')
print(db.execute('pragma integrity_check').fetchone()[0], end='')
"""
USER = {"user": 2001, "group": 2001, "extra_groups": []}

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    rack.files.chmod(0o777)
    for turn in range(4):

        def job(code, path=f"/rack/db-{turn}"):
            return "run", "--mem=128M", "--", "/usr/bin/python3", "-c", OPEN + code, path

        idler = rack.spawn(*job(IDLER), stdin=subprocess.PIPE, **USER)
        need(idler.stdout.readline(), "the database was not made")
        writer = rack.spawn(*job(WRITER), **USER)
        need(writer.stdout.readline(), "the writer did not start")
        time.sleep(1)
        rack.sk("quota", "set", "--user", 2001, "--bytes", 1000)
        writer.communicate(timeout=60)
        rack.sk("quota", "set", "--user", 2001, "--bytes", "10G")
        time.sleep(2)
        committed = sum(rack.attempt(*job(INSERTER), **USER)[0] == 0 for _ in range(4))
        idler.communicate("", timeout=60)
        _, found, errors = rack.attempt(*job(CHECKER), **USER)
        held = found.endswith("ok") and int(found.split()[0]) >= committed
        if not held:
            break
verdict(held, f"the writer ended with {writer.returncode}, and {committed} later commits succeeded. Found: {found} {errors[-60:]}")
