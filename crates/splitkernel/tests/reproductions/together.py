#!/usr/bin/env python3
"""Records what clients send and get back while one node after another fails, and checks the record.

together.py [SECONDS [SEED [FAULTS [KINDS]]]]     FAULTS is a pattern, as in 'storage.*kill'

Three compute nodes and a login mount take turns at files under six kinds of lock (F13, F14, N73, N77),
store to their own words of mapped files (F11, F22, F32), race to rename tokens (F6, F7, F31) and append
to logs (F1, F2, F8). Batch jobs of a user near a quota rewrite their files through checkpoints, moves,
suspensions and requeues (G4, G9, G12, N12, N38), or share ledgers and a database (G6, F9, F24).
Snapshots are taken meanwhile (B1, B2).
CONTROL=1 leaves the faults out. RECORD names a file for the record."""

import collections
import contextlib
import ctypes
import hashlib
import itertools
import json
import os
import random
import re
import shutil
import signal
import socket
import sqlite3
import subprocess as sp
import sys
import threading
import time

import together_client as client
from rack import HERE, NetworkRack, need, shell, verdict, within
from together_client import ROWS, SLOTS, apply, difference, pack, unpack

DEFAULTS = [
    "60",
    "1",
    ".",
    "turns,stripes,tokens,gossip,appends,chain,alone,teller,teller,snapshots",
]
SECONDS, SEED, FAULTS, KINDS = sys.argv[1:] + DEFAULTS[len(sys.argv) - 1 :]
KINDS, USER, LOGIN, PYTHON = (
    KINDS.split(","),
    1001,
    SLOTS - 1,
    ["/usr/bin/python3", "-BES"],
)
record, recording, stop, findings = [], threading.Lock(), threading.Event(), []


def note(kind, **facts):
    with recording:
        record.append(dict(kind=kind, place=len(record), time=time.time(), **facts))
        return len(record) - 1


def events(kind):
    return [event for event in record if event["kind"] == kind]


def expect(holds, promise, what):
    if not holds:
        findings.append(f"{promise}: {what() if callable(what) else what}")


def thread(work, *args):
    (started := threading.Thread(target=work, args=args, daemon=True)).start()
    return started


def listen(listener):
    def serve(link):
        with link, contextlib.suppress(OSError, ValueError):
            for line in link.makefile():
                link.sendall(b"%d\n" % note(**json.loads(line)))

    while True:
        thread(serve, listener.accept()[0])


def prepare(top):
    for folder in [
        "turns",
        "stripes",
        "batch",
        "chains",
        "appends",
        *(f"tokens/{i}" for i in range(client.FOLDERS)),
    ]:
        (top / folder).mkdir(parents=True)
    for name in [*client.LOCKS, "flock-beside.lock", "lockf-beside.lock"]:
        (top / "turns" / name).touch()
    for name in range(client.STRIPED):
        (top / f"stripes/{name}").write_bytes(bytes(8 * SLOTS * ROWS))
    for token in range(client.TOKENS):
        (top / f"tokens/0/{token}-0").touch()
    for slot in range(SLOTS):
        (top / f"gossip/{slot}").mkdir(parents=True)
        (top / f"gossip/{slot}/log").touch()
    for name in client.LEDGERS:
        (top / "batch" / name).touch()
    shell(f"cd {top} && touch appends/0 appends/1 && chown -R {USER}:{USER} */")


def load(slot):
    rng, lock = random.Random(f"{SEED} {slot}"), rack.files / "turns/symlink.lock"
    kinds = ",".join(kind for kind in KINDS if hasattr(client.Client, kind))
    while kinds and not stop.wait(0.3):
        name = str(note("run", slot=slot))
        arguments = [f"{SEED}-{name}", str(slot), str(rng.uniform(8, 25)), kinds]
        if slot == LOGIN:
            program = [
                "timeout",
                "-sKILL",
                "150",
                *PYTHON,
                HERE / "together_client.py",
                rack.files,
            ]
            done = sp.run(
                ["env", f"CLIENT={name}", *program, *arguments],
                capture_output=True,
                text=True,
            )
            status, errors = done.returncode, done.stderr
        else:
            program = [
                "env",
                f"CLIENT={name}",
                *PYTHON,
                "/rack/together_client.py",
                "/rack",
            ]
            options = ["-w", f"compute-{slot}", "--mem=200M"]
            status, _, errors = rack.attempt(
                "run", *options, "--", *program, *arguments, timeout=150
            )
        note("ran", slot=slot, began=int(name), status=status, errors=errors[-400:])
        with contextlib.suppress(FileNotFoundError):
            if os.readlink(lock) == name:
                lock.unlink()


