#!/usr/bin/env python3
"""Promise: unchanged programs run as on one machine (docs/promise-list.md, W1 and F6). docs/files.md allows ESTALE only for moving folders.

Jobs on three nodes open one lock file with O_CREAT, and remove it when they are done. Its folder has a default ACL, as a team's often does.
With no fault, some of the opens give ESTALE. When another node has made the file first, file-client/src/files/opening.rs, open_existing,
leaves the retry to the kernel if the file has an ACL, has a writer on this node, or is another user's in a sticky folder. But the kernel
tries only once more.
Right: every open succeeds. CONTROL=1 leaves the ACL out.
"""

import os
import struct

from rack import Rack, need, verdict

JOB = r"""
import contextlib, errno, os, time
opens, stale, end = 0, 0, time.time() + 15
while time.time() < end:
    opens += 1
    try:
        os.close(os.open("/rack/team/lock", os.O_CREAT | os.O_RDWR))
    except OSError as error:
        assert error.errno == errno.ESTALE, error
        stale += 1
    with contextlib.suppress(FileNotFoundError):
        os.unlink("/rack/team/lock")
print(opens, stale)
"""
NOBODY = 2**32 - 1
ENTRIES = [
    (1, 7, NOBODY),
    (2, 7, 1234),
    (4, 5, NOBODY),
    (16, 7, NOBODY),
    (32, 5, NOBODY),
]

with Rack(compute=3) as rack:
    (rack.files / "team").mkdir()
    if os.environ.get("CONTROL") != "1":
        acl = struct.pack("<I", 2) + b"".join(
            struct.pack("<HHI", *entry) for entry in ENTRIES
        )
        os.setxattr(rack.files / "team", "system.posix_acl_default", acl)
    jobs = [
        rack.spawn("run", "-w", node, "--", "python3", "-c", JOB)
        for node in rack.role("compute")
    ]
    outputs = [job.communicate(timeout=90) for job in jobs]
    need(all(job.returncode == 0 for job in jobs), f"a job failed: {outputs}")
opens, stale = (
    sum(int(out.split()[column]) for out, _ in outputs) for column in (0, 1)
)
verdict(stale == 0, f"{stale} of {opens} opens with O_CREAT gave ESTALE")
