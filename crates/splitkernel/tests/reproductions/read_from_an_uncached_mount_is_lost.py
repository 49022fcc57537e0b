#!/usr/bin/env python3
"""What the kernel writes for a process, as by `read`, is not lost to eviction (P1, M7, K1).
A compute node has a FUSE mount with `direct_io`, as mergerfs and `sshfs -o direct_io` make, and jobs see it in
the system image. A job reads its input from there with plain `open` and `read`. The calls succeed, the buffer
keeps zeros in many pages, and the job exits 0.
Cause: FUSE pins the buffer for such a read and fills it behind the page tables, with no O_DIRECT that
crates/compute/supervisor/src/tracer/direct_io.rs could take away. An eviction meanwhile drops the pinned frames.
crates/compute/compute/src/sandbox/image.rs, mirror, shows jobs every mount of the machine.
Right: the bytes arrive, or the file cannot be opened. CONTROL=1 has the mount use the kernel's cache."""

import ctypes
import errno
import os
import struct
import subprocess
import threading
import time

from rack import Rack, need, verdict

LOOKUP, FORGET, GETATTR, OPEN, READ, INIT, INTERRUPT, BATCH_FORGET = (
    1,
    2,
    3,
    14,
    15,
    26,
    36,
    42,
)
CLONE_NEWNS = 0x20000
OPEN_FLAGS = 0 if os.environ.get("CONTROL") else 1  # FOPEN_DIRECT_IO
READ_SECONDS = 0.02


def attributes(inode):
    mode = 0o40755 if inode == 1 else 0o100644
    return struct.pack("6Q10I", inode, 64 << 20, *[0] * 7, mode, 1, 0, 0, 0, 4096, 0)


def answer(opcode, inode, body):
    if opcode == INIT:
        return struct.pack("4I2H2I36x", 7, 31, 1 << 17, 0, 16, 12, 4096, 1)
    if opcode == LOOKUP:
        return struct.pack("4Q2I", 2, 0, 60, 60, 0, 0) + attributes(2)
    if opcode == GETATTR:
        return struct.pack("Q2I", 60, 0, 0) + attributes(inode)
    if opcode == OPEN:
        return struct.pack("Q2I", 0, OPEN_FLAGS, 0)
    if opcode == READ:
        time.sleep(READ_SECONDS)
        return b"\x55" * struct.unpack_from("2QI", body)[2]
    return None


def serve(device):
    """A file system in which every name is a file of 64 MiB."""
    while True:
        request = os.read(device, 1 << 16)
        _, opcode, unique, inode = struct.unpack_from("2I2Q", request)
        if opcode not in (FORGET, INTERRUPT, BATCH_FORGET):
            body = answer(opcode, inode, request[40:])
            error, body = (0, body) if body else (-errno.ENOSYS, b"")
            os.write(device, struct.pack("IiQ", 16 + len(body), error, unique) + body)


libc = ctypes.CDLL(None)
need(libc.unshare(CLONE_NEWNS) == 0, "no mount namespace")
subprocess.run(["mount", "--make-rprivate", "/"], check=True)
device = os.open("/dev/fuse", os.O_RDWR)
settings = f"fd={device},rootmode=40000,user_id=0,group_id=0,allow_other"
need(
    libc.mount(b"inputs", b"/mnt", b"fuse", 0, settings.encode()) == 0, "no FUSE mount"
)
threading.Thread(target=serve, args=[device], daemon=True).start()
with Rack(compute=1, node_memory="2G") as rack:
    program = rack.build("read_from_an_uncached_mount_is_lost.c")
    options = ["-c", 2, "--mem", "256M", "--cache", "32M"]
    status, output, errors = rack.attempt("run", *options, "--", program, "/mnt/input")
if status == 2:
    verdict(True, "the file was refused")
need(status == 0, f"exit {status}: {errors}")
verdict(int(output) == 0, f"{int(output)} of 16384 pages that `read` filled are wrong")
