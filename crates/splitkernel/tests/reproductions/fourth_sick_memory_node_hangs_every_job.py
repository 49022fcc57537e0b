#!/usr/bin/env python3
"""Promise: once `status` shows all copies, another node may fail (M8). A cut link is routed round, or one end goes out of
service, and no job hangs (R3).

Ten memory nodes. Links between two of them break, one at a time, and each only after the last has been repaired and `status`
shows all copies. Three cost a moment each. At the fourth, nobody goes out of service, and a paging job stands still.
`assign` (manager/manager/src/detector/blame.rs) blames nobody beyond BLAMED_MAX, and counts against that limit the nodes that
left service long ago and hold no pages.
Right: the job goes on after every cut. CONTROL=1 makes the same cuts, but switches each sick node off before the next.
"""

import os
import threading
import time

from rack import NetworkRack, need, verdict, within

JOB = """
import os, time
blocks = [bytearray(os.urandom(1 << 20)) for _ in range(500)]
while True:
    for block in blocks:
        block[::4096] = os.urandom(256)
        print(flush=True)
        time.sleep(0.005)
"""

ticks = []


def follow(job):
    for _ in job.stdout:
        ticks.append(time.monotonic())


with NetworkRack(compute=1, memory=10, node_memory="400M") as rack:
    job = rack.spawn("run", "--mem", "600M", "--cache", "32M", "--", "python3", "-c", JOB)
    threading.Thread(target=follow, args=(job,), daemon=True).start()
    need(within(60, lambda: ticks), "the job did not start")
    names, stalls = rack.role("memory"), []
    for cut in range(4):
        need(within(60, lambda: rack.status()["fully_replicated"]), "the repair did not end")
        del ticks[:-1]
        rack.cut(names[cut], [names[9 - cut]])
        time.sleep(10 if cut < 3 else 60)
        times = [*ticks, time.monotonic()]
        stalls.append(round(max(later - earlier for earlier, later in zip(times, times[1:], strict=False)), 1))
        status = rack.status()
        for node in status["nodes"]:
            if os.environ.get("CONTROL") and node["state"] == "sick":
                rack.kill(node["name"])
                time.sleep(2)
    end = "runs" if job.poll() is None else f"has ended: {job.stderr.read().strip()[-200:]}"
verdict(max(stalls) < 10, f"the longest stall after each cut: {stalls} s; the job {end}; {status['problems']}")
