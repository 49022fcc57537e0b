#!/usr/bin/env python3
"""docs/suspending.md and G4: a moved job keeps "its folders of `[mounts]`, even if those have been renamed".

The folder at /data is replaced once, by two renames, while a job is being moved. About one job in twelve then reads the
new edition, or finds /data empty. Right: each keeps the old one. CONTROL=1 replaces it just before the move."""

import os
import random
import shutil
import time

from rack import Rack, need, verdict, within

JOB = "echo ready; until [ -e /rack/go ]; do sleep 0.05; done; cat /data/edition"

with Rack() as rack:
    rack.down()
    settings, files = rack.dir / "rack.toml", rack.files
    settings.write_text(settings.read_text().replace("[mounts]", '[mounts]\n"/data" = "datasets"'))
    rack.up()
    for count in range(1, 151):
        shutil.rmtree(files / "datasets", ignore_errors=True)
        (files / "go").unlink(missing_ok=True)
        for folder, edition in (("datasets", "old"), ("next", "new")):
            (files / folder).mkdir()
            (files / folder / "edition").write_text(edition)
        job = rack.sk("submit", "--parsable", "--wrap", JOB).strip()
        need(within(30, lambda job=job: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
        move = None if os.environ.get("CONTROL") else rack.spawn("move", job)
        time.sleep(random.random() * 0.15)
        (files / "datasets").rename(files / f"previous{count}")
        (files / "next").rename(files / "datasets")
        (move or rack.spawn("move", job)).communicate()
        (files / "go").touch()
        rack.attempt("wait", job)
        if (seen := rack.sk("logs", job).splitlines()[-1]) != "old":
            break
    verdict(seen == "old", f"job {count} printed {seen!r}")
