"""Moves files larger than the cache in every way. After each, prints the most that the kernel cached of them."""

import ctypes, hashlib, mmap, os, sys, threading, time

BLOCK = 1 << 20
CACHESTAT = 451
blocks = int(sys.argv[1]) // BLOCK
noise = os.urandom(BLOCK + 2 * blocks)
paths = ["/rack/large", "/tmp/large"]
watched = [os.open(path, os.O_CREAT | os.O_RDONLY) for path in paths]
libc = ctypes.CDLL(None)
peak = 0


def cached_bytes(descriptor):
    everything, counts = (ctypes.c_uint64 * 2)(), (ctypes.c_uint64 * 5)()
    assert libc.syscall(CACHESTAT, descriptor, everything, counts, 0) == 0
    return counts[0] * 4096


def watch():
    global peak
    while True:
        peak = max(peak, sum(map(cached_bytes, watched)))
        time.sleep(0.002)


def contents(shift):
    return (noise[shift + index :][:BLOCK] for index in range(blocks))


def write(file):
    file.writelines(contents(0))


def read(file, shift=0):
    assert all(file.read(BLOCK) == block for block in contents(shift))


def write_mapped(file):
    with mmap.mmap(file.fileno(), 0) as mapping:
        for block in contents(blocks):
            mapping.write(block)


def read_mapped(file):
    with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        found, expected = hashlib.sha1(mapping), hashlib.sha1()
    for block in contents(blocks):
        expected.update(block)
    assert found.digest() == expected.digest()


threading.Thread(target=watch, daemon=True).start()
for path in paths:
    for step, mode in [(write, "wb"), (write, "w+b"), (read, "rb"), (write_mapped, "r+b"), (read_mapped, "rb")]:
        with open(path, mode) as file:
            peak = 0
            step(file)
            print(f"{step.__name__} {path} {mode}: {peak}")
            input()
print("done")
