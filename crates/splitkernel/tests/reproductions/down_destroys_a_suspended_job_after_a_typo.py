#!/usr/bin/env python3
"""docs/operating.md: "`down` refuses while a job is suspended".

The operator has begun to edit rack.toml, and has left a size without quotes. Plain `down` then succeeds without a word,
and the suspended job is lost. CONTROL=1 makes the edit without the mistake."""

import os

from rack import Rack, need, verdict, within

with Rack(compute=1) as rack:
    job = rack.sk("submit", "--parsable", "--wrap", "echo ready; sleep 600").strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    rack.sk("suspend", job)
    settings = rack.dir / "rack.toml"
    before = settings.read_text()
    settings.write_text(before.replace('"256M"', '"512M"' if os.environ.get("CONTROL") else "512M"))
    code, _, errors = rack.attempt("down")
    settings.write_text(before)
    rack.up()
    rack.attempt("resume", job)
    need(within(60, lambda: "SUSPENDED" not in rack.sk("jobs")), "the job stayed suspended")
    is_lost = "RUNNING" not in rack.sk("jobs")
    has_refused = code != 0 and ("is suspended" if os.environ.get("CONTROL") else "cannot tell") in errors
    verdict(has_refused and not is_lost, f"down gave {code} and said {errors!r}; the job is {'lost' if is_lost else 'kept'}")
