#!/usr/bin/env python3
"""Runs the mix's jobs under `sbatch` with a small cache and frequent checkpoints, kills nodes at seeded points, and compares outputs.

A first run of each job shows how long it takes. In each further run, a memory node and then the job's compute node are killed,
once anywhere in that time and once in its last third. Both nodes are then started again. Run it as root, under `taskset`.
It exits 0 only if every run gave the native output."""

import argparse
import hashlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

JOBS = "sort,polars,matmul,xz,duckdb,sqlite,pagerank,jvm,pool"
JOB_ENVIRONMENT = {"PATH": "/usr/bin:/bin", "HOME": "/tmp"}
MIB = 1 << 20

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("splitkernel", type=os.path.abspath)
parser.add_argument("data", type=Path, help="keeps the jobs' data and native outputs, and uses those that it finds")
parser.add_argument("--jobs", default=JOBS)
parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
parser.add_argument("--scale", type=float, default=0.25)
parser.add_argument("--cache", type=int, default=25, help="in percent of the native peak")
parser.add_argument("--every", default="0:02", help="the time between checkpoints")
parser.add_argument("--runs", type=int, default=1, help="runs of each job with kills")
parser.add_argument("--time-limit", type=int, default=600)
parser.add_argument("--workloads", type=Path, default=Path("workloads"))
options = parser.parse_args()


def digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest() if path.exists() else "no output"


def tree_bytes(pid: int) -> int:
    """The proportional sizes of a process and its descendants, without their mapped files."""
    try:
        lines = Path(f"/proc/{pid}/smaps_rollup").read_text().splitlines()
        children = [it for path in Path(f"/proc/{pid}/task").glob("*/children") for it in path.read_text().split()]
    except OSError:
        return 0
    own = sum(int(line.split()[1]) << 10 for line in lines if line.startswith(("Pss_Anon:", "Pss_Shmem:")))
    return own + sum(tree_bytes(int(child)) for child in children)


def prepare(name: str) -> tuple[Path, dict[str, Any]]:
    folder = options.data / f"{name}-at-{options.scale}"
    record = Path(f"{folder}.json")
    if not record.exists():
        shutil.rmtree(folder, ignore_errors=True)
        subprocess.run([options.workloads / "mix/prepare", name, str(options.seed), str(options.scale), folder], check=True)
        native, peak = subprocess.Popen(["sh", "run"], cwd=folder, env=JOB_ENVIRONMENT), 0
        while native.poll() is None:
            peak = max(peak, tree_bytes(native.pid))
            time.sleep(0.02)
        if native.returncode:
            sys.exit(f"{name} failed natively")
        record.write_text(json.dumps({"seed": options.seed, "peak": peak, "digest": digest(folder / "output")}))
        (folder / "output").unlink()
    return folder, json.loads(record.read_text())


class Rack:
    def __init__(self, folder: Path) -> None:
        self.folder, self.has_failed = folder, False

    def ask(self, *arguments: object) -> str:
        command = [options.splitkernel, "--rack", self.folder, *arguments]
        return subprocess.check_output([str(it) for it in command], text=True, env=JOB_ENVIRONMENT, cwd="/", timeout=180)

    def json(self, *arguments: object) -> Any:
        return json.loads(self.ask(*arguments, "--json"))

    def kill(self, name: str) -> None:
        os.kill(next(node["pid"] for node in self.json("nodes") if node["name"] == name), signal.SIGKILL)

    def is_whole(self) -> bool:
        return all(node["state"] == "up" for node in self.json("nodes")) and self.json("status")["fully_replicated"]


@contextmanager
def new_rack(reservation: int) -> Iterator[Rack]:
    rack = Rack(Path(tempfile.mkdtemp(prefix="mix-", dir="/var/tmp")))
    try:
        rack.ask("up", "--compute", 2, "--node-cache", f"{reservation}M", "--node-memory", f"{3 * reservation}M")
        yield rack
    except BaseException:
        rack.has_failed = True
        raise
    finally:
        rack.ask("down", "--force")
        if rack.has_failed:
            print("    logs are in", shutil.move(rack.folder / "logs", f"{rack.folder}-logs"))
        shutil.rmtree(rack.folder)


