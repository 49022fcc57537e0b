#!/usr/bin/env python3
"""docs/suspending.md and G4: a moved job keeps "its folders of `[mounts]`, even if those have been renamed".

A new edition has replaced the folder at /data, and the job has the old one. The folder above that is renamed again and
again while the job is moved. The job then silently reads the new edition. Right: it keeps the old one, or stays where
it is. CONTROL=1 renames only between the moves."""

import os
import threading
import time

from rack import Rack, need, verdict, within

JOB = """import os, time
print("ready", flush=True)
while open("/data/edition").read() == "old" and not os.path.exists("/rack/go"): time.sleep(0.02)
print(open("/data/edition").read())"""

with Rack() as rack:
    rack.down()
    settings = rack.dir / "rack.toml"
    settings.write_text(settings.read_text().replace("[mounts]", '[mounts]\n"/data" = "datasets"'))
    rack.up()
    for folder, edition in (("datasets", "old"), ("next", "new")):
        (rack.files / folder).mkdir()
        (rack.files / folder / "edition").write_text(edition)
    job = rack.sk("submit", "--parsable", "--", "/usr/bin/python3", "-c", JOB).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    (rack.files / "attic0").mkdir()
    (rack.files / "datasets").rename(rack.files / "attic0/previous")
    (rack.files / "next").rename(rack.files / "datasets")
    renames = 0
    for moves in range(1, 101):
        move = threading.Thread(target=rack.attempt, args=("move", job))
        move.start()
        if os.environ.get("CONTROL"):
            move.join()
        while True:
            (rack.files / f"attic{renames}").rename(rack.files / f"attic{renames + 1}")
            renames += 1
            time.sleep(0.002)
            if not move.is_alive():
                break
        if "new" in rack.sk("logs", job):
            break
    (rack.files / "go").touch()
    rack.sk("wait", job)
    seen = rack.sk("logs", job).split()[-1]
    verdict(seen == "old", f"after {moves} moves and {renames} renames the job read the {seen} edition")
