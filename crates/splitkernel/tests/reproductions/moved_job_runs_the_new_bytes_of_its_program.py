#!/usr/bin/env python3
"""docs/files.md: a running program never runs bytes that another machine wrote over it.
G4: a moved job gives the output that it would have given.

A job runs a program in /rack. A new build is copied over it on the login machine, and
the job is then moved. It goes on in the new build's code, and is COMPLETED.
Cause: `save` in compute/src/moving.rs does not check programs' versions, as a checkpoint does.
Right: the move is refused. CONTROL=1 leaves the move out."""

import os
import subprocess
import tempfile
from pathlib import Path

from rack import Rack, need, verdict, within

SOURCE = r"""
#include <stdio.h>
#include <unistd.h>
__attribute__((noipa)) int rate(void) { return RATE; }
int main(void) {
    printf("rate %d\n", rate());
    fflush(stdout);
    while (access("/rack/go", F_OK)) usleep(50000);
    printf("rate %d\n", rate());
}
"""


def build(rate):
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder) / "program"
        command = ["gcc", "-O2", f"-DRATE={rate}", "-xc", "-", "-o", program]
        subprocess.run(command, input=SOURCE, text=True, check=True)
        return program.read_bytes()


with Rack(compute=2) as rack:
    program = rack.files / "program"
    program.write_bytes(build(3))
    program.chmod(0o755)
    job = rack.sk("submit", "--parsable", "--mem=64M", "--", "/rack/program").strip()
    started = within(20, lambda: "rate 3" in rack.attempt("logs", job)[1])
    need(started, "the job did not start")
    program.write_bytes(build(7))
    if not os.environ.get("CONTROL"):
        rack.attempt("move", job)
    (rack.files / "go").touch()
    status = rack.attempt("wait", job, timeout=30)[0]
    said = rack.sk("logs", job).splitlines()
    verdict("rate 7" not in said, f"the job printed {said}, and `wait` gave {status}")
