#!/usr/bin/env python3
"""W3: a cut may cost time, never a right answer. R3: a cut link is routed round, or one
end goes out of service.

A job with --requeue has written files to /tmp. Its node is cut from two of three storage
nodes, and is not fenced. After the grace time its reads give EIO, though every copy is
intact and the third node reaches them. The job goes on, and is COMPLETED with a wrong count.
Cause: `search` in storage-client/src/session/read.rs gives `Unreadable` for copies that are
out of reach. No read is passed on by another node, as writes and questions are.
Right: the read takes another route or waits, or the job ends as NODE_FAIL and runs again.
CONTROL=1 leaves the cut out."""

import os

from rack import NetworkRack, need, verdict, within

SCRIPT = """
for i in $(seq 20); do head -c 500000 /dev/urandom > /tmp/part-$i; done
sync /tmp/part-*
for part in /tmp/part-*; do dd if=$part iflag=nocache count=0 status=none; done
echo ready
sleep 5
(for part in /tmp/part-*; do cat $part & done; wait) | wc -c
"""

with NetworkRack(compute=2, memory=3, storage=3) as rack:
    options = ["--parsable", "--requeue", "--mem=64M"]
    job = rack.sk("submit", *options, "--", "sh", "-c", SCRIPT).strip()
    started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    node = rack.sk("squeue", "-h", "-j", job, "-o", "%N").strip()
    storage = [it for it in rack.status()["nodes"] if "storage" in it["name"]]
    followers = [it["name"] for it in storage if not it["details"].get("names_leader")]
    if not os.environ.get("CONTROL"):
        rack.cut(node, followers)
    within(150, lambda: rack.attempt("logs", job)[1].strip() not in ("", "ready"))
    rack.mend()
    status = rack.attempt("wait", job)[0]
    said = rack.sk("logs", job).splitlines()
    verdict(
        status == 0 and said[-1] == "10000000",
        f"`wait` gave {status}, and of 10000000 bytes the job said {said[-2:]}",
    )
