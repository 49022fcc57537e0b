#!/usr/bin/env python3
"""Q14, G4: a job keeps the same image when it moves or resumes, and that is read-only.

While a job works in its image's /app, its user deploys a new version by `mv image/app image/app.old` and a new `app`.
The job goes on seeing the old one, until it is moved. Then /app is the new version, while its working folder is
still the old one, and has become writable. If `app` is only removed or renamed, no other node can rebuild the job.
Cause: only the image's top folder is saved by its inode, and `mirror` (compute/src/init/container.rs) binds its entries
anew by name. `Names::open_as` (supervisor/src/tracer/rebuild/names.rs) then reaches the old folder through /rack.
Right: the output is the same as without the move, or the move is refused. CONTROL=1 leaves the move out."""

import os

from rack import Rack, need, shell, verdict, within

SCRIPT = """cd /app; echo ready; until [ -e /rack/go ]; do sleep 0.1; done
cat version /app/version
if (: > new) 2>/dev/null; then echo writable; else echo read-only; fi"""
PROGRAMS = "/bin/sh /bin/cat /bin/sleep"

with Rack(compute=2) as rack:
    (app := rack.files / "image/app").mkdir(parents=True)
    libraries = f"$(ldd {PROGRAMS} | grep -o '/[^ ]*lib[^ ]*' | sort -u)"
    shell(f"cp --parents -L {PROGRAMS} {libraries} {app.parent}")
    (app / "version").write_text("old\n")
    options = ["--parsable", "--mem=96M", "--container-image=/rack/image"]
    job = rack.sk("submit", *options, "--", "/bin/sh", "-c", SCRIPT).strip()
    started = within(30, lambda: "ready" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    app.rename(app.with_name("app.old"))
    app.mkdir()
    (app / "version").write_text("new\n")
    if not os.environ.get("CONTROL"):
        rack.attempt("move", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    lines = rack.sk("logs", job).splitlines()
    verdict(lines == ["ready", "old", "old", "read-only"], lines)
