#!/usr/bin/env python3
"""docs/promise-list.md, G4: a moved job gives the output that it would have given.

rack.toml shows the folder `datasets` at /data. It is replaced by two renames, which a running job does not notice.
After a move the job reads the rest of its input from the new folder, and succeeds. CONTROL=1 leaves the move out."""

import os

from rack import Rack, need, verdict, within

JOB = "cat /data/first; while [ ! -e /rack/go ]; do sleep 0.1; done; cat /data/second"

with Rack() as rack:
    rack.down()
    settings = rack.dir / "rack.toml"
    settings.write_text(settings.read_text().replace("[mounts]", '[mounts]\n"/data" = "datasets"'))
    rack.up()
    for folder, edition in (("datasets", "old"), ("next", "new")):
        (rack.files / folder).mkdir()
        for name in ("first", "second"):
            (rack.files / folder / name).write_text(f"{edition}\n")
    job = rack.sk("submit", "--parsable", "--wrap", JOB).strip()
    need(within(30, lambda: "old" in rack.attempt("logs", job)[1]), "the job did not start")
    (rack.files / "datasets").rename(rack.files / "previous")
    (rack.files / "next").rename(rack.files / "datasets")
    if not os.environ.get("CONTROL"):
        rack.attempt("move", job)
    (rack.files / "go").touch()
    rack.sk("wait", job)
    seen = rack.sk("logs", job).split()
    verdict(seen == ["old", "old"], f"the job succeeded, and read the editions {seen}")
