#!/usr/bin/env python3
"""F34: a lost write gives an error, or fails its job and no other.

Ann's job keeps rows in a WAL database, and follows a text file in the same folder, which it has open only for reading.
Bob's job writes that file, and loses a write at Bob's quota. Ann has no quota, and none of her writes is lost.
Her job dies of SIGBUS. LOGIN=1 shows it on a login machine, where she need not even open Bob's file.
Cause: files/databases.rs, `take_unheard_loss` takes any readable open file in the index's folder for the database's log.
Right: her job commits all its rows. CONTROL=1 puts Bob's file in another folder."""

import os
import subprocess as sp

from rack import Rack, need, verdict

ANN = """
import os, select, sqlite3, sys
db = sqlite3.connect(sys.argv[1], isolation_level=None)
db.executescript('pragma journal_mode=wal; pragma synchronous=full; create table rows(a)')
followed = open(sys.argv[2])
print('ready', flush=True)
while not select.select([0], [], [], 0.1)[0]:
    db.execute('insert into rows values(1)')
db.execute('insert into rows values(1)')
print('done')
"""
BOB = """
import os, sys, time
file = os.open(sys.argv[1], os.O_RDWR)
os.write(file, b'a line\\n')
os.fsync(file)
print('ready', flush=True)
sys.stdin.read()
os.write(file, b'a line\\n' * 10000)
time.sleep(5)
os.fsync(file)
"""


def user(uid):
    return {"user": uid, "group": uid, "extra_groups": []}


with Rack(compute=1) as rack:
    for uid in range(2001, 2007):
        rack.sk("credentials", "--user", f"{uid}:{uid}")
    rack.files.chmod(0o777)
    (rack.files / "other").mkdir()
    name = "other/notes" if os.environ.get("CONTROL") else "notes"
    is_login = os.environ.get("LOGIN")
    top = rack.files if is_login else "/rack"

    def start(uid, code, *args):
        line = ["/usr/bin/python3", "-c", code, *args]
        if is_login:
            pipes = {"stdin": sp.PIPE, "stdout": sp.PIPE, "stderr": sp.PIPE}
            child = sp.Popen(line, text=True, cwd="/", **pipes, **user(uid))
        else:
            child = rack.spawn("run", "--mem=128M", "--", *line, stdin=sp.PIPE, **user(uid))
        need(child.stdout.readline(), "a program did not start")
        return child

    # Bob's write must come before his machine hears of the quota.
    for uid in range(2002, 2007):
        (rack.files / f"{name}-{uid}").write_text("x" * 5000)
        os.chown(rack.files / f"{name}-{uid}", uid, uid)
        notes = f"{top}/{name}-{uid}"
        ann = start(2001, ANN, f"{top}/db-{uid}", "/dev/null" if is_login else notes)
        bob = start(uid, BOB, notes)
        rack.sk("quota", "set", "--user", uid, "--bytes", 1000)
        bob.communicate("", timeout=60)
        out, errors = ann.communicate("", timeout=60)
        if ann.returncode:
            break
    verdict(
        ann.returncode == 0,
        f"Bob ended with {bob.returncode}, and Ann with {ann.returncode}: {(out + errors).strip()[-200:]!r}",
    )
