#!/usr/bin/env python3
"""Promise: a snapshot "stops no job", and takes about a second, or until a failed node is fenced (docs/snapshots.md).

The operator restarts a storage node just after an `sacct`. Although the rack is whole again, a snapshot then takes the grace time.
Until then every `write` of every job waits for its commit, so a job that makes 20,000 small writes nearly stands still.
The node's session for the archive (storage/archive/src/server.rs, `session`) outlives it, and `sessions_are_ready`
(storage/storage/src/leader/snapshots.rs) waits for every session, also for those that buffer no writes.
Right: each snapshot takes a few seconds at most. CONTROL=1 lets the session end before the restart.
"""

import os
import signal
import time

from rack import Rack, need, verdict

WRITER = "dd if=/dev/urandom of=/rack/records bs=100 count=20000"

with Rack(compute=1) as rack:
    job = rack.sk("submit", "--parsable", "--wrap", "echo hello").strip()
    rack.sk("wait", job)
    rounds = []
    for number, name in enumerate(rack.role("storage") * 2):
        for _ in range(3):
            rack.sk("logs", job)
            rack.sk("sacct")
        if os.environ.get("CONTROL"):
            time.sleep(3)
        rack.kill(name, signal.SIGTERM)
        time.sleep(2)
        rack.start(name)
        need(rack.whole(), "the node did not come back")
        began = time.monotonic()
        snapshot = rack.spawn("snapshot", "create", number)
        time.sleep(2)
        rack.sk("run", "--", "sh", "-c", WRITER)
        writing = time.monotonic() - began - 2
        need(snapshot.wait(90) == 0, "the snapshot was refused")
        rounds.append((time.monotonic() - began, writing))
        if max(rounds)[0] > 15:
            break
verdict(max(rounds)[0] <= 15, "the slowest snapshot was over after {:.0f} s, and the job beside it took {:.1f} s".format(*max(rounds)))
