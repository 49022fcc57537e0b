#!/usr/bin/env python3
"""W1 (docs/promise-list.md): a program behaves as on Linux, where a write by an ordinary user clears a file's set-id bits. One user's job has another's file open
for writing. The owner, on another node, makes it 6755. Five seconds later the first writes to it, cuts it or extends it, and it is still 6755: a set-user-id
file of the owner's with a stranger's contents, which a backup keeps. Cause: the writer's kernel decides from the mode that it has cached, however old
(file-client/src/kernel/mod.rs, `negotiate`), and a commit never clears the bits. Right: the storage nodes clear them when an ordinary user's change arrives."""
import os
import subprocess as sp
import time

from rack import Rack, need, verdict

CONTROL = bool(os.environ.get("CONTROL"))
def as_user(uid):
    return dict(user=uid, group=uid, extra_groups=[])
CHANGE = """
import os
write, cut, extend = (os.open(f"/rack/{name}", os.O_WRONLY) for name in ("write", "cut", "extend"))
input("open\\n")
os.write(write, b"a stranger's code"), os.ftruncate(cut, 1), os.posix_fallocate(extend, 0, 9999)
for file in write, cut, extend:
    os.fsync(file), os.close(file)
"""
with Rack(compute=2) as rack:
    rack.sk("credentials", "--user", "2001:2001", "--user", "2002:2002")
    # In the control, the owner works on the writer's own node.
    def owner(line):
        return rack.sk("run", "--mem=64M", "-D", "/rack", "-w", "compute-1" if CONTROL else "compute-0", "--", "sh", "-c", line, **as_user(2001))
    owner("echo program | tee write cut extend && chmod 777 write cut extend")
    writer = rack.spawn("run", "--mem=64M", "-w", "compute-1", "--", "/usr/bin/python3", "-c", CHANGE, stdin=sp.PIPE, **as_user(2002))
    need(writer.stdout.readline() == "open\n", "the writer did not start")
    owner("chmod 6755 write cut extend")
    time.sleep(5)
    errors = writer.communicate("\n", timeout=30)[1]
    need(writer.returncode == 0, f"the writer failed: {errors[-200:]}")
    modes = dict(line.split() for line in owner("stat -c '%n %a' write cut extend").splitlines())
verdict(set(modes.values()) == {"755"}, f"modes after another user's change, where Linux gives 755: {modes}")
