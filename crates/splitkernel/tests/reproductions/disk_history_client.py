#!/usr/bin/env python3
"""A client of disk_history.py. It answers each line of JSON with another, and keeps no model of its own."""

import base64
import ctypes
import errno
import hashlib
import json
import mmap
import os
import random
import sys

LIBC, held = ctypes.CDLL(None, use_errno=True), {}


def write(file, data, at):
    while data:
        count = os.pwrite(file, data, at)
        data, at = data[count:], at + count


def edit(path, steps, syncs):
    maps = any(kind == "store" for kind, *_ in steps)
    file = os.open(path, os.O_CREAT | (os.O_RDWR if maps or len(steps) % 2 else os.O_WRONLY), 0o666)
    try:
        for kind, at, length, seed in steps:
            if kind == "write":
                write(file, random.Random(seed).randbytes(length), at)
            elif kind == "append":
                with open(path, "ab") as end:
                    end.write(random.Random(seed).randbytes(length))
            elif kind == "store":
                with mmap.mmap(file, 0) as mapping:
                    mapping[at : at + length] = random.Random(seed).randbytes(length)
                    mapping.flush()
            elif kind == "resize":
                os.ftruncate(file, at)
            elif kind == "sync":
                os.fsync(file)
            elif LIBC.fallocate(file, 3, ctypes.c_long(at), ctypes.c_long(length)):
                raise OSError(ctypes.get_errno(), "fallocate")
        if syncs:
            os.fsync(file)
    finally:
        os.close(file)


def read(path, digest):
    """Gives the bytes only if they are not the expected ones."""
    with open(path, "rb") as file:
        data = file.read()
    return None if hashlib.sha1(data).hexdigest() == digest else base64.b64encode(data).decode()


def peek(path, at, length):
    """Reads through a descriptor that stays open while the file's chunks move."""
    if path not in held:
        if len(held) > 40:
            os.close(held.pop(next(iter(held))))
        held[path] = os.open(path, os.O_RDONLY)
    return base64.b64encode(os.pread(held[path], length, at)).decode()


CALLS = {"edit": edit, "read": read, "peek": peek, "rename": os.rename, "unlink": os.unlink, "list": os.listdir}
os.chdir(sys.argv[1]), os.umask(0)
for line in sys.stdin:
    name, *arguments = json.loads(line)
    try:
        answer = ["ok", CALLS[name](*arguments)]
    except OSError as error:
        answer = [errno.errorcode[error.errno], None]
    print(json.dumps(answer), flush=True)