def batch(stream):
    rng, user = (
        random.Random(f"{SEED} batch {stream}"),
        dict(user=USER, group=USER, extra_groups=[]),
    )
    while not stop.wait(0.3):
        name, steps = note("submitting"), rng.choice([200, 500])
        options = ["--parsable", "--mem=100M", "-D", "/rack/batch", "-o", f"{name}.out"]
        options += [
            "--checkpoint-every=0:03",
            f"--open-mode={rng.choice(['append', 'truncate'])}",
        ]
        line = f"{' '.join(PYTHON)} /rack/together_client.py /rack/batch {SEED}-{name} {KINDS[stream]} {steps}"
        status, job, errors = rack.attempt("sbatch", *options, "--wrap", line, **user)
        note(
            "submitted",
            name=name,
            status=status,
            errors=errors,
            job=(job := job.strip()),
        )
        if status != 0:
            continue
        waiter = rack.spawn("wait", "--json", job)
        while (
            not within(rng.uniform(1, 9), lambda w=waiter: w.poll() is not None)
            and time.monotonic() < end
        ):
            choices = [
                ["checkpoint"],
                ["move"],
                ["suspend", "resume"],
                ["scontrol requeue"],
            ]
            for command in rng.choices(choices, [6, 8, 6, 1])[0]:
                status, _, errors = rack.attempt(*command.split(), job)
                note(
                    "command",
                    command=command,
                    job=job,
                    status=status,
                    errors=errors[-200:],
                )
        within(150, lambda w=waiter: w.poll() is not None), waiter.kill()
        report = json.loads(waiter.communicate()[0] or "[{}]")[0]
        note(
            "batch", name=name, steps=steps, job=job, work=KINDS[stream], report=report
        )


def login_teller():
    while "teller" in KINDS and not stop.is_set():
        arguments = [rack.files / "batch", str(note("telling")), "teller", "200"]
        done = sp.run(
            [*PYTHON, HERE / "together_client.py", *arguments],
            capture_output=True,
            text=True,
        )
        note("told", text=done.stdout)
        expect(
            done.returncode == 0,
            "F13",
            f"a login machine's teller: {(done.stdout + done.stderr)[-300:]}",
        )


def view(top):
    return dict(
        turns={
            name: pack((top / "turns" / name).read_bytes()) for name in client.LOCKS
        },
        stripes=[
            pack((top / f"stripes/{name}").read_bytes())
            for name in range(client.STRIPED)
        ],
        chains={
            folder.name: [path.stat().st_size for path in sorted(folder.iterdir())]
            for folder in sorted(top.glob("chains/*"), key=lambda path: int(path.name))[
                -6:
            ]
        },
        tokens=sorted(path.name for path in top.glob("tokens/*/*")),
        logs=[pack((top / f"gossip/{slot}/log").read_bytes()) for slot in range(SLOTS)],
    )


def snapshots(_):
    kept = []
    while not stop.wait(12 if "alone" in KINDS else 1):
        began = note("snapshotting")
        if rack.attempt("snapshot", "create", began)[0] == 0:
            ended = note("snapshot")
            kept.append((began, view(rack.files / f".snapshots/{began}")))
            note("view", began=began, ended=ended, **kept[-1][1])
        if len(kept) > 2:
            name, before = kept.pop(0)
            expect(
                view(rack.files / f".snapshots/{name}") == before,
                "B2",
                f"snapshot {name} has changed",
            )
            rack.attempt("snapshot", "delete", name)


def brief_snapshots(_):
    while not stop.wait(1):
        began, name = time.monotonic(), f"brief-{note('brief snapshot')}"
        rack.attempt("snapshot", "create", name)
        expect(
            time.monotonic() - began < 45,
            "N33",
            f"{name} took {time.monotonic() - began:.0f} s",
        )
        rack.attempt("snapshot", "delete", name)


