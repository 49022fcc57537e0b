"""The clients of together.py. They take ROOT SEED SLOT SECONDS KINDS, or ROOT SEED alone|teller STEPS."""

import base64
import contextlib
import ctypes
import fcntl
import hashlib
import json
import mmap
import os
import random
import socket
import sqlite3
import struct
import sys
import threading
import time
import traceback
import zlib
from pathlib import Path

DRIVER = ("10.9.0.254", 7998)
LOCKS = ["flock", "lockf", "ofd", "flock-beside", "lockf-beside", "symlink"]
LEDGERS = ["flock", "lockf", "sqlite"]
SIZE, SLOTS, ROWS, STRIPED, FOLDERS, TOKENS = 40_000, 4, 700, 2, 3, 12
libc = ctypes.CDLL(None, use_errno=True)
libc.mmap.restype = ctypes.c_void_p
libc.mmap.argtypes = [
    ctypes.c_void_p,
    ctypes.c_size_t,
    *[ctypes.c_int] * 3,
    ctypes.c_long,
]
libc.munmap.argtypes = [ctypes.c_void_p, ctypes.c_size_t]
libc.fallocate.argtypes = [ctypes.c_int, ctypes.c_int, ctypes.c_long, ctypes.c_long]


def pack(data):
    return base64.b64encode(zlib.compress(data, 1)).decode()


def unpack(text):
    return zlib.decompress(base64.b64decode(text))


