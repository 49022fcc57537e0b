#!/usr/bin/env python3
"""A job for upgrade_from_the_last_release.py. It numbers its rounds on its output until /rack/stop-NAME exists.

`keep NAME` checks its memory, /tmp, /dev/shm, a removed file, a pipe and a read-only mapping in each round.
`write NAME` also appends each number to a file. `map NAME SLOT` stores its rounds in its slots of /rack/shared."""

import mmap
import os
import random
import socket
import struct
import sys
import time
from pathlib import Path

kind, name = sys.argv[1:3]
PAGE = 4096


def rounds():
    number = 0
    while number < 3 or not os.path.exists(f"/rack/stop-{name}"):
        number += 1
        yield number
        print(number, flush=True)
        time.sleep(0.1)
    print("done", flush=True)


def mapped(path, size):
    descriptor = os.open(path, os.O_RDWR | os.O_CREAT)
    os.ftruncate(descriptor, size)
    return mmap.mmap(descriptor, size)


def share():
    shared = mmap.mmap(os.open("/rack/shared", os.O_RDWR), 0)
    for number in rounds():
        for at in range(8 * int(sys.argv[3]), len(shared), PAGE):
            assert struct.unpack_from("Q", shared, at) == (number - 1,), f"a store at {at} was undone"
            shared[at : at + 8] = struct.pack("Q", number)
        if number % 3 == 0:
            shared.flush()


def keep():
    dice = random.Random(name)
    areas = [bytearray(48 << 20), mapped("/dev/shm/area", 4 << 20), mapped("/tmp/area", 1 << 20)]
    files = [os.open(path, os.O_RDWR | os.O_CREAT) for path in ("/tmp/kept", "/tmp/gone", f"/rack/gone-{name}")]
    os.unlink("/tmp/gone"), os.unlink(f"/rack/gone-{name}")
    constant = mmap.mmap(os.open("/rack/tree/large", os.O_RDONLY), 0, prot=mmap.PROT_READ)
    copy = Path("/rack/tree/large").read_bytes()
    os.write(files[2], b"removed")
    (reader, writer), (near, far) = os.pipe(), socket.socketpair()
    os.write(writer, b"0"), near.send(b"0")
    ledger = os.open(f"/rack/ledger-{name}", os.O_WRONLY | os.O_CREAT | os.O_APPEND)
    seeds = [[0] * (len(area) // PAGE) for area in areas]

    def store(area, known, page):
        known[page] = dice.getrandbits(32)
        area[page * PAGE : (page + 1) * PAGE] = random.Random(known[page]).randbytes(PAGE)

    def check(area, known, page):
        assert area[page * PAGE : (page + 1) * PAGE] == random.Random(known[page]).randbytes(PAGE), "a wrong page"

    pairs = list(zip(areas, seeds, strict=True))
    everything = [(area, known, page) for area, known in pairs for page in range(len(known))]
    for place in everything:
        store(*place)
    for number in rounds():
        for area, known in pairs:
            for page in dice.sample(range(len(known)), 20):
                check(area, known, page), store(area, known, page)
        last, this = str(number - 1).encode(), str(number).encode()
        for file in files[:2]:
            assert (os.pread(file, 99, 0) or b"0") == last, "a wrong file in /tmp"
            os.pwrite(file, this, 0)
        assert (os.read(reader, 99), far.recv(99), os.pread(files[2], 99, 0)) == (last, last, b"removed")
        os.write(writer, this), near.send(this)
        at = dice.randrange(len(copy))
        assert constant[at : at + PAGE] == copy[at : at + PAGE], "a wrong mapped file"
        if kind == "write":
            os.write(ledger, this + b"\n")
    for place in everything:
        check(*place)


share() if kind == "map" else keep()
