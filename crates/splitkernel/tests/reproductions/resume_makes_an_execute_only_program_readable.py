#!/usr/bin/env python3
"""G5a: a rebuilt job gains no right.

A user's job runs root's program of mode 711, which root overwrites while the job is suspended. Afterwards the job can read
the old program through /proc/self/exe. Cause: `spares::copy_to_tmp` gives every copy the mode 555.
Right: it still cannot. CONTROL=1 leaves the program alone."""

import os
import tempfile
import time
from pathlib import Path

from rack import Rack, need, verdict, within

USER = {"user": 2001, "group": 2001, "extra_groups": []}
SOURCE = r"""
#include <fcntl.h>
#include <stdio.h>
#include <unistd.h>
void look() { dprintf(1, open("/proc/self/exe", O_RDONLY) < 0 ? "refused\n" : "readable\n"); }
int main() {
    look();
    while (access("/rack/go", F_OK)) usleep(20000);
    look();
}
"""

with Rack(compute=1) as rack, tempfile.TemporaryDirectory() as folder:
    rack.sk("credentials", "--user", "2001:2001")
    (source := Path(folder) / "tool.c").write_text(SOURCE)
    program, tool = rack.build(source), rack.files / "tool"
    tool.chmod(0o711)
    job = rack.sk("submit", "--parsable", "--mem=128M", "--", program, **USER).strip()
    need(within(30, lambda: "refused" in rack.attempt("logs", job)[1]), "the job did not start")
    rack.sk("suspend", job)
    time.sleep(2)
    if not os.environ.get("CONTROL"):
        tool.write_bytes(Path("/bin/true").read_bytes())
    rack.sk("resume", job)
    (rack.files / "go").touch()
    rack.sk("wait", job, timeout=30)
    looks = rack.sk("logs", job).split()
    verdict(looks == ["refused"] * 2, f"before and after the suspension: {looks}")
