#!/usr/bin/env python3
"""docs/snapshots.md: over a quota, deleting always works, and removing logs frees their room.

A user with a limit of 20 files runs 25 short jobs, and removes their logs at once.
The quota still counts them after their records are stored,
and the user gets EDQUOT for any new file. A second `logs --remove` frees nothing.
Cause: `remove_one` in archive/src/logs.rs renames such a log to a marker, which stays the
user's until the log would have expired, and which `list` leaves out.
Right: the user can make a file. CONTROL=1 removes the logs only once the records are stored."""

import json
import os
import time

from rack import Rack, verdict

UID = 61001
USER = {"user": UID, "group": UID, "extra_groups": []}

with Rack(compute=1) as rack:
    rack.sk("credentials", "--user", f"{UID}:{UID}")
    rack.sk("run", "--mem=32M", "--", "sleep", 2, **USER)
    rack.sk("quota", "set", "--user", UID, "--files", 20)
    options = ["--parsable", "--mem=32M", "--array=1-25"]
    array = rack.sk("submit", *options, "--", "echo", "done", **USER).strip()
    rack.sk("wait", array)
    if not os.environ.get("CONTROL"):
        rack.sk("logs", "--remove", "--user", UID, **USER)
    time.sleep(40)
    rack.sk("logs", "--remove", "--user", UID, **USER)
    time.sleep(5)
    users = json.loads(rack.sk("quota", "--json"))
    files = sum(it["files"] for it in users if it["uid"] == UID)
    touch = ["run", "--mem=32M", "--", "touch", "/rack/new"]
    status, _, errors = rack.attempt(*touch, **USER)
    figure = f"the quota counts {files} files, and `touch` gave {status}: {errors[:60]}"
    verdict(status == 0, figure)
