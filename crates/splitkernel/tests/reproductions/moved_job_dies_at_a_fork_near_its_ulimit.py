#!/usr/bin/env python3
"""G4: a moved job gives the output that it would have given.

Under `ulimit -v 220000`, a program allocates until `malloc` fails, and then forks. After a move that kills its whole job.
Cause: a rebuilt process's agent is made before its limits are restored, so only `is_within_limits` bounds the heap. That leaves
out the agent's area, so the process outgrows its limit, and its child has no room for an agent. It takes a monitor without
CAP_SYS_RESOURCE. Right: the job completes. CONTROL=1 leaves the move out."""

import os
import tempfile
from pathlib import Path

from rack import Rack, need, verdict, within

SOURCE = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/wait.h>
#include <unistd.h>
void *volatile block;
int main() {
    memset(block = malloc(40 << 20), 1, 40 << 20);
    puts("ready"), fflush(stdout);
    while (access("/rack/go", F_OK)) usleep(20000);
    while (block = malloc(1000)) {}
    while (sbrk(4096) != (void *)-1) {}
    if (fork() == 0) _exit(0);
    wait(NULL);
}
"""

with Rack(compute=2) as rack, tempfile.TemporaryDirectory() as folder:
    (source := Path(folder) / "fill.c").write_text(SOURCE)
    script = f"ulimit -v 220000; {rack.build(source)}"
    job = rack.sk("submit", "--parsable", "--mem=512M", "--cache=64M", "--", "sh", "-c", script).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    if not os.environ.get("CONTROL"):
        rack.sk("move", job)
    (rack.files / "go").touch()
    status, fate, _ = rack.attempt("wait", job)
    verdict(status == 0, fate.partition("\n")[0])