def draw(rng, size, kinds, limit=SIZE):
    kind, at = rng.choice(kinds), rng.randrange(min(size + 5000, limit))
    at = rng.choice(
        [at, at, at // 4096 * 4096, min(max(size - rng.randrange(50), 0), limit - 1)]
    )
    at = size if kind in ("append", "add") else at
    length = min(rng.randint(1, rng.choice([9, 300, 9000, limit // 3])), limit - at)
    if kind in ("store", "scatter", "punch", "zero", "remap"):
        length = min(length, size - at)
    return (
        [kind, at, length, rng.randint(1, 4)]
        if length > 0
        else ["cut", size // 2, 0, 0]
    )


def apply(model, change):
    kind, at, length, value = change
    if kind == "anew":
        model[:] = bytes([value]) * length
    elif kind == "grow":
        model[:] = model.ljust(at + length, b"\0")
    elif kind in ("cut", "truncate"):
        model[:] = model[:at].ljust(at, b"\0")
    elif kind == "scatter":
        model[at : at + length : 7] = bytes([value]) * len(range(0, length, 7))
    else:
        model.extend(bytes(max(0, at - len(model))))
        model[at : at + length] = (
            bytes([value * (kind not in ("punch", "zero"))]) * length
        )


class File:
    def __init__(self, path, is_mapped):
        self.path, self.fd = path, os.open(path, os.O_RDWR)
        self.address = (
            libc.mmap(None, SIZE, 3, mmap.MAP_SHARED, self.fd, 0) if is_mapped else None
        )
        self.reader, self.appender = (
            os.open(path, os.O_RDONLY),
            os.open(path, os.O_WRONLY | os.O_APPEND),
        )
        self.window = libc.mmap(None, 1 << 20, 1, mmap.MAP_SHARED, self.reader, 0)
        if self.address == 2**64 - 1:
            raise OSError(ctypes.get_errno(), "mmap")

    def close(self):
        if self.address:
            libc.munmap(self.address, SIZE)
        libc.munmap(self.window, 1 << 20)
        os.close(self.fd), os.close(self.reader), os.close(self.appender)

    def read(self, how):
        if how == "mapping":
            return ctypes.string_at(self.address, os.fstat(self.fd).st_size)
        if how == "window":
            return ctypes.string_at(self.window, os.lseek(self.reader, 0, os.SEEK_END))
        if how == "direct":
            with (
                open(os.open(self.path, os.O_DIRECT), "rb", 0) as file,
                mmap.mmap(-1, 1 << 20, 2) as buffer,
            ):
                return buffer[: file.readinto(buffer)]
        return (
            os.pread(self.fd, 1 << 21, 0) if how == "pread" else self.path.read_bytes()
        )

    def change(self, change):
        kind, at, length, value = change
        data = bytes([value]) * length
        if kind == "write":
            assert os.pwrite(self.fd, data, at) == length
        elif kind == "cut":
            os.ftruncate(self.fd, at)
        elif kind == "store":
            ctypes.memmove(self.address + at, data, length)
        elif kind == "scatter":
            view = memoryview(
                (ctypes.c_char * length).from_address(self.address + at)
            ).cast("B")
            view[::7] = data[::7]
        elif kind == "add":
            assert os.writev(self.appender, [data[:5], data[5:]]) == length
        elif kind == "truncate":
            os.truncate(self.path, at)
        elif kind == "remap":
            fd = os.open(self.path, os.O_RDWR)
            address = libc.mmap(None, SIZE, 3, mmap.MAP_SHARED, fd, 0)
            (
                os.close(fd),
                ctypes.memmove(address + at, data, length),
                libc.munmap(address, SIZE),
            )
        elif kind == "splice":
            out, into = os.pipe()
            for start in range(0, length, 4000):
                count = os.write(into, data[start : start + 4000])
                assert os.splice(out, self.fd, count, offset_dst=at + start) == count
            os.close(out), os.close(into)
        elif kind in ("punch", "zero", "grow"):
            if libc.fallocate(
                self.fd, {"punch": 3, "zero": 17, "grow": 0}[kind], at, length
            ):
                raise OSError(ctypes.get_errno(), "fallocate")
        else:
            flags = {
                "append": os.O_APPEND,
                "anew": os.O_TRUNC,
                "reopen": 0,
                "direct": os.O_DIRECT,
            }[kind]
            fd = os.open(self.path, flags | (os.O_RDWR if value % 2 else os.O_WRONLY))
            os.lseek(fd, at * (kind in ("reopen", "direct")), os.SEEK_SET)
            assert os.write(fd, data) == length
            os.close(fd)


OPEN_WRITES = ["write", "write", "add", "cut", "truncate", "punch", "grow", "splice"]
WRITES = [*OPEN_WRITES, "reopen", "append", "anew"]


def set_lock(kind, fd, is_held):
    if kind == "ofd":
        mode = fcntl.F_WRLCK if is_held else fcntl.F_UNLCK
        fcntl.fcntl(fd, fcntl.F_OFD_SETLKW, struct.pack("hhqqi4x", mode, 0, 0, 0, 0))
    else:
        (fcntl.flock if "flock" in kind else fcntl.lockf)(
            fd, fcntl.LOCK_EX if is_held else fcntl.LOCK_UN
        )


class Client:
    def __init__(self, root, seed, slot):
        self.root, self.rng, self.slot, self.kept = root, random.Random(seed), slot, {}
        self.link = socket.create_connection(DRIVER).makefile("rw")

    def tell(self, kind, **facts):
        """Returns once the driver has recorded it, with its place in the record."""
        print(
            json.dumps(dict(kind=kind, slot=self.slot, **facts)),
            file=self.link,
            flush=True,
        )
        return int(self.link.readline())

    def keep(self, key, make):
        if key not in self.kept:
            self.kept[key] = make()
        return self.kept[key]

    def turns(self):
        """Changes a file under a lock. A run of turns earns the node a lease."""
        kind = self.rng.choice(LOCKS)
        for _ in range(self.rng.choice([1, 1, 1, 6])):
            self.turn(kind)

    def turn(self, kind):
        rng, path = self.rng, self.root / "turns" / kind
        beside = path.with_suffix(".lock")
        if kind == "symlink":
            try:
                beside.symlink_to(os.environ["CLIENT"])
            except FileExistsError:
                return
        file = self.keep(kind, lambda: File(path, rng.random() < 0.7))
        if kind != "symlink":
            fd = (
                self.keep(beside, lambda: os.open(beside, os.O_RDWR))
                if "beside" in kind
                else file.fd
            )
            set_lock(kind, fd, True)
        # Closing any descriptor of the file would give up a lock by lockf.
        ways = (
            ["pread", "window"]
            + ["open", "direct"] * (kind != "lockf")
            + ["mapping"] * bool(file.address)
        )
        writes = (
            OPEN_WRITES if kind == "lockf" else [*WRITES, "zero", "direct", "remap"]
        )
        how = "open" if "beside" in kind else rng.choice(ways)
        model, changes = bytearray(found := file.read(how)), []
        for _ in range(rng.randrange(5)):
            changes.append(
                draw(
                    rng,
                    len(model),
                    writes + ["store", "scatter"] * 3 * bool(file.address),
                )
            )
            apply(model, changes[-1])
        turn = self.tell("turn", file=kind, how=how, found=pack(found), changes=changes)
        for change in changes:
            file.change(change)
        how = rng.choice([*ways, None, None, None])
        self.tell("leaving", turn=turn, how=how, found=how and pack(file.read(how)))
        if kind != "symlink":
            set_lock(kind, fd, False)
        if kind == "symlink" or rng.random() < 0.2:
            self.kept.pop(kind).close()
        if kind == "symlink":
            beside.rename(path.with_suffix(".free"))
        self.tell("left", turn=turn)

    def stripes(self):
        """Each machine owns every fourth word of a file, and takes no lock."""
        rng, name = self.rng, self.rng.randrange(STRIPED)
        path = self.root / "stripes" / str(name)
        fd = self.keep(path, lambda: os.open(path, os.O_RDWR))
        mapping = self.keep(fd, lambda: mmap.mmap(fd, 0))
        how, first = rng.choice(["msync", "fsync", "write"]), rng.randrange(ROWS)
        rows = range(
            first, min(ROWS, first + rng.choice([1, 8, 20 if how == "write" else ROWS]))
        )
        value = self.tell("stripe", file=name, rows=[rows.start, rows.stop], how=how)
        with memoryview(mapping).cast("Q") as words:
            for at in (row * SLOTS + self.slot for row in rows):
                if how == "write":
                    os.pwrite(fd, struct.pack("Q", value), at * 8)
                else:
                    words[at] = value
        time.sleep(rng.choice([0, 0, 0.1, 0.6]))
        mapping.flush() if how == "msync" else os.fsync(fd)
        began = self.tell("striped", value=value)
        found = path.read_bytes() if rng.random() < 0.5 else mapping[:]
        self.tell("stripes", file=name, began=began, found=pack(found))

    def tokens(self):
        """Moves a token to another folder, under a name that was never used. Only one can win it."""
        rng, top = self.rng, self.root / "tokens"
        folder = top / str(rng.randrange(FOLDERS))
        began = self.tell("listing")
        self.tell("listed", began=began, names=(names := os.listdir(folder)))
        if names and rng.random() < 0.3:
            old = rng.choice(names)
            new = f"{old.split('-')[0]}-{self.tell('taking', old=old)}"
            try:
                (folder / old).rename(top / str(rng.randrange(FOLDERS)) / new)
                self.tell("took", old=old, new=new)
            except FileNotFoundError:
                self.tell("missed", old=old, new=new)

    def gossip(self):
        """Appends to its own log how long the others' are, so no snapshot may have them shorter."""
        top, began = self.root / "gossip", self.tell("asking")
        slots = range(SLOTS) if self.rng.random() < 0.05 else [self.slot]
        sizes = {slot: (top / str(slot) / "log").stat().st_size for slot in slots}
        is_synced = self.rng.random() < 0.1
        with open(top / str(self.slot) / "log", "ab", buffering=0) as log:
            log.write(json.dumps([began, sizes]).encode() + b"\n")
            if is_synced:
                os.fsync(log)
        self.tell("said", began=began, sizes=sizes, is_synced=is_synced)

    def appends(self):
        """All machines append to two logs, through descriptors that stay open."""
        rng, name = self.rng, self.rng.randrange(2)
        path, flags = (
            self.root / f"appends/{name}",
            rng.choice([os.O_WRONLY, os.O_RDWR]) | os.O_APPEND,
        )
        fd = self.keep((path, flags), lambda: os.open(path, flags))
        count = rng.randint(1, rng.choices([9, 900, 30_000], [80, 19, 1])[0])
        number = self.tell("append", file=name, count=count)
        assert os.write(fd, b"%07d " % number * count) == 8 * count
        if rng.random() < 0.3:
            os.fsync(fd), self.tell("appended", number=number, file=name)
        if rng.random() < 0.3:
            reader = self.keep(path, lambda: os.open(path, os.O_RDONLY))
            at = max(0, os.fstat(reader).st_size - 8000)
            self.tell("tail", file=name, found=pack(os.pread(reader, 16000, at)))

    def chain(self):
        """Puts one number in several places in turn, and never syncs."""
        top = self.root / "chains" / os.environ["CLIENT"]
        if top not in self.kept:
            top.mkdir()
            modes = [
                os.O_WRONLY,
                os.O_RDWR,
                os.O_WRONLY | os.O_APPEND,
                os.O_RDWR | os.O_APPEND,
                os.O_RDWR,
            ]
            self.kept[top] = [
                os.open(top / str(at), mode | os.O_CREAT)
                for at, mode in enumerate(modes * 2)
            ]
        for _ in range(3):
            self.kept["count"] = count = self.kept.get("count", 0) + 1
            for at, fd in enumerate(self.kept[top]):
                os.ftruncate(fd, count) if at == 4 else os.write(fd, b"x")


def teller(root, seed, steps):
    """A job that is moved while it holds or awaits locks. Each thread numbers the lines of a ledger."""

    def lock(kind, fd, mode):
        if kind == "flock":
            failed = libc.flock(fd, [fcntl.LOCK_SH, fcntl.LOCK_EX, fcntl.LOCK_UN][mode])
        else:
            failed = libc.fcntl(
                fd, fcntl.F_SETLKW, struct.pack("hhqqi4x", mode, 0, 5, 10, 0)
            )
        assert not failed, f"{kind}: {os.strerror(ctypes.get_errno())}"

    def count(kind, rng):
        fd = os.open(root / kind, os.O_RDWR | rng.choice([0, os.O_APPEND]))
        while worker.is_alive():
            lock(
                kind,
                fd,
                mode := rng.choice([fcntl.F_RDLCK, fcntl.F_WRLCK, fcntl.F_WRLCK]),
            )
            size, line = os.lseek(fd, 0, os.SEEK_END), b""
            time.sleep(rng.choice([0, 0.05, 0.3]))
            if mode == fcntl.F_WRLCK:
                size += os.write(
                    fd, line := f"{kind} {size} {os.urandom(4).hex()}\n".encode()
                )
                if kind == "lockf" and rng.random() < 0.3:
                    lock(kind, fd, fcntl.F_RDLCK)
            time.sleep(rng.choice([0, 0.05]))
            found = os.pread(fd, 1 << 20, 0)
            assert len(found) == size and found.endswith(line) and 0 not in found, (
                kind,
                size,
                found[-60:],
            )
            if rng.random() < 0.3:
                os.close(fd)
                fd = os.open(root / kind, os.O_RDWR | rng.choice([0, os.O_APPEND]))
            else:
                lock(kind, fd, fcntl.F_UNLCK), os.write(1, line)
            time.sleep(rng.choice([0, 0.2, 2]))

    def insert(kind, rng):
        base = sqlite3.connect(root / kind, timeout=150, isolation_level=None)
        while worker.is_alive():
            base.execute("begin immediate")
            base.execute("create table if not exists lines (line)")
            (size,) = base.execute("select total(length(line)) from lines").fetchone()
            base.execute(
                "insert into lines values (?)",
                [line := f"{kind} {size:.0f} {os.urandom(4).hex()}\n"],
            )
            time.sleep(rng.choice([0, 0.1]))
            base.execute("commit"), os.write(1, line.encode())
            time.sleep(rng.choice([0.2, 2]))

    def fail(error):
        print("WRONG:", repr(error.exc_value), error.thread.name, flush=True)
        os._exit(1)

    threading.excepthook = fail
    (worker := threading.Thread(target=time.sleep, args=[steps / 20])).start()
    for kind in random.Random(seed).sample(LEDGERS, 2):
        work = insert if kind == "sqlite" else count
        threading.Thread(
            target=work, args=[kind, random.Random(seed + kind)], name=kind
        ).start()


def alone(root, seed, steps):
    """A batch job with no connection, so it can have checkpoints. No step bears being done twice."""
    rng, files = random.Random(seed), []
    for folder in [root] * 4 + [Path("/tmp")] * 3 + [Path("/dev/shm")]:
        (path := folder / f"{seed}-{len(files)}").write_bytes(b"")
        is_mapped = folder != root and rng.random() < 0.7
        files.append(
            (
                File(path, is_mapped),
                bytearray(),
                SIZE if is_mapped else rng.choice([SIZE, 1 << 20]),
            )
        )
    for file, _, _ in files[3:5]:
        file.path.unlink()
        file.path = Path(f"/proc/self/fd/{file.fd}")
    for step in range(steps):
        file, model, limit = rng.choice(files)
        how = rng.choice(["open", "pread", "window", *["mapping"] * bool(file.address)])
        if (found := file.read(how)) != model or file.path.stat().st_size != len(model):
            sys.exit(
                f"WRONG at step {step}: {file.path} by {how}: {difference(model, found)}"
            )
        change = draw(
            rng,
            len(model),
            WRITES + ["store", "scatter"] * 3 * bool(file.address),
            limit,
        )
        file.change(change), apply(model, change)
        os.write(1, f"step {step}\n".encode())
        time.sleep(0.04)
    print("end", *(hashlib.md5(model).hexdigest() for _, model, _ in files[:3]))


def difference(right, found):
    places = [
        at
        for at, pair in enumerate(zip(right, found, strict=False))
        if pair[0] != pair[1]
    ]
    sample = [(at, right[at], found[at]) for at in places[:1] + places[-1:]]
    return f"size {len(found)} for {len(right)}, and {len(places)} bytes differ (at, right, found): {sample}"


def main(root, seed, slot, amount, kinds=""):
    if slot in ("alone", "teller"):
        return globals()[slot](Path(root), seed, int(amount))
    end = time.monotonic() + float(amount)
    for number, kind in enumerate(kinds.split(",")):
        if os.fork() == 0:
            client = Client(Path(root), f"{seed} {number}", int(slot))
            try:
                while time.monotonic() < end:
                    getattr(client, kind)()
                    time.sleep(client.rng.choices([0.01, 0.1, 3], [70, 29, 1])[0])
            except Exception:
                client.tell("error", text=traceback.format_exc()[-500:])
            os._exit(0)
    with contextlib.suppress(ChildProcessError):
        while True:
            if status := os.wait()[1]:
                print(f"WRONG: a client ended with status {status}", file=sys.stderr)


if __name__ == "__main__":
    main(*sys.argv[1:])
