#!/usr/bin/env python3
"""G4, N29: a moved job gives the output that it would have given.

`rack.toml` shows /rack/data at /data too. A script works in /data, and its child in /rack/data.
After a move the child is in /data: `pwd` has changed, and it no longer finds ../settings.
With --container-image, a child in /rack/image/work so lands in the read-only /work, and gets EROFS.
Cause: `Inodes::describe` (supervisor/src/tracer/describe/inodes.rs) tells only regular files apart by their names,
so a folder is saved once, under the first path at which it was met. Suspensions and resumes do the same.
Right: each process keeps its path. CONTROL=1 leaves the move out."""

import os

from rack import Rack, need, verdict, within

SCRIPT = """cd /data
(cd /rack/data; echo ready; until [ -e /rack/go ]; do sleep 0.1; done; /bin/pwd; cat ../settings)
echo end"""

with Rack(compute=2) as rack:
    rack.down()
    config = rack.dir / "rack.toml"
    config.write_text(config.read_text().replace("[mounts]", '[mounts]\n"/data" = "data"'))
    rack.sk("up")
    (rack.files / "settings").write_text("found\n")
    job = rack.sk("submit", "--parsable", "--mem=96M", "--", "sh", "-c", SCRIPT).strip()
    started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("move", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = rack.sk("logs", job).splitlines()
    verdict(lines == ["ready", "/rack/data", "found", "end"], lines)