def run(rack: Rack, source: Path, resources: str, points: list[float], chance: random.Random) -> tuple[str, float, list[str]]:
    """Returns the output's digest or why there is none, the seconds of work that were kept, and what happened.

    It takes each of the points, in seconds of work, off the list when it kills there."""
    folder = rack.folder / "files/job"
    shutil.copytree(source, folder)
    arguments = f"--parsable {resources} --checkpoint-every {options.every} -D /rack/job --wrap".split()
    job = rack.ask("sbatch", *arguments, "sh run").strip()
    began = looked = time.monotonic()
    story: list[str] = []
    killed: list[str] = []
    worked = saved = compute_due = 0.0
    attempt, checkpoint, checkpoints = 0, None, 0
    while (row := rack.json("jobs", job)[0])["state"] in ("PENDING", "RUNNING", "COMPLETING"):
        now = time.monotonic()
        step, looked = now - looked, now
        if now - began > options.time_limit:
            break
        # A new attempt is listed as running while its node is still finding out whether it can resume.
        is_running = row["state"] == "RUNNING" and (row["attempt"] == 0 or row["resumed"] or row["began_again"])
        if is_running and row["attempt"] > attempt:
            attempt, worked = row["attempt"], saved if row.get("resumed") else 0.0
            story.append(f"resumed from {saved:.1f} s" if row.get("resumed") else f"began again ({row.get('began_again')})")
            saved = worked
        if is_running and len(killed) < 2:
            worked += step
            if row.get("checkpoint") not in (None, checkpoint):
                checkpoint, saved, checkpoints = row["checkpoint"], worked, checkpoints + 1
            if killed and now >= compute_due:
                killed.append(row["node"])
                rack.kill(killed[-1])
                story.append(f"{killed[-1]} killed at {worked:.1f} s{'' if row['checkpoint'] else ', with no checkpoint listed'}")
            elif not killed and points and worked >= points[0] and rack.is_whole():
                killed.append(f"memory-{chance.randrange(3)}")
                rack.kill(killed[-1])
                story.append(f"{killed[-1]} killed at {worked:.1f} s")
                points.pop(0)
                compute_due = now + chance.choice([0, 0.1, 0.5, 2]) * chance.random()
        elif len(killed) == 2 and is_running and row["node"] != killed[1]:
            while killed:
                rack.ask("start", killed.pop())
        time.sleep(0.1)
    for name in killed:
        rack.ask("start", name)
    story.append(f"{checkpoints} checkpoints seen, ended after {time.monotonic() - began:.0f} s")
    if row["state"] != "COMPLETED":
        log = folder / f"slurm-{job}.out"
        return f"{row['state']}: {row.get('reason')}: {log.read_text()[-500:] if log.exists() else ''}", worked, story
    output = digest(folder / "output")
    rack.ask("run", "--", "rm", "-r", "/rack/job")
    return output, worked, story


def check(name: str) -> bool:
    source, native = prepare(name)
    cache, reservation = max(16, native["peak"] * options.cache // 100 // MIB), max(512, native["peak"] * 3 // 2 // MIB)
    resources = f"-c {min(4, len(os.sched_getaffinity(0)))} --mem {reservation}M --cache {cache}M"
    print(f"{name}: data of seed {native['seed']}, peak {native['peak'] // MIB}M, {resources}", flush=True)
    chance, length = random.Random(f"{options.seed} {name}"), 0.0
    with new_rack(reservation) as rack:
        runs_left = options.runs
        for _ in range(1 + 2 * options.runs):
            points = sorted([chance.random() * length, chance.uniform(2 / 3, 1) * length]) if length else []
            output, worked, story = run(rack, source, resources, points, chance)
            rack.has_failed = output != native["digest"]
            print(f"  {f'FAILED ({output})' if rack.has_failed else 'right'}: {worked:.1f} s of work; {'; '.join(story)}", flush=True)
            if rack.has_failed:
                return False
            # A run that has ended before its late kill is made once more, with earlier points.
            runs_left -= bool(length and not points)
            length = min(length, worked) if length else worked
            if not runs_left:
                break
    return True


signal.signal(signal.SIGTERM, lambda *_: sys.exit("stopped"))
print("seed", options.seed, flush=True)
results = [check(name) for name in options.jobs.split(",")]
sys.exit(not all(results))