def strike(rng):
    leaders = [
        node["name"]
        for node in rack.status()["nodes"]
        if node["details"].get("names_leader")
    ]
    names = [*rack.address, *rack.role("compute"), *leaders * 5]
    kinds = ["kill", "wipe", "pause", "stutter", "cut", "half-cut"]
    name, kind = rng.choice(
        [
            it
            for it in itertools.product(names, kinds)
            if re.search(FAULTS, " ".join(it))
        ]
    )
    began, seconds = note("fault", node=name, fault=kind), rng.choice([0.5, 1.5, 3, 7])
    if kind in ("kill", "wipe"):
        rack.kill(name), rack.monitors[name].wait()
        if kind == "wipe":
            shutil.rmtree(rack.dir / name, ignore_errors=True)
        time.sleep(seconds / 2), rack.start(name)
    elif kind in ("pause", "stutter"):
        for pause in [seconds] if kind == "pause" else [0.7] * 5:
            rack.kill(name, signal.SIGSTOP), time.sleep(pause)
            rack.kill(name, signal.SIGCONT), time.sleep(0.1)
    else:
        peers = [
            peer
            for peer in (rack.address if kind == "cut" else rack.role("storage"))
            if peer != name
        ]
        rack.cut(name, peers if kind == "cut" else rng.sample(peers, rng.randint(1, 2)))
        time.sleep(seconds), rack.mend()
    time.sleep(1.5)
    if not rack.whole(
        15
    ):  # A node that keeps failing is kept out for minutes, unless it is restarted.
        for sick in [node["name"] for node in rack.nodes() if node["state"] == "sick"][
            :1
        ]:
            rack.kill(sick), rack.monitors[sick].wait(), rack.start(sick), time.sleep(2)
            note("mended", node=sick, began=began)
    is_whole = rack.whole(90)
    note("mended", node=name, began=began)
    expect(
        is_whole,
        "R4",
        lambda: f"not whole after {kind} of {name}: {rack.status()['problems']}",
    )
    return is_whole


def states_of(turn):
    states = [bytearray(unpack(turn["found"]))]
    for change in turn["changes"]:
        states += [bytearray()] * (change[0] == "anew")
        states.append(bytearray(states[-1]))
        apply(states[-1], change)
    return states


def is_mixture(found, states):
    padded = [state.ljust(len(found), b"\xff") for state in states]
    return found in states or (
        len(found) <= max(map(len, states))
        and all(byte in others for byte, *others in zip(found, *padded, strict=False))
    )


def check_turns():
    leaving, left = (
        {event["turn"]: event for event in events(kind)} for kind in ("leaving", "left")
    )
    for name in client.LOCKS:
        turns, possible, last = (
            [turn for turn in events("turn") if turn["file"] == name],
            [b""],
            None,
        )
        for turn in turns:
            states, place = states_of(turn), turn["place"]
            # A holder that never left may have been fenced before it even told of its turn.
            if place not in left:
                possible += states
                continue
            where = f"{name}, turn {place} of machine {turn['slot']} after {last}"
            expect(
                last is None or leaving[last]["place"] < place,
                "F13",
                f"two holders: {where}",
            )
            if not (
                states[0] in possible
                or len(possible) > 1
                and is_mixture(states[0], possible)
            ):
                expect(
                    False,
                    "F14",
                    f"{where}, by {turn['how']}: {difference(possible[-1], states[0])}",
                )
            if (how := leaving[place]["how"]) and (
                found := unpack(leaving[place]["found"])
            ) != states[-1]:
                expect(
                    False,
                    "N73",
                    f"{where}, {turn['changes']}, by {how}: {difference(states[-1], found)}",
                )
            possible, last = [states[-1]], place
        for seen in events("view"):
            done = [
                it["place"]
                for it in turns
                if left.get(it["place"], seen)["place"] < seen["began"]
            ]
            during = [
                it for it in turns if max(done, default=0) < it["place"] < seen["ended"]
            ]
            states = [states_of(record[done[-1]])[-1] if done else b""]
            states += [state for turn in during for state in states_of(turn)]
            expect(
                is_mixture(unpack(seen["turns"][name]), states),
                "B1",
                f"{name} in view {seen['place']}",
            )


def check_stripes():
    reads = collections.defaultdict(list)
    for read in events("stripes"):
        reads[read["began"]].append((read, read["file"], read["found"]))
    for seen in events("view"):
        reads[seen["began"]] += [(seen, *it) for it in enumerate(seen["stripes"])]
    floors = [[0] * SLOTS * ROWS for _ in range(client.STRIPED)]
    words = {
        (it["file"], it["place"]): range(
            it["rows"][0] * SLOTS + it["slot"], it["rows"][1] * SLOTS, SLOTS
        )
        for it in events("stripe")
    }
    for event in record:
        if event["kind"] == "striped":
            name = record[event["value"]]["file"]
            for at in words[name, event["value"]]:
                floors[name][at] = event["value"]
        for read, name, found in reads.get(event["place"], ()):
            wrong = [
                (at, floors[name][at], value)
                for at, value in enumerate(memoryview(unpack(found)).cast("Q"))
                if value < floors[name][at]
                or value
                and at not in words.get((name, value), ())
            ]
            where = f"read {read['place']} of machine {read.get('slot')}"
            expect(
                len(unpack(found)) == 8 * SLOTS * ROWS,
                "F11",
                f"{where} has another size",
            )
            expect(
                not wrong,
                "F11",
                f"{where}: {len(wrong)} words (at, synced, found): {wrong[:3]}",
            )


