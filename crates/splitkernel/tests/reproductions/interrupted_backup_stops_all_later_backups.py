#!/usr/bin/env python3
"""docs/snapshots.md, Backups, and docs/promise-list.md, B4. The recipe is read from the manual.

One run of the recipe is ended by SIGTERM, as at a shutdown. Every later run fails with "there is a snapshot backup
already", and that snapshot keeps deleted data and stops compaction until somebody deletes it by hand.
Cause: Debian's `sh` runs no EXIT trap after a signal, and the recipe does not first delete a snapshot that was left.
Right: the next run makes a backup. CONTROL=1 lets the first run end."""

import os
import re
import signal
import subprocess as sp

from rack import HERE, SK, Rack, need, verdict, within

recipe = re.search(r"```sh\n(#!/bin/sh.*?)```", (HERE.parents[3] / "docs/snapshots.md").read_text(), re.DOTALL)[1]

with Rack(compute=1) as rack:
    (backup := rack.dir / "backup").mkdir()
    recipe = recipe.replace("/backup/rack", f"{backup}/rack").replace("/mnt/rack", str(rack.files))
    line = ["sh", "-c", recipe.replace("splitkernel ", f"{SK} ").replace("rsync ", "rsync --bwlimit=1M ")]
    (rack.files / "data").write_bytes(os.urandom(3 << 20))
    first = sp.Popen(line, env=rack.env, start_new_session=True, stderr=sp.DEVNULL)
    need(within(30, (backup / "rack.new").exists), "the backup did not begin")
    if not os.environ.get("CONTROL"):
        os.killpg(first.pid, signal.SIGTERM)
    first.wait()
    later = [sp.run(line, env=rack.env, capture_output=True, text=True) for _ in range(2)]
    codes = [run.returncode for run in later]
    verdict(codes == [0, 0], f"the next two runs gave {codes}: {later[-1].stderr.strip()}")
