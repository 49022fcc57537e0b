#!/usr/bin/env python3
"""docs/promise-list.md, U1 to U3 and D1: a rack of the last release is upgraded with nothing lost.

OLD_SPLITKERNEL names that release's binary, which makes files, snapshots, quotas, shares, records and a queue.
By default the rack is then upgraded node by node, in an order drawn from SEED, under running, checkpointed and
suspended jobs, and jobs that share a mapped file. HOW chooses another way:

  back     all nodes but one are upgraded, downgraded, and upgraded again
  crash    compute nodes are killed and not drained, so jobs go on from the last release's checkpoints
  stopped  the whole rack is killed, and the new build opens its disks

CONTROL=1 installs the last release again in place of the new build."""

import hashlib
import json
import os
import random
import signal
import struct
import time
from functools import partial

import rack as harness
from rack import Rack, need, verdict, within

OLD = os.environ.get("OLD_SPLITKERNEL")
need(OLD, "set OLD_SPLITKERNEL")
NEW = OLD if os.environ.get("CONTROL") else harness.SK
HOW, SEED = os.environ.get("HOW", "rolling"), int(os.environ.get("SEED") or time.time())
dice, workers, mappers, snapshots, probes = random.Random(SEED), {}, [], {}, []
PROBE = """set -e; mkdir /rack/probe-$0; cd /rack/probe-$0; seq 200000 > /tmp/a; touch -d 2020-01-01 /tmp/a; sync /tmp/a
    cp -p /tmp/a draft; mv draft large; echo $0 > draft; flock draft mv draft small; ln small link; rm link"""


def expect(holds, what):
    if not holds:
        verdict(False, f"{what} (HOW={HOW} SEED={SEED})")


def must(*args):
    code, out, err = rack.attempt(*args)
    expect(code == 0, f"{' '.join(map(str, args))[:60]}: exit {code}: {(err or out)[-400:]}")
    return out


def info(job):
    return json.loads(must("jobs", "--json", job))[0]


def submit(*options):
    return must("submit", "--parsable", "--mem", "256M", "-D", "/rack", *options).strip()


def output(name):
    path = rack.files / f"out-{name}"
    return path.read_text() if path.exists() else must("logs", "--attempt", info(workers[name])["attempt"], workers[name])


def begin(kind, name, *options, slot=0):
    workers[name] = submit("-J", name, "--cache", "32M", *options, "--", "/usr/bin/python3", worker, kind, name, slot)
    expect(within(90, lambda: "1\n" in output(name)), f"{name} did not begin: {info(workers[name])['reason']}")


def finish(name):
    (rack.files / f"stop-{name}").touch()
    code, lines = rack.attempt("wait", workers[name])[0], output(name).splitlines()
    expect(code == 0, f"{name} failed: {info(workers[name])['reason']}: {lines[-3:]}")
    numbers = [str(number + 1) for number in range(int(lines[-2]))]
    whole_run = lines[-len(numbers) - 1 :] if HOW == "crash" and name == "checkpointed" else lines
    expect(whole_run == [*numbers, "done"], f"{name} has a wrong output")
    if name.startswith("writer"):
        expect((rack.files / f"ledger-{name}").read_text().split() == numbers, f"{name} has a wrong ledger")
    del workers[name]
    return len(numbers)


def begin_mapper(node):
    name = f"mapper-{len(mappers)}"
    begin("map", name, "-w", node, slot=len(mappers))
    mappers.append({"name": name, "node": node})


def finish_mapper(node):
    for mapper in mappers:
        if mapper["node"] == node and "rounds" not in mapper:
            mapper["rounds"] = finish(mapper["name"])


def describe(folder):
    found = {}
    for path in folder.rglob("*"):
        it = path.lstat()
        facts = [it.st_mode, it.st_uid, it.st_gid, it.st_nlink, it.st_size, it.st_mtime_ns, it.st_ctime_ns]
        if path.is_symlink():
            facts.append(os.readlink(path))
        elif path.is_file():
            facts += [hashlib.sha256(path.read_bytes()).digest(), [os.getxattr(path, key) for key in os.listxattr(path)]]
        found[path.relative_to(folder)] = facts
    return found


