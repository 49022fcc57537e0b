#!/usr/bin/env python3
"""W1: unchanged programs run as on one ordinary machine.

A program on a login machine maps a file of 64M and closes its descriptor, as `numpy.memmap` does. It stores to every other
page, as for one column of a table, and calls `msync`. That takes tens of times longer than with the descriptor open.
Cause: file-client/src/kernel/contents.rs, `saves_stores` answers each write-back only after a commit, and the kernel
sends just a few single pages at a time.
Right: closing the descriptor costs little. CONTROL=1 keeps it open both times."""

import mmap
import os
import time

from rack import Rack, verdict

SIZE = 64 << 20


def fill(path, closes):
    with open(path, "w+b") as file:
        file.truncate(SIZE)
        with mmap.mmap(file.fileno(), 0) as mapping:
            if closes:
                file.close()
            began = time.monotonic()
            for offset in range(0, SIZE, 8192):
                mapping[offset] = 1
            mapping.flush()
            return time.monotonic() - began


with Rack(compute=1) as rack:
    usual = fill(rack.files / "open", False)
    taken = fill(rack.files / "closed", not os.environ.get("CONTROL"))
    verdict(taken < 4 * usual + 1, f"it took {taken:.1f} s, and {usual:.1f} s with the descriptor open")
