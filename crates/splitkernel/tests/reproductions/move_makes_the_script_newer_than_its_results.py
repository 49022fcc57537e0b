#!/usr/bin/env python3
"""G4: a moved job gives the output that it would have given, and notices only what docs/suspending.md lists.

A script writes a result in /tmp, and at its end copies back what is newer than itself (`find -newer "$0"`).
After a move, a suspension or a resume it copies nothing and succeeds, so the result ends with its /tmp.
Cause: `add_script` (compute/src/init/root.rs) writes the script afresh on each node, with the present time.
Right: the result is copied. CONTROL=1 does not move the job."""

from rack import Rack, verdict

SCRIPT = """sleep 0.1; echo 42 > /tmp/result; echo ready
until [ -e go ]; do sleep 0.1; done
find /tmp -name 'result*' -newer "$0" -exec cp {} . ';'"""

with Rack(compute=2, extra=["--node-spill", "0"]) as rack:
    (script := rack.dir / "job.sh").write_text(f"#!/bin/sh\n{SCRIPT}\n")
    rack.output_across_a_move("-D", "/rack", "--mem=128M", script)
    is_copied = (rack.files / "result").exists()
    verdict(
        is_copied,
        f"the job succeeded, and its result was {'copied' if is_copied else 'not copied'}",
    )
