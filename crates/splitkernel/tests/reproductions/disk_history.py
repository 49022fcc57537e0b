#!/usr/bin/env python3
"""Checks every answer that clients get against a model, while storage disks fill, rot and lose power under snapshots and quotas.

It checks F1 to F6, F19, F20, F23, F25, B1 to B3, N36, N38, R4 and U1. Each manager and storage node has a small ext4 of its own.
Each user's requests take turns between `run` jobs, an `srun` step on its job's second node, and the login mount.
SEED, SECONDS, STORAGE (nodes), DISK (MiB) and FAULTS (a pattern of names) choose the run. FAULTS=none is the control.
With OLD_SPLITKERNEL, that release starts the rack, and each restart upgrades a node. RECORD names a file for the requests."""

import base64
import collections
import contextlib
import ctypes
import fcntl
import hashlib
import json
import os
import random
import re
import select
import shutil
import signal
import struct
import subprocess as sp
import threading
import time

import rack as harness
from rack import Rack, need, shell, verdict, within

SEED, SECONDS = int(os.environ.get("SEED") or time.time()), int(os.environ.get("SECONDS", 60))
STORAGE, DISK = int(os.environ.get("STORAGE", 3)), int(os.environ.get("DISK", 700))
NEW, OLD = harness.SK, os.environ.get("OLD_SPLITKERNEL")
LIMITS, SIZES = {2001: None, 2002: 6 << 20, 2003: None}, [3000, 70_000, 300_000, 2 << 20, 6 << 20]
dice, began, counts, findings = random.Random(SEED), time.monotonic(), collections.Counter(), []
stopping, snapshots, excuses = threading.Event(), {}, collections.defaultdict(float)
record = open(os.environ.get("RECORD", os.devnull), "w")


def now():
    return time.monotonic() - began


def say(what):
    print(f"{now():6.1f} {what}", flush=True)


def find(what):
    findings.append(what), say(f"FINDING {what}")


def apply(data, kind, at, length, seed):
    if kind == "resize":
        data[at:] = b""
        data.extend(bytes(at - len(data)))
    elif kind == "punch":
        data[at : at + length] = bytes(len(data[at : at + length]))
    elif kind != "sync":
        at = len(data) if kind == "append" else at
        data.extend(bytes(max(0, at - len(data))))
        data[at : at + length] = random.Random(seed).randbytes(length)


def unexplained(found, before, steps):
    """How many bytes have a value that they had at no step of a request that failed."""
    data, nonzero = bytearray(before), bytes([0] + [1] * 255)
    number, wrong, sizes = int.from_bytes(found, "little"), -1, []
    for step in [("sync", 0, 0, 0), *steps]:
        apply(data, *step), sizes.append(len(data))
        differing = (number ^ int.from_bytes(data[: len(found)], "little")).to_bytes(len(found), "little")
        wrong &= int.from_bytes(differing.translate(nonzero), "little")
    return wrong.bit_count() + max(0, min(sizes) - len(found), len(found) - max(sizes))