def change_and_snapshot(name):
    for path in dice.sample(sorted(tree.glob("*/file-*")), 6):
        if dice.random() < 0.3:
            path.rename(path.with_name(f"{path.name}+"))
        elif dice.random() < 0.3:
            path.unlink()
        else:
            with open(path, "r+b") as file:
                file.seek(dice.randrange(9000)), file.write(dice.randbytes(5000)), file.flush(), os.fsync(file)
    must("snapshot", "create", name)
    snapshots[name] = describe(rack.files / ".snapshots" / name / "tree")


def make_files():
    for number in range(60):
        path = tree / str(number % 7) / f"file-{number}"
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(dice.randbytes(dice.choice([0, 10, 3000, 5000, 150_000])))
        os.chown(path, 1001 + number % 2, 1001), os.setxattr(path, "user.note", b"%d" % number)
    (tree / "large").write_bytes(dice.randbytes(6 << 20))
    os.link(tree / "large", tree / "linked"), os.symlink("large", tree / "symbolic"), os.mkfifo(tree / "fifo")
    with open(tree / "sparse", "wb") as file:
        file.seek(5 << 20), file.write(b"end")
    (rack.files / "shared").write_bytes(bytes(16 * 4096))


def settings():
    quotas = [line.split()[:3] for line in must("quota").splitlines() if "/" in line]
    accounts = must("sacct", "-nPX", "-j", ",".join(ended), "-o", "JobID,State,ExitCode,Start,End,NodeList")
    # The order of `quota` follows the use, which changes.
    limits = sorted([line[0], *(cell.split("/")[-1] for cell in line if "/" in cell)] for line in quotas)
    return limits, accounts, [must("logs", job) for job in ended]


def stop(pid, how=signal.SIGTERM):
    os.kill(pid, how)
    need(within(30, lambda: not os.path.exists(f"/proc/{pid}/exe")), "a process did not stop")
    time.sleep(0.3)


def mount_pid():
    return int((rack.dir / "run/mount.pid").read_text().split()[0])


def has_resumed(job, attempt):
    found = info(job)
    return found["attempt"] == attempt + 1 and found["resumed"] and found["checkpoint"]


def install(node, binary):
    print(f"{time.monotonic() - began:.0f} s: {node} gets the {'old' if binary == OLD else 'new'} build", flush=True)
    is_compute, victims = node.startswith("compute"), {}
    if is_compute:
        finish_mapper(node)
        if HOW == "crash":
            running = [info(job) for name, job in workers.items() if "suspended" not in name]
            victims = {it["id"]: it["attempt"] for it in running if it["node"] == node}
            for job in victims:
                must("checkpoint", job)
        else:
            must("drain", node)
    stop(rack.pid(node), signal.SIGKILL if HOW == "crash" else signal.SIGTERM)
    harness.SK = binary
    must("start", node)
    harness.SK = NEW
    expect(rack.whole(120), f"the rack is not whole after {node}: {rack.status()['problems']}")
    for job, attempt in victims.items():
        expect(within(90, partial(has_resumed, job, attempt)), f"no resume: {info(job)}")
    if is_compute:
        begin_mapper(node)
    probes.append(f"{len(probes)}")
    must("run", "--mem", "64M", "-w", dice.choice(rack.role("compute")), "--", "sh", "-c", PROBE, probes[-1])
    if dice.random() < 0.4:
        change_and_snapshot(f"during-{len(probes)}")
    must("checkpoint", workers["checkpointed"])
    must("scontrol", "update", f"JobId={array}_[2-4]", f"TimeLimit={10 + len(probes)}")


