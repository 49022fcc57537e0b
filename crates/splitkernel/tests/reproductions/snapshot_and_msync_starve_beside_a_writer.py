#!/usr/bin/env python3
"""N33, F11, W1: a snapshot stops no job and takes about a second, and nodes may write different bytes.

One job keeps a count of its progress in a file's first word, by pwrite. A job on another node fills
the rest, a mapped array of small numbers, and calls msync now and then. Then a snapshot is asked for.
Neither it nor the msync returns until the first job stops writing. No node fails.
Cause: scattered stores are committed as whole pages, on condition that those are unchanged, and
`commit_patch` (file-client/src/commit/patch.rs) tries again without end. While a snapshot is awaited
each write is committed at once, so the patch always loses, and the snapshot waits for that patch.
Right: both return within seconds. CONTROL=1 leaves the snapshot out.
QUOTA=1 has no snapshot but a quota of 100M, near which each write is also committed at once."""

import os
import time

from rack import Rack, need, shell, verdict, within

WRITER = """
import os
fd, count = os.open("/rack/work/array", os.O_WRONLY), 0
while count % 100 or not os.path.exists("/rack/stop"):
    count += 1
    os.pwrite(fd, count.to_bytes(8, "little"), 0)
"""
MAPPER = """
import mmap, os, time
mapping, value, longest = mmap.mmap(os.open("/rack/work/array", os.O_RDWR), 0), 0, 0
words = memoryview(mapping).cast("Q")
while not os.path.exists("/rack/stop"):
    began, value = time.monotonic(), value + 1
    for at in range(1, len(words)):
        words[at] = value
    time.sleep(0.2)
    mapping.flush()
    longest = max(longest, time.monotonic() - began)
    if value >= 10 and words[0]:
        open("/rack/work/ready", "w").close()
print(longest)
"""
PATIENCE = 60

with Rack() as rack:
    rack.sk("credentials", "--user", "1001:1001")
    shell(
        f"cd {rack.files} && mkdir work && head -c 4M /dev/zero > work/array && chown -R 1001 work"
    )
    user = dict(user=1001, group=1001, extra_groups=[])
    writer, mapper = (
        rack.spawn(
            "run",
            "-w",
            node,
            "--mem=100M",
            "--",
            "/usr/bin/python3",
            "-c",
            program,
            **user,
        )
        for node, program in zip(rack.role("compute"), [WRITER, MAPPER], strict=True)
    )
    need(within(60, (rack.files / "work/ready").exists), "the jobs did not start")
    waited = 0
    if os.environ.get("QUOTA"):
        rack.sk("quota", "set", "--user", 1001, "--bytes", "100M")
    if os.environ.get("CONTROL") or os.environ.get("QUOTA"):
        time.sleep(PATIENCE / 2)
    else:
        for name in range(5):
            began, snapshot = time.monotonic(), rack.spawn("snapshot", "create", name)
            is_taken = within(PATIENCE, lambda it=snapshot: it.poll() is not None)
            waited = max(waited, time.monotonic() - began)
            if not is_taken:
                break
    (rack.files / "stop").touch()
    out, errors = mapper.communicate(timeout=60)
    need(mapper.returncode == 0, errors)
    figure = f"the longest round of stores took {float(out):.1f} s, and the longest snapshot {waited:.1f} s"
    verdict(max(float(out), waited) < 15, figure)