class User(threading.Thread):
    def __init__(self, uid):
        super().__init__(daemon=True)
        self.uid, self.dice, self.clients, self.turn = uid, random.Random(SEED * 10_000 + uid), {}, threading.Lock()
        self.files = {}

    def client(self, place):
        if place not in self.clients:
            options = {"stdin": sp.PIPE, "user": self.uid, "group": self.uid, "extra_groups": []}
            program, small = ["/usr/bin/python3", "/rack/disk_history_client.py", "/rack"], ["--mem", "200M"]
            if place == "login":
                program[1:] = [rack.dir / "disk_history_client.py", rack.files]
                self.clients[place] = sp.Popen(program, stdout=sp.PIPE, stderr=sp.PIPE, text=True, **options)
            elif place == "step":
                step = ["sh", "-c", 'exec srun -w compute-1 "$@"', "sh", *program]
                self.clients[place] = rack.spawn("srun", *small, "-w", "compute-0", *step, **options)
            else:
                self.clients[place] = rack.spawn("run", *small, "--cache", "64M", "-w", place, "--", *program, **options)
        return self.clients[place]

    def ask(self, *request, place=None):
        place, start = place or self.place, now()
        client, status, value = self.client(place), "died", None
        with contextlib.suppress(OSError, ValueError):
            client.stdin.write(json.dumps(request) + "\n"), client.stdin.flush()
            while not select.select([client.stdout], [], [], 150)[0]:
                find(f"{self.uid} at {place}: {request[:2]} hangs")
            status, value = json.loads(client.stdout.readline())
        print(json.dumps([start, now(), self.uid, place, request, status]), file=record, flush=True)
        counts[f"{request[0]} {status}"] += 1
        is_allowed = status == "ok" or (status in ("ENOENT", "ESTALE", "EIO") and self.is_deleted(request[1]))
        is_allowed |= request[0] == "edit" and status == "EDQUOT" and bool(LIMITS[self.uid])
        is_allowed |= request[0] == "edit" and status == "ENOSPC" and (excuses["room"] > start or DISK < 500)
        if not is_allowed:
            client.kill()
            error = client.stderr.read()[-300:]
            del self.clients[place]
            if excuses[place] < start and not (status in ("died", "ENOTCONN") and excuses[place] > getattr(client, "heard", start)):
                find(f"{self.uid} at {place}: {request[:2]} gave {status} after {now() - start:.1f} s {error}")
            time.sleep(0.5)
        client.heard = start
        return status, value

    def is_deleted(self, path):
        return path.startswith(".snapshots") and path.split("/")[1] not in snapshots

    def insist(self, *request):
        while (answer := self.ask(*request))[0] != "ok":
            self.wander()
        return answer[1]

    def wander(self):
        self.place = self.dice.choice({2001: ["login", "step"], 2002: ["login", "compute-0"], 2003: ["compute-0", "compute-1"]}[self.uid])

    def compare(self, path, data):
        status, found = self.ask("read", path, hashlib.sha1(data).hexdigest())
        if status == "ok" and found is not None:
            found = base64.b64decode(found)
            find(f"{path} at {self.place}: {unexplained(found, data, [])} wrong bytes, size {len(found)} for {len(data)}")

    def edit(self, name):
        draw, before, steps = self.dice, self.files.get(name, b""), []
        data, most, overwrites = bytearray(before), SIZES[int(name) % len(SIZES)], name in self.files
        kinds = draw.choice([["write"], ["write", "sync"], ["write"] * 5 + ["store", "store", "append", "resize", "punch", "sync"]])
        for _ in range(draw.choice([1, 2, 5, 12])):
            kind, at = draw.choice(kinds), draw.randrange(most)
            length = min(most - at, 1 + draw.randrange(draw.choice([50, 5000, most // 8, most])))
            if (kind == "store" and at + length > len(data)) or (kind == "append" and len(data) > most):
                kind = "write"
            overwrites &= kind in ("write", "sync") and at + length <= len(data) and bytes(3) not in data[max(0, at - 2) : at + length + 2]
            steps.append((kind, at, length, draw.getrandbits(40))), apply(data, *steps[-1])
        status, _ = self.ask("edit", f"{self.uid}/{name}", steps, True)
        if status == "EDQUOT" and overwrites:
            find(f"an overwrite of {self.uid}/{name} at {self.place} gave EDQUOT")
        if status != "ok":
            writer = self.place
            while self.place == writer:
                self.wander()
            if name not in self.files and name not in self.insist("list", str(self.uid)):
                return
            data = base64.b64decode(self.insist("read", f"{self.uid}/{name}", ""))
            if wrong := unexplained(data, before, steps):
                find(f"{self.uid}/{name} has {wrong} bytes that nobody wrote, after {status}")
            if status in ("EDQUOT", "ENOSPC"):
                if self.ask("read", f"{self.uid}/{name}", hashlib.sha1(data).hexdigest(), place=writer)[1] is not None:
                    find(f"{self.uid}/{name} at {writer} shows refused bytes, after {status}")
                # A change has the writer's machine drop its pages, so that one flaw gives one finding.
                self.ask("edit", f"{self.uid}/{name}", [("resize", len(data), 0, 0)], True)
        self.files[name] = bytes(data)

    def move(self, name, to):
        paths = [f"{self.uid}/{it}" for it in (name, to) if it]
        if self.ask("rename" if to else "unlink", *paths)[0] == "ok":
            self.ask("edit", f"{self.uid}/sync", [], True)
        if name not in self.insist("list", str(self.uid)):
            data = self.files.pop(name)
            self.files.update({to: data} if to else {})

    def look_back(self, snapshot, files, names):
        status, listed = self.ask("list", f".snapshots/{snapshot}/{self.uid}")
        if status == "ok" and set(listed) != {*files, "sync"} and snapshot in snapshots:
            find(f"snapshot {snapshot} lists {listed} for {list(files)}")
        for name in names:
            path, at = f".snapshots/{snapshot}/{self.uid}/{name}", self.dice.randrange(len(files[name]) + 1)
            if stopping.is_set() or self.dice.random() < 0.3:
                self.compare(path, files[name])
            elif (got := self.ask("peek", path, at, 9000))[0] == "ok" and base64.b64decode(got[1]) != files[name][at : at + 9000]:
                find(f"{path} at {self.place}: wrong bytes at {at}, through an old descriptor")

    def run(self):
        self.wander()
        while not stopping.is_set():
            luck, name = self.dice.random(), str(self.dice.randrange(10))
            if self.dice.random() < 0.2:
                self.wander()
            with self.turn:
                if luck < 0.5:
                    self.edit(name)
                elif luck < 0.53 and name in self.files:
                    self.move(name, self.dice.choice([None, str((int(name) + 5) % 10)]))
            if 0.53 < luck < 0.75 and name in self.files:
                self.compare(f"{self.uid}/{name}", self.files[name])
            elif luck > 0.75 and (mine := [(key, it[self.uid]) for key, it in list(snapshots.items()) if self.uid in it]):
                snapshot, files = self.dice.choice(mine)
                self.look_back(snapshot, files, {name} & set(files))
            time.sleep(0.01)


def keep_snapshots():
    """The users whose files will be judged pause for each snapshot, and one writes on."""
    draw, number = random.Random(SEED), 0
    while not stopping.wait(draw.choice([0.3, 2, 6])):
        number += 1
        with contextlib.ExitStack() as paused:
            judged = [user for user in draw.sample(users, 2) if paused.enter_context(user.turn)]
            if rack.attempt("snapshot", "create", f"s{number}")[0] == 0:
                snapshots[f"s{number}"] = {user.uid: dict(user.files) for user in judged}
                counts["snapshots"] += 1
        if len(snapshots) > 3:
            del snapshots[name := draw.choice(list(snapshots))]
            rack.attempt("snapshot", "delete", name)


def disk(node):
    return rack.dir / "disks" / node


def mount(node, fresh=False):
    if fresh:
        size = DISK if "storage" in node else 200
        shell(f"rm -f {disk(node)}.image; mkfs.ext4 -q -m 0 -b 4096 {disk(node)}.image {size}M > /dev/null")
    shell(f"mkdir -p {disk(node)} && mount -o loop,noinit_itable {disk(node)}.image {disk(node)}")
    shutil.rmtree(disk(node) / "lost+found", ignore_errors=True)


def unmount(node):
    shell(f"umount --lazy {disk(node)} && rmdir {disk(node)}")
    need(within(30, lambda: not sp.getoutput(f"losetup -j {disk(node)}.image")), "the kernel keeps a disk")


def pid(node):
    return int((rack.dir / f"run/{node}.pid").read_text().split()[0])


def stop(*nodes):
    pids = [pid(node) for node in nodes]
    for process in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(process, signal.SIGKILL)
    within(10, lambda: not any(os.path.exists(f"/proc/{process}/exe") for process in pids))
    time.sleep(0.3)


def start(node):
    sp.run([NEW, "start", node], env=rack.env, capture_output=True)
    upgraded.add(node)


@contextlib.contextmanager
def excusing(*what):
    excuses.update(dict.fromkeys(what, float("inf")))
    yield
    excuses.update(dict.fromkeys(what, now() + 10))


def shut_down(node):
    """Stops the node's ext4, and drops what was not synced."""
    need(os.path.ismount(disk(node)), "the disk is not mounted")
    folder = os.open(disk(node), os.O_RDONLY)
    fcntl.ioctl(folder, 0x8004587D, struct.pack("I", 2))
    os.close(folder)


def cut_power(nodes):
    with_disks = [node for node in nodes if os.path.ismount(disk(node))]
    for node in nodes:
        os.kill(pid(node), signal.SIGSTOP)
    for node in with_disks:
        shut_down(node)
    stop(*nodes)
    for node in with_disks:
        unmount(node), mount(node)


def kill(node):
    stop(node), time.sleep(dice.choice([0, 2, 7])), start(node)


def pause(node):
    os.kill(pid(node), signal.SIGSTOP), time.sleep(dice.choice([1, 3, 8])), os.kill(pid(node), signal.SIGCONT)


def power(node):
    cut_power([node]), start(node)


def fail(node):
    shut_down(node), time.sleep(dice.choice([1, 8])), stop(node), unmount(node), mount(node), start(node)


def drain(node):
    rack.attempt("drain", node, timeout=dice.choice([1, 20]))
    kill(node) if dice.random() < 0.5 else rack.attempt("drain", "--undo", node)


def empty(node):
    stop(node), unmount(node), mount(node, fresh=True), start(node)


def old(node):
    stop(node), unmount(node), shell(f"cp --sparse=always {disk(node)}.image {disk(node)}.old"), mount(node), start(node)
    time.sleep(5), rack.whole()
    stop(node), unmount(node), os.rename(f"{disk(node)}.old", f"{disk(node)}.image"), mount(node), start(node)


def rot(node):
    is_stopped = dice.random() < 0.5
    if is_stopped:
        stop(node)
    for path in [path for path in disk(node).glob("*/*") if dice.random() < 0.4]:
        with contextlib.suppress(OSError), open(path, "r+b") as file:
            file.seek(dice.randrange(path.stat().st_size + 1))
            dice.choice([file.truncate, path.unlink, lambda file=file: file.write(dice.randbytes(dice.choice([1, 4096])))])()
    if is_stopped:
        start(node)
    # The scrub must have its turn before another node fails.
    time.sleep(8), stop(node), start(node), time.sleep(35)


def fill(*nodes):
    end = now() + dice.choice([4, 12])
    while now() < end:
        for node in nodes:
            with contextlib.suppress(OSError), open(disk(node) / "filler", "ab") as file:
                room = os.statvfs(disk(node))
                os.posix_fallocate(file.fileno(), file.tell(), max(4096, room.f_bavail * room.f_frsize))
        time.sleep(0.5)
    for node in nodes:
        (disk(node) / "filler").unlink(missing_ok=True)


def fill_all(_):
    with excusing("room"):
        fill(*dice.sample(rack.role("storage"), STORAGE - dice.randrange(2)))


def compute(_):
    with excusing(node := dice.choice(rack.role("compute")), "step"):
        kill(node), rack.whole()


def blackout(lost, recovers=False):
    with excusing("login", "step", *rack.role("compute")):
        cut_power(["mount", *everything])
        if recovers:
            for starter in [rack.spawn("start", node) for node in everything if node != lost]:
                starter.wait()
            time.sleep(3)
            say(rack.attempt("recover", "--without", lost))
            time.sleep(5)
        else:
            rack.down()
        say(rack.attempt("up")[::2]), rack.whole()


def recover(node):
    blackout(node, recovers=True)


def upgrade(_):
    for node in dice.sample(left := sorted(set(everything) - upgraded), min(1, len(left))):
        with excusing(*([node, "step"] if "compute" in node else [])):
            say(f"upgrading {node}"), stop(node), start(node), rack.whole()


def check_the_end():
    usage = {row["uid"]: row for row in json.loads(rack.sk("quota", "--json"))}
    for user in users:
        user.place = "login"
        for name, data in user.files.items():
            user.compare(f"{user.uid}/{name}", data)
        for name, files in snapshots.items():
            if user.uid in files:
                user.look_back(name, files[user.uid], files[user.uid])
        least = sum(len(data) - data.count(0) for data in user.files.values())
        if not least <= usage[user.uid]["bytes"] <= sum(map(len, user.files.values())) + 65536:
            find(f"quota says {usage[user.uid]} for {least} bytes")
        for client in user.clients.values():
            client.communicate()
        shutil.rmtree(rack.files / str(user.uid))
    for name in os.listdir(rack.files / ".snapshots"):
        rack.sk("snapshot", "delete", name)
    if not within(40, lambda: all(node["used_bytes"] < 1 << 20 for node in rack.nodes("storage"))):
        find(f"room is not freed: {[node['used_bytes'] for node in rack.nodes('storage')]} {rack.sk('quota')}")
    for log in rack.dir.glob("logs/*"):
        if "panicked" in log.read_text():
            find(f"{log.name} has a panic")


FAULTS = [kill, pause, power, fail, drain, empty, old, rot, fill, fill_all, compute, *([upgrade] * 4 if OLD else [blackout, recover])]
FAULTS = [fault for fault in FAULTS if re.fullmatch(os.environ.get("FAULTS", ".*"), fault.__name__)]
need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
shell("mount --make-rprivate /")
threading.excepthook = lambda error: find(f"the checker failed: {error.exc_value!r}")
harness.SK, rack = OLD or NEW, Rack(storage=STORAGE, node_memory="2G")
everything, upgraded = [node for role in rack.counts for node in rack.role(role)], set()
(rack.dir / "disks").mkdir(), say(rack.dir)
for each in rack.role("storage") + rack.role("manager"):
    mount(each, fresh=True)
with rack, contextlib.ExitStack() as cleanup:
    cleanup.callback(lambda: (rack.down(), sp.run(f"umount --lazy {rack.dir}/disks/*[0-9]", shell=True, capture_output=True)))
    if OLD:
        harness.SK = NEW
        os.kill(pid("mount"), signal.SIGTERM), time.sleep(2), rack.sk("up")
    rack.put("disk_history_client.py"), shutil.copy(harness.HERE / "disk_history_client.py", rack.dir)
    for uid, limit in LIMITS.items():
        rack.sk("credentials", "--user", f"{uid}:{uid}")
        shell(f"cd {rack.files} && mkdir {uid} && touch {uid}/sync && chown -R {uid}:{uid} {uid}")
        setting = ("quota", "set", "--user", uid, "--bytes", limit or "none")
        need(within(20, lambda setting=setting: rack.attempt(*setting)[0] == 0), "no quota")
    users = [User(uid) for uid in LIMITS]
    threads = [*users, threading.Thread(target=keep_snapshots, daemon=True)]
    for thread in threads:
        thread.start()
    while now() < SECONDS and len(findings) < 60:
        time.sleep(dice.uniform(1, 5))
        if FAULTS:
            fault, victim = dice.choice(FAULTS), dice.choice(rack.role("storage") * 4 + rack.role("manager"))
            say(f"{fault.__name__} {victim}"), fault(victim)
            counts["faults"] += 1
            time.sleep(1)
            if not rack.whole(90) and DISK >= 500:
                find(f"the rack is not whole: {rack.sk('status')}")
    stopping.set()
    for thread in threads:
        thread.join(160)
    if any(thread.is_alive() for thread in threads):
        find("a client never ended")
    else:
        time.sleep(4), check_the_end()
    say(dict(counts))
verdict(not findings, f"SEED={SEED}: {counts['faults']} faults, {len(findings)} findings {findings[:1]}")
