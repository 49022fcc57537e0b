#!/usr/bin/env python3
"""The cache bounds a job's memory on its node, and `MAP_LOCKED` beyond half of it is refused (differences.md).

Each of 24 workers maps a buffer of 6M with MAP_LOCKED, under `--cache 32M`. All the buffers stay on the node.
Cause: `lock_if_asked` compares one process's locks with half of the whole job's cache.
Right: two buffers are locked, the others give EAGAIN, and the job stays within its cache. CONTROL=1 leaves the flag out."""

import json
import os
import tempfile
from pathlib import Path

from rack import Rack, verdict

SOURCE = r"""
#include <errno.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>
int main() {
    int ready[2];
    char byte;
    pipe(ready);
    for (int worker = 1; worker <= 24; worker++) {
        if (fork() == 0) {
            char *buffer = mmap(0, 6 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | FLAG, -1, 0);
            if (buffer != MAP_FAILED) memset(buffer, worker, 6 << 20);
            write(ready[1], buffer != MAP_FAILED ? "+" : errno == EAGAIN ? "-" : "?", 1), pause();
        }
        read(ready[0], &byte, 1), write(1, &byte, 1);
    }
    sleep(1);
}
"""

with Rack(compute=1) as rack, tempfile.TemporaryDirectory() as folder:
    (source := Path(folder) / "workers.c").write_text(SOURCE)
    program = rack.build(
        source, "-DFLAG=" + ("0" if os.environ.get("CONTROL") else "MAP_LOCKED")
    )
    report = Path(folder) / "report"
    answers = rack.sk(
        "run", "--mem=512M", "--cache=32M", "--report", report, "--", program
    )
    expected = "+" * 24 if os.environ.get("CONTROL") else "++" + "-" * 22
    peak = json.loads(report.read_text())["peak_cache_bytes"] >> 20
    verdict(
        peak <= 40 and answers == expected,
        f"the node held {peak}M of a job with --cache 32M, whose workers got {answers}",
    )
