"""Random rows of a mapped array (rows), or a large file through a private mapping (map) or by read (read)."""

import mmap
import os
import sys
import time
import zlib
from concurrent.futures import ThreadPoolExecutor

import numpy as np

PIECE = 1 << 20


def rows(path):
    np.save(path, np.arange(500 << 17).reshape(-1, 128))
    table = np.load(path, mmap_mode="r")
    table.sum()
    chosen = np.random.default_rng(0).integers(0, len(table), 5000)
    start = time.perf_counter()
    print(sum(int(table[row].sum()) for row in chosen))
    print("seconds", time.perf_counter() - start)
    os.unlink(path)


def whole(is_mapped):
    start = time.perf_counter()
    file, size = os.open("large", os.O_RDONLY), os.path.getsize("large")
    view = memoryview(mmap.mmap(file, size, mmap.MAP_PRIVATE)) if is_mapped else None
    piece = (lambda at: view[at : at + PIECE]) if is_mapped else (lambda at: os.pread(file, PIECE, at))
    print(sum(ThreadPoolExecutor(4).map(lambda at: zlib.crc32(piece(at)), range(0, size, PIECE))))
    print("seconds", time.perf_counter() - start)


if sys.argv[1] == "rows":
    rows(sys.argv[2] + ".npy")
else:
    whole(sys.argv[1] == "map")