def check_tokens():
    taken, missed = {}, {event["new"] for event in events("missed")}
    for event in events("took"):
        expect(
            taken.setdefault(event["old"], event) is event,
            "F7",
            f"two won {event['old']}",
        )
    for seen in events("listed") + events("view"):
        for name in seen.get("names", seen.get("tokens")):
            expect(
                name not in missed,
                "F7",
                f"the rename to {name} failed, and took effect",
            )
            expect(
                taken.get(name, seen)["place"] > seen["began"],
                "F6",
                f"{seen['place']} still has {name}",
            )
    for seen in events("view"):
        tokens = sorted(int(name.split("-")[0]) for name in seen["tokens"])
        expect(
            tokens == list(range(client.TOKENS)),
            "B1",
            f"view {seen['place']} has {seen['tokens']}",
        )


def check_gossip():
    failed = [run for run in events("ran") if run["status"] != 0]
    lasting = [
        said
        for said in events("said")
        if said["is_synced"]
        or not any(
            it["slot"] == said["slot"] and it["began"] < said["began"] < it["end"]
            for it in failed
        )
    ]
    for seen in events("view"):
        logs = list(map(unpack, seen["logs"]))
        for slot, log in enumerate(logs):
            where = f"log {slot} in view {seen['place']}"
            try:
                lines = list(map(json.loads, log.splitlines()))
            except ValueError:
                expect(False, "F12", f"{where} is garbled")
                continue
            offsets = itertools.accumulate(map(len, log.splitlines(True)), initial=0)
            for (began, sizes), offset in zip(lines, offsets, strict=False):
                expect(
                    sizes[str(slot)] == offset,
                    "F8",
                    f"{where} has {began} at {offset}, after {sizes}",
                )
                is_closed = all(
                    size <= len(logs[int(other)]) for other, size in sizes.items()
                )
                expect(is_closed, "B1", f"{where} has {began}, but not all that it saw")
            due = {
                it["began"]
                for it in lasting
                if it["slot"] == slot and it["place"] < seen["began"]
            }
            lost = sorted(due - {began for began, _ in lines})
            expect(not lost, "F2", f"{where} lacks {lost[:5]}")


def check_appends():
    for name in range(2):
        words = (rack.files / f"appends/{name}").read_bytes().split()
        runs = [(int(word), len(list(run))) for word, run in itertools.groupby(words)]
        expect(
            len(dict(runs)) == len(runs),
            "F12",
            f"log {name} has an append twice, or in pieces",
        )
        expect(
            all(record[at].get("count") == count for at, count in runs),
            "F12",
            "an append is not whole",
        )
        lost = {it["number"] for it in events("appended") if it["file"] == name} - set(
            dict(runs)
        )
        expect(not lost, "F1", f"log {name} lacks {sorted(lost)[:5]}")
    for tail in events("tail"):
        expect(0 not in unpack(tail["found"]), "F20", f"read {tail['place']} has zeros")


def check_chains():
    ended = {str(run["began"]) for run in events("ran") if run["status"] == 0}
    for seen in events("view"):
        for name, sizes in seen["chains"].items():
            has_existed = (
                sizes == sorted(sizes, reverse=True)
                and sum(sizes[:1]) - sum(sizes[-1:]) <= 1
            )
            expect(
                has_existed or name not in ended,
                "B1",
                f"view {seen['place']}, run {name}: {sizes}",
            )


def check_ledgers():
    texts = [it["text"] for it in events("told")] + [
        it.read_text() for it in rack.files.glob("batch/*.out")
    ]
    for name in client.LEDGERS:
        if name == "sqlite" and (rack.files / "batch" / name).stat().st_size:
            with contextlib.closing(
                sqlite3.connect(rack.files / "batch" / name)
            ) as base:
                lines = [line for (line,) in base.execute("select line from lines")]
                expect(
                    base.execute("pragma integrity_check").fetchone() == ("ok",),
                    "F24",
                    "it is damaged",
                )
        else:
            lines = (rack.files / "batch" / name).read_text().splitlines(True)
        for line, offset in zip(
            lines, itertools.accumulate(map(len, lines), initial=0), strict=False
        ):
            expect(
                line.startswith(f"{name} {offset} "), "F13", f"{line!r} is at {offset}"
            )
            note(name)
        lost = set(re.findall(rf"{name} \d+ \w{{8}}\n", "".join(texts))) - set(lines)
        expect(not lost, "F9", f"lines are lost after their unlock: {sorted(lost)[:5]}")


