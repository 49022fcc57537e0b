#!/usr/bin/env python3
"""Promise: a quota gives an error, calls end, and one user harms no other (F20, M10). Deleting files frees their room.

A job has many files in /tmp. Its user goes over the quota elsewhere. One of the job's threads syncs a file in /tmp, and waits for
room, while another removes a file there, and a third looks a name up. The user deletes files to make room. All calls then hang for ever, and no file that
anybody deletes anywhere on the rack is freed any more.
Right: the job ends, and another user's deleted file is freed. CONTROL=1 has the job make a file instead of removing one.
"""

import os
import subprocess
import time

from rack import Rack, need, verdict, within

JOB = f"""
import os, sys, threading, time
for name in range(5000):
    open(f'/tmp/{{name}}', 'w').close()
file = os.open('/tmp/0', os.O_WRONLY)
print('ready', flush=True)
sys.stdin.readline()
os.write(file, os.urandom(1 << 20))
threading.Thread(target=os.fsync, args=[file]).start()
time.sleep(0.5)
threading.Timer(0.15, os.path.exists, ['/var/tmp/absent']).start()
print('removing', flush=True)
os.{"mkdir('/tmp/new')" if os.environ.get("CONTROL") else "unlink('/tmp/1')"}
"""
USER = {"user": 2001, "group": 2001, "extra_groups": []}
FILL = "cd /rack; for i in $(seq 20); do dd if=/dev/urandom of=fill-$i bs=1M count=10 conv=fsync || exit 0; done"


def free_bytes(rack):
    space = os.statvfs(rack.files)
    return space.f_bfree * space.f_frsize


with Rack(extra=["--node-disk","600M"]) as rack:
    rack.sk("credentials", "--user", "2001:2001")
    rack.files.chmod(0o777)
    rack.sk("quota", "set", "--user", 2001, "--bytes", "140M")
    (rack.files / "others").write_bytes(os.urandom(30 << 20))
    run = ["run", "--mem=128M", "-w"]
    job = rack.spawn(*run, "compute-0", "--", "/usr/bin/python3", "-c", JOB, stdin=subprocess.PIPE, **USER)
    need(job.stdout.readline(), "the job did not start")
    rack.sk(*run, "compute-1", "--", "sh", "-c", FILL, **USER)
    time.sleep(2)
    print(file=job.stdin, flush=True)
    need(job.stdout.readline(), "the job did not go on")
    time.sleep(0.3)
    (rack.files / "fill-1").unlink()
    has_ended = within(20, lambda: job.poll() is not None)
    before = free_bytes(rack)
    (rack.files / "others").unlink()
    is_freed = within(10, lambda: free_bytes(rack) > before + (25 << 20))
verdict(has_ended and is_freed, f"the job has ended: {has_ended}; another user's deleted file was freed: {is_freed}")