def roll():
    begin("keep", "checkpointed", "--requeue", "-o", "out-checkpointed")
    begin("keep", "logging", "--requeue")
    begin("write", "writer", "--requeue", "-o", "out-writer", "--open-mode=truncate")
    begin("keep", "suspended", "-o", "out-suspended")
    begin("write", "writer-suspended", "--requeue")
    must("suspend", workers["suspended"], workers["writer-suspended"])
    must("scancel", "-s", "CONT", workers["suspended"])
    must("checkpoint", workers["checkpointed"], workers["logging"], workers["writer"])
    for node in rack.role("compute"):
        begin_mapper(node)
    order = [node["name"] for node in rack.nodes()]
    dice.shuffle(order)
    stop(mount_pid())
    harness.SK = NEW
    must("up")
    if HOW == "back":
        # A job on an upgraded node moves only to another such, so only one compute node takes part.
        some = [node for node in order if node not in ("compute-0", "compute-1")]
        for node in some:
            install(node, NEW)
        for node in dice.sample(some, len(some)):
            install(node, OLD)
    for node in order:
        install(node, NEW)


harness.SK, began = OLD, time.monotonic()
with Rack(compute=3, memory=3, storage=4) as rack:
    tree, worker = rack.files / "tree", rack.put("upgrade_worker.py")
    make_files()
    need(within(20, lambda: rack.attempt("quota", "set", "--user", 1001, "--bytes", "1G")[0] == 0), "no quota")
    must("quota", "set", "--user", 1002, "--files", 500)
    must("shares", "set", "--user", 1001, "--shares", 7)
    change_and_snapshot("first"), change_and_snapshot("second")
    ended = [submit("--wrap", f"echo ended {code}; exit {code}") for code in (0, 3)]
    rack.attempt("wait", *ended)
    array = submit("--hold", "-a", "0-5%2", "--wrap", "echo $SLURM_ARRAY_TASK_ID >> ran")
    dependent = submit("-d", f"afterok:{array}", "--wrap", "echo last >> ran")
    before, version = settings(), must("status").split("Version")[1].split()[0]
    if HOW == "stopped":
        for pid in [mount_pid(), *(node["pid"] for node in rack.nodes())]:
            os.kill(pid, signal.SIGKILL)
        harness.SK = NEW
        rack.down()
        must("up")
    else:
        roll()
    if NEW != OLD:
        has_risen = within(60, lambda: must("status").split("Version")[1].split()[0] != version)
        expect(has_risen, f"the version did not rise: {must('status')}")
    for name in list(workers):
        if "suspended" in name:
            must("resume", workers[name])
            seen = output(name)
            expect(within(60, lambda name=name, seen=seen: output(name) != seen), f"{info(workers[name])}")
        if "mapper" not in name:
            must("move", workers[name])
            finish(name)
    for node in rack.role("compute"):
        finish_mapper(node)
    must("scontrol", "release", array)
    must("wait", array, dependent)
    for restarted in (False, True):
        expect(sorted((rack.files / "ran").read_text().split()) == [*"012345", "last"], "the queue did not run once")
        expect(settings() == before, f"quotas, records or logs changed from {before} to {settings()}")
        expect(describe(tree) == list(snapshots.values())[-1], "the files changed")
        for name, contents in snapshots.items():
            print(f"{time.monotonic() - began:.0f} s: reading snapshot {name}", flush=True)
            expect(describe(rack.files / ".snapshots" / name / "tree") == contents, f"snapshot {name} changed")
        for probe in probes:
            folder = rack.files / f"probe-{probe}"
            found = (folder / "small").read_text(), len((folder / "large").read_text().split())
            expect(found == (f"{probe}\n", 200000), f"{folder.name} is wrong")
        shared, rounds = (rack.files / "shared").read_bytes(), tuple(mapper["rounds"] for mapper in mappers)
        for at in range(0, len(shared), 4096):
            expect(struct.unpack_from(f"{len(rounds)}Q", shared, at) == rounds, "stores to a mapping were lost")
        owned = sum(path.lstat().st_uid == 1002 for path in tree.rglob("*"))
        expect(f" {owned}/500" in must("quota"), f"a user has {owned} files, but: {must('quota')}")
        expect(not any("panicked" in log.read_text() for log in rack.dir.glob("logs/*")), "a node panicked")
        if not restarted:
            must("down"), must("up")
verdict(True, f"nothing was lost (HOW={HOW} SEED={SEED})")
