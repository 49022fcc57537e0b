#!/usr/bin/env python3
"""G9, G12: a resumed job gives the output of one whole run, and its unseen writes to /rack are undone.

A job archives a file with tar, and then empties it. Its checkpoint falls within the tar, and its node dies after the
emptying. The resumed tar says "file changed as we read it" and fails the job, though nobody else touched the file.
Cause: `undo_writes` (storage/src/names) puts back the size and two times, but leaves the resume's time as the ctime.
Right: the job completes. CONTROL=1 leaves the file as it is."""

import json
import os

from rack import Rack, need, verdict, within

SCRIPT = f"""set -eo pipefail
await() {{ until [ -e $1 ]; do sleep 0.1; done; }}
tar cf - data | {{ head -c 1 >/dev/null; echo ready; await act; wc -c; }}
{"" if os.environ.get("CONTROL") else ": > data"}
echo archived; await go"""

with Rack(compute=1, extra=["--node-spill", "0"]) as rack:
    (rack.files / "data").write_bytes(os.urandom(1 << 20))
    options = ["--parsable", "--requeue", "-D", "/rack", "--mem=128M"]
    job = rack.sk("submit", *options, "--", "bash", "-c", SCRIPT).strip()
    need(
        within(30, lambda: "ready" in rack.attempt("logs", job)[1]),
        "the job did not start",
    )
    rack.sk("checkpoint", job)
    (rack.files / "act").touch()
    need(
        within(30, lambda: "archived" in rack.attempt("logs", job)[1]),
        "tar did not finish",
    )
    rack.kill("compute-0")
    need(
        within(20, lambda: rack.attempt("start", "compute-0")[0] == 0),
        "the node did not start",
    )
    (rack.files / "go").touch()
    rack.attempt("wait", job)
    end = json.loads(rack.sk("jobs", "--json", job))[0]
    need(end.get("resumed"), f"the job began again: {end.get('began_again')}")
    verdict(
        end["state"] == "COMPLETED",
        f"{end['state']}: {rack.sk('logs', job).splitlines()}",
    )
