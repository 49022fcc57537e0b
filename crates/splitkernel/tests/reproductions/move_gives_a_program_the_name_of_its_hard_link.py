#!/usr/bin/env python3
"""G4: a moved job gives the output that it would have given, and notices only what docs/suspending.md lists.

Two environments have hard links of one program, as conda's do. A job runs both, and each finds its data beside its
/proc/self/exe. After a move both have the first one's path, so one reads the other environment's data.
Cause: `Inodes::describe` (supervisor/src/tracer/describe/inodes.rs) keeps one path for each inode, the first that it meets.
Right: each prints its own data. CONTROL=1 makes copies instead of links."""

import os
import shutil

from rack import Rack, need, verdict, within

TOOL = "echo ready; until [ -e /rack/go ]; do sleep 0.1; done; cat $(dirname $(readlink /proc/$$/exe))/data"
SCRIPT = f"for name in a b; do /rack/$name/tool -c '{TOOL}' & done; wait"

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    package = shutil.copy("/bin/bash", rack.files)
    for name in "ab":
        (folder := rack.files / name).mkdir()
        (folder / "data").write_text(name + "\n")
        (shutil.copy if os.environ.get("CONTROL") else os.link)(
            package, folder / "tool"
        )
    job = rack.sk(
        "submit", "--parsable", "--mem=128M", "--", "sh", "-c", SCRIPT
    ).strip()
    need(
        within(30, lambda: rack.attempt("logs", job)[1].count("ready") == 2),
        "the job did not start",
    )
    rack.sk("move", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    found = sorted(rack.sk("logs", job).split()[2:])
    verdict(found == ["a", "b"], f"the programs of a and b read the data of {found}")
