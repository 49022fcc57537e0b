#!/usr/bin/env python3
"""Promises: a job's pages outlive the loss of one failure domain, and once `status` shows all copies, another may fail (M8).

Twelve memory nodes in four domains, and six storage nodes, all share one CPU with busy programs. Six jobs page, and one syncs a file.
After 30 s without a fault one domain is killed, and 35 s later another. The busy programs then end, and the jobs check all their pages.
Right: no job dies of the first loss, and none of the second unless `status` showed that copies were missing just before it.
HOGS is the number of busy programs, and NICE lowers the nodes' weight. CONTROL=1 leaves the second loss out.
It needs two CPUs and autogroups."""

import os
import signal
import subprocess as sp
import time
from pathlib import Path

from rack import Rack, need, verdict, within

PAGING = """
import hashlib, os, select, time
blocks = [bytearray(os.urandom(1 << 20)) for _ in range(100)]
sums = [hashlib.md5(block).digest() for block in blocks]
print("ready", flush=True)
while True:
    for i, block in enumerate(blocks):
        assert hashlib.md5(block).digest() == sums[i], "a page is wrong"
        block[::4096] = os.urandom(256)
        sums[i] = hashlib.md5(block).digest()
        time.sleep(0.05)
        if select.select([0], [], [], 0)[0]:
            assert sums == [hashlib.md5(block).digest() for block in blocks], "a page is wrong"
            raise SystemExit
"""
SYNCING = "while dd if=/dev/urandom of=/rack/file bs=256K count=1 conv=fsync status=none; do sleep 0.2; done"
HOGS = int(os.environ.get("HOGS", "20"))

*others, starved = sorted(os.sched_getaffinity(0))[:4]
need(others and Path("/proc/sys/kernel/sched_autogroup_enabled").read_text() == "1\n", "one CPU, or no autogroups")
os.sched_setaffinity(0, others)


def watch(seconds):
    """Returns the last status, and prints what was seen until then."""
    end, samples = time.monotonic() + seconds, []
    while time.monotonic() < end:
        time.sleep(0.5)
        samples.append(rack.status())
    nodes = [node for sample in samples for node in sample["nodes"]]
    short = sum(any("lack a second copy" in problem for problem in sample["problems"]) for sample in samples)
    sick = {node["name"] for node in nodes if node["state"] == "sick"}
    leaders = {node["name"] for node in nodes if node["details"].get("names_leader")}
    print(f"pages lacked a copy in {short} of {len(samples)} samples; sick: {len(sick)}; storage leaders: {len(leaders)}; "
          f"dead jobs: {len(dead())}; now: {samples[-1]['problems'][:3]}", flush=True)
    return samples[-1]


def dead():
    return [job for job in jobs if job.poll()]


def kill_domain(number):
    for name in rack.role("memory")[number::4]:
        os.kill(pids[name], signal.SIGKILL)


with Rack(compute=3, memory=12, storage=6, node_memory="600M") as rack:
    rack.down()
    settings = rack.dir / "rack.toml"
    for index, name in enumerate(rack.role("memory")):
        heading = f"[nodes.{name}]\n"
        settings.write_text(settings.read_text().replace(heading, f'{heading}domain = "shelf-{index % 4}"\n'))
    rack.up()
    jobs = [rack.spawn("run", "--mem", "160M", "--cache", "24M", "--", "python3", "-c", PAGING, stdin=sp.PIPE) for _ in range(6)]
    need(all(job.stdout.readline() == "ready\n" for job in jobs) and rack.whole(), "the jobs did not start")
    jobs.append(rack.spawn("run", "--mem", "32M", "--", "sh", "-c", SYNCING))
    pids = {node["name"]: node["pid"] for node in rack.nodes("memory") + rack.nodes("storage")}
    for pid in pids.values():
        sp.run(["taskset", "-apc", str(starved), str(pid)], capture_output=True)
        # A low weight for the node's session stands in for many more busy programs.
        Path(f"/proc/{pid}/autogroup").write_text(os.environ.get("NICE", "0"))
    hog = ["taskset", "-c", str(starved), "sh", "-c", "while kill -0 $PPID; do :; done"]
    hogs = [sp.Popen(hog, start_new_session=True) for _ in range(HOGS)]
    rack.children += hogs
    watch(30)
    kill_domain(0)
    may_lose_pages = False
    if not os.environ.get("CONTROL"):
        may_lose_pages = not watch(35)["fully_replicated"] and not dead()
        kill_domain(1)
    watch(5)
    for hog in hogs:
        hog.kill()
    for job in jobs[:-1]:
        job.stdin.close()
    have_ended = within(120, lambda: all(job.poll() is not None for job in jobs[:-1]))
    reasons = [job.stderr.read().strip()[-200:] for job in dead()]
is_right = have_ended and all(may_lose_pages and "copies" in reason for reason in reasons)
verdict(is_right, f"{len(reasons)} jobs died, and {'all' if have_ended else 'not all'} have ended: {reasons[:1]}")
