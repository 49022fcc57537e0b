#!/usr/bin/env python3
"""docs/operating.md: `[mounts]` shows a folder of the rack at another path. docs/promise-list.md, W5.

The folder is written as jobs see it: `"/data" = "/rack/datasets"`. That is accepted, and jobs find /data empty and succeed.
Cause: compute/src/init/root.rs, `bind_rack_folder` takes the path from the top of the rack's files, and so makes
and binds /rack/rack/datasets.
Right: the job counts three files, or the setting is refused. CONTROL=1 writes "datasets"."""

import os

from rack import Rack, verdict

with Rack(compute=1) as rack:
    rack.sk("run", "--", "sh", "-c", "mkdir /rack/datasets; cd /rack/datasets; touch a b c")
    rack.sk("down")
    folder, settings = "datasets" if os.environ.get("CONTROL") else "/rack/datasets", rack.dir / "rack.toml"
    settings.write_text(settings.read_text().replace("[mounts]", f'[mounts]\n"/data" = "{folder}"'))
    status, _, errors = rack.attempt("up")
    if status != 0:
        verdict(folder in errors, f"`up` said: {errors.strip()}")
    count = rack.sk("run", "--", "sh", "-c", "ls /data | wc -l").strip()
    verdict(count == "3", f"a job counted {count} of 3 files in /data")