def check_jobs():
    for run in events("ran"):
        # A fenced job can talk on until its node is mended.
        faults = [
            it for it in events("mended") if it["node"] == f"compute-{run['slot']}"
        ]
        faults = [
            it["place"]
            for it in faults
            if it["began"] < run["place"] and run["began"] < it["place"]
        ]
        run["end"] = max([run["place"], *faults])
        expect(
            (run["status"] == 0 and "WRONG" not in run["errors"])
            or faults
            and run["status"],
            "W2",
            run,
        )
    for error in events("error"):
        expect(False, "W1", error)
    for job in events("batch"):
        out = rack.files / f"batch/{job['name']}.out"
        text, state = (
            out.read_text() if out.exists() else "",
            str(job["report"].get("state")),
        )
        expect(
            "WRONG" not in text and "Error" not in text,
            "G12",
            f"job {job['job']}: {text[-400:]}",
        )
        if job["report"].get("exit_code") != 0:
            expect(
                job["report"].get("attempt", 0) >= 3,
                "W2",
                f"job {job['job']} is {state}: {job['report']}",
            )
            continue
        if job["work"] != "alone":
            continue
        files = [
            rack.files / f"batch/{SEED}-{job['name']}-{number}" for number in range(3)
        ]
        sums = " ".join(hashlib.md5(file.read_bytes()).hexdigest() for file in files)
        whole = (
            "".join(f"step {step}\n" for step in range(job["steps"])) + f"end {sums}\n"
        )
        expect(
            text.endswith(whole),
            "N12",
            f"the output or files of job {job['job']}: {text[-200:]}",
        )


threading.excepthook = lambda error: expect(False, "the driver", repr(error.exc_value))
need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
shell("mount --make-rprivate /")
settings = ["trusted_network = true", *['file_cache = "48M"'] * (int(SEED) % 2)]
with NetworkRack(
    compute=3,
    memory=3,
    storage=3 + int(SEED) // 2 % 2,
    node_memory="4G",
    settings=settings,
) as rack:
    rack.files.mkdir()
    with open(rack.dir / "mount.log", "w") as log:
        rack.spawn("mount", rack.files, stdout=log, stderr=log)
    try:
        need(within(30, lambda: os.path.ismount(rack.files)), "no login mount")
        rack.put("together_client.py"), prepare(rack.files)
        rack.sk("credentials", "--user", f"{USER}:{USER}")
        rack.sk(
            "quota",
            "set",
            "--user",
            USER,
            "--bytes",
            "120M" if int(SEED) % 3 else "10G",
        )
        thread(listen, socket.create_server(client.DRIVER))
        threads = [thread(load, slot) for slot in range(SLOTS)] + [thread(login_teller)]
        others = {
            "alone": batch,
            "teller": batch,
            "snapshots": snapshots,
            "brief": brief_snapshots,
        }
        threads += [
            thread(others[kind], number)
            for number, kind in enumerate(KINDS)
            if kind in others
        ]
        rng, end = random.Random(SEED), time.monotonic() + float(SECONDS)
        while not stop.wait(rng.uniform(1, 4)) and time.monotonic() < end:
            if not os.environ.get("CONTROL") and not strike(rng):
                break
        stop.set()
        for started in threads:
            started.join()
        note("view", began=(last := note("end")), ended=last, **view(rack.files))
        if path := os.environ.get("RECORD"):
            with open(path, "w") as file:
                file.writelines(json.dumps(event) + "\n" for event in record)
        check_jobs(), check_turns(), check_stripes(), check_tokens(), check_gossip()
        check_appends(), check_chains(), check_ledgers()
    finally:
        sp.run(["umount", "-l", rack.files])
    done = [it.get("command", it["kind"]) for it in record if it.get("status", 0) == 0]
    print(dict(collections.Counter(done)), *findings[:40], sep="\n")
    resumed = sum(bool(job["report"].get("resumed")) for job in events("batch"))
    counts = f"{len(record)} events, {len(events('fault'))} faults and {resumed} resumed jobs"
    verdict(not findings, f"seed {SEED}: {len(findings)} findings in {counts}")
