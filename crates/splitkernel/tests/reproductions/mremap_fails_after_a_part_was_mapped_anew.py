#!/usr/bin/env python3
"""W1, M2: mremap works as on Linux.

A small C program maps 256K, clears 64K of it by MAP_FIXED, and grows the whole by mremap. That gives EFAULT.
Cause: tracer/layout_calls.rs adds MAP_NORESERVE to only some of a light process's mappings, so the kernel cannot merge them.
Right: the buffer grows. CONTROL=1 clears that part by memset."""

import os
import subprocess as sp
import tempfile
from pathlib import Path

from rack import Rack, need, verdict

SOURCE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
int main(int count, char **words) {
    int access = PROT_READ | PROT_WRITE, flags = MAP_PRIVATE | MAP_ANONYMOUS, part = 64 << 10;
    char *buffer = mmap(0, 4 * part, access, flags, -1, 0);
    memset(buffer, 1, 4 * part);
    if (count > 1) memset(buffer + part, 0, part);
    else mmap(buffer + part, part, access, flags | MAP_FIXED, -1, 0);
    puts(mremap(buffer, 4 * part, 8 * part, MREMAP_MAYMOVE) == MAP_FAILED ? strerror(errno) : "grown");
}
"""
WORDS = ["memset"] if os.environ.get("CONTROL") else []

with Rack(compute=1) as rack, tempfile.TemporaryDirectory() as folder:
    program = Path(folder) / "grow"
    sp.run(["gcc", "-xc", "-", "-o", program], input=SOURCE, text=True, check=True)
    need(sp.check_output([program, *WORDS]) == b"grown\n", "it fails on plain Linux too")
    answer = rack.sk("run", "--", rack.put(program), *WORDS).strip()
    verdict(answer == "grown", f"mremap: {answer}")
