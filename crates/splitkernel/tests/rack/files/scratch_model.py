"""Changes files in /tmp in every way, and checks them against a model. Usage: scratch_model.py SEED

Its files go through all the places where their writes can be: write buffers, kept buffers and the storage nodes.
After each round it makes /rack/round-N, and waits for /rack/go-N.
"""

import ctypes
import mmap
import os
import random
import sys
import time
from pathlib import Path

FILES, STEPS, ROUNDS = 40, 500, 3
libc = ctypes.CDLL(None)
random.seed(sys.argv[1])
os.chdir("/tmp")
model, history = {}, []


def steps_of(name):
    return name, [step for step in history if name in step][-12:]


def check(name):
    file = os.open(name, os.O_RDONLY)
    if random.random() < 0.7:
        os.fdatasync(file) if random.random() < 0.05 else libc.sync_file_range(file, ctypes.c_long(0), ctypes.c_long(0), 7)
        os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
    found = os.fstat(file).st_size, os.read(file, 1 << 24)
    # A seek has the file's writes kept.
    data_until = 0 if random.random() < 0.5 else found[0]
    while data_until < found[0] and any(rest := model[name][data_until:]):
        start = os.lseek(file, data_until, os.SEEK_DATA)
        assert not any(rest[: start - data_until]), steps_of(name)
        data_until = os.lseek(file, start, os.SEEK_HOLE)
        assert start < data_until <= found[0], steps_of(name)
    os.close(file)
    assert found == (len(model[name]), model[name]), steps_of(name)


def write(name, flags, offset, data):
    file = os.open(name, os.O_CREAT | flags)
    contents = model[name] = bytearray() if flags & os.O_TRUNC else model.get(name, bytearray())
    offset = len(contents) if flags & os.O_APPEND else offset
    os.pwrite(file, data, offset)
    contents.extend(bytes(max(0, offset - len(contents))))
    contents[offset : offset + len(data)] = data
    return file


def change():
    name, other = (f"file-{random.randrange(FILES)}" for _ in range(2))
    size = len(model.get(name, b""))
    offset, data = random.randrange(size + 6000), random.randbytes(random.choice([1, 100, 4096, 9000, 70000]))
    kinds = ["write", "replace", "append", "cut", "resize", "store", "punch", "sync", "rename", "unlink", "check"]
    kind = random.choices(kinds, [8, 4, 4, 4, 6, 3, 1, 1, 2, 1, 8])[0] if name in model else "write"
    history.append((kind, name, other, offset, len(data)))
    flags = {"replace": os.O_TRUNC, "append": os.O_APPEND}.get(kind, 0) | random.choice([os.O_WRONLY, os.O_RDWR])
    if kind in ("write", "replace", "append", "cut", "sync"):
        file = write(name, flags, offset, data)
        if kind == "cut":
            os.ftruncate(file, end := offset + len(data) // 2)
            del model[name][end:]
        if kind == "sync":
            os.fsync(file)
        os.close(file)
    elif kind == "resize":
        os.truncate(name, offset := random.choice([0, offset, offset]))
        model[name] = model[name][:offset].ljust(offset, b"\0")
    elif kind in ("store", "punch") and offset < size:
        data, file = data[: size - offset], os.open(name, os.O_RDWR)
        if kind == "store":
            with mmap.mmap(file, 0) as mapped:
                mapped[offset : offset + len(data)] = data
        else:
            assert libc.fallocate(file, 3, ctypes.c_long(offset), ctypes.c_long(len(data))) == 0
        model[name][offset : offset + len(data)] = data if kind == "store" else bytes(len(data))
        os.close(file)
    elif kind == "rename":
        os.rename(name, other)
        model[other] = model.pop(name)
    elif kind == "unlink":
        os.unlink(name)
        del model[name]
    else:
        check(name)


for turn in range(ROUNDS):
    for step in range(STEPS):
        change()
        if step == STEPS // 2:
            time.sleep(5.5 if turn == 0 else 0)
    times = {name: os.stat(name).st_mtime_ns for name in model}
    Path(f"/rack/round-{turn}").touch()
    while not os.path.exists(f"/rack/go-{turn}"):
        time.sleep(0.02)
    assert set(os.listdir()) == set(model)
    for name in model:
        assert os.stat(name).st_mtime_ns == times[name], (os.stat(name).st_mtime_ns - times[name], steps_of(name))
        check(name)
print("right")
