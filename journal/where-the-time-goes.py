#!/usr/bin/env python3
"""One wave of the mix on a rack of separate machines, with a job on each compute node. See where-the-time-goes.md.

Each machine writes its records to the current folder, and `table` reads a folder with one such folder for each machine."""

import argparse
import hashlib
import json
import socket
import socketserver
import statistics
import subprocess
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

PREPARE = Path(__file__).resolve().parent.parent / "workloads/mix/prepare"
# The native peaks of docs/performance.md, in GiB.
PEAKS = dict(sort=0.7, polars=2.0, matmul=0.8, xz=0.6, duckdb=2.5, sqlite=0.6, pagerank=0.5, jvm=0.9, pool=1.5)
LINK_PORT, LINK_SECONDS = 7200, 8
Record = dict[str, Any]


def job_of(index: int) -> str:
    return list(PEAKS)[index % len(PEAKS)]


def on_rack(index: int, *words: str) -> list[str]:
    return ["splitkernel", "run", "-w", f"compute-{index}", *words]


def prepare(index: int, seed: int, folder: Path) -> None:
    """Makes this node's job, runs it natively three times, and copies its input to the rack."""
    subprocess.run([PREPARE, job_of(index), str(seed + index), "1", folder], check=True)
    times = []
    for _ in range(3):
        began = time.time()
        subprocess.run(["sh", "run"], cwd=folder, check=True)
        times.append(time.time() - began)
        digest = hashlib.md5((folder / "output").read_bytes()).hexdigest()
        (folder / "output").unlink()
    subprocess.run(on_rack(index, "--", "sh", "-ec", f"cp -r {folder} /rack/{index}; sync /rack/{index}/*"), check=True)
    Path("native.json").write_text(json.dumps(dict(seconds=statistics.median(times), digest=digest)))


def run(index: int, start: float, minutes: int) -> None:
    peak = PEAKS[job_of(index)] * 1024
    sizes = ["-c", "4", "--mem", f"{peak * 1.5 + 256:.0f}M", "--cache", f"{peak / 4:.0f}M", "-t", str(minutes)]
    script = "date +%s.%N; sh run; date +%s.%N"
    time.sleep(start - time.time())
    command = on_rack(index, *sizes, "--report", "report.json", "-D", f"/rack/{index}", "--", "sh", "-ec", script)
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    record: Record = dict(job=job_of(index), start=start, status=done.returncode, ended=time.time() - start)
    record["marks"] = [float(line) - start for line in done.stdout.split()]
    check = subprocess.run(on_rack(index, "--", "md5sum", f"/rack/{index}/output"), stdout=subprocess.PIPE, text=True)
    Path("run.json").write_text(json.dumps(record | dict(digest=check.stdout[:32])))


def sample(role: str, interface: str, seconds: int) -> None:
    """Each second: the machine's CPU ticks by state, the interface's bytes, and its busiest disk's time."""
    with open("samples.jsonl", "w", buffering=1) as out:
        for _ in range(seconds):
            ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
            moved = sum(int(Path(f"/sys/class/net/{interface}/statistics/{way}_bytes").read_text()) for way in ("rx", "tx"))
            disks = [line.split() for line in Path("/proc/diskstats").read_text().splitlines()]
            record = dict(role=role, at=time.time(), ticks=ticks, disk_ms=max(int(it[12]) for it in disks))
            print(json.dumps(record | dict(moved=moved)), file=out)
            time.sleep(1)


class Echo(socketserver.BaseRequestHandler):
    def handle(self) -> None:
        self.request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while data := self.request.recv(1 << 20):
            self.request.sendall(data)


def measure_link(hosts: list[str], start: float) -> None:
    """The bare network: a page's round trip while it is idle, then the bytes a second each way while all machines send."""

    def exchange(host: str, size: int, until: float) -> list[float]:
        trips, block = [], bytes(size)
        with socket.create_connection((host, LINK_PORT)) as link:
            link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            while (began := time.time()) < until:
                link.sendall(block)
                link.recv(size, socket.MSG_WAITALL)
                trips.append(time.time() - began)
        return trips

    time.sleep(start - time.time())
    trip = statistics.median(exchange(hosts[0], 4096, start + 3))
    with ThreadPoolExecutor(len(hosts)) as pool:
        streams = pool.map(lambda host: len(exchange(host, 1 << 17, start + 3 + LINK_SECONDS)), hosts)
        rate = (sum(streams) << 17) / LINK_SECONDS
    Path("link.json").write_text(json.dumps(dict(trip=trip, rate=rate)))


def quantiles(values: list[float]) -> str:
    ordered = sorted(values)
    return " | ".join(f"{ordered[min(len(ordered) - 1, int(len(ordered) * share))]:.2f}" for share in (0.5, 0.9, 1))


def read_job(folder: Path, rate: float) -> Record:
    job: Record = json.loads((folder / "run.json").read_text())
    job |= {name: json.loads((folder / f"{name}.json").read_text()) for name in ("native", "report")}
    report = job["report"]
    job["limit"] = max(job["native"]["seconds"], max(report["fetched_bytes"], report["written_back_bytes"]) / rate)
    return job


def print_jobs(jobs: list[Record]) -> None:
    print("| Job | Right | Native | Limit | Rack (worst) | Misses | Fetched GB | Written GB | Fault p50, p99 ms | Stalled | Files |")
    for name in PEAKS:
        mine = [job for job in jobs if job["job"] == name]
        if not mine:
            continue
        right = sum(job["status"] == 0 and job["digest"] == job["native"]["digest"] for job in mine)
        mid = {key: statistics.median(job["report"][key] for job in mine) for key, it in mine[0]["report"].items() if isinstance(it, int | float)}
        ends = [job["ended"] for job in mine]
        print(
            f"| {name} | {right} of {len(mine)} | {statistics.median(job['native']['seconds'] for job in mine):.1f} "
            f"| {statistics.median(job['limit'] for job in mine):.0f} | {statistics.median(ends):.0f} ({max(ends):.0f}) "
            f"| {mid['misses']:,.0f} | {mid['fetched_bytes'] / 1e9:.1f} | {mid['written_back_bytes'] / 1e9:.1f} "
            f"| {mid['fault_p50_us'] / 1e3:.1f}, {mid['fault_p99_us'] / 1e3:.1f} | {mid['stall_seconds']:.0f} | {mid['file_wait_seconds']:.0f} |"
        )


def print_machines(records: Path, start: float, ninety: float) -> None:
    """A compute machine counts only while its job runs."""
    sums: dict[str, Counter[str]] = defaultdict(Counter)
    for path in records.glob("*/samples.jsonl"):
        own = path.with_name("run.json")
        until = min(ninety, json.loads(own.read_text())["ended"]) if own.exists() else ninety
        rows = [row for row in map(json.loads, path.read_text().splitlines()) if 0 <= row["at"] - start <= until]
        first, last = rows[0], rows[-1]
        states = zip("user user kernel idle idle kernel kernel stolen".split(), first["ticks"], last["ticks"])
        for state, before, after in states:
            sums[first["role"]].update({state: after - before, "ticks": after - before})
        sums[first["role"]].update({key: last[key] - first[key] for key in ("at", "moved", "disk_ms")})
    print("| Role | User | Kernel | Stolen | Idle | Disk busy | MB/s in and out |")
    for role, it in sums.items():
        shares = " | ".join(f"{it[state] / it['ticks']:.0%}" for state in ("user", "kernel", "stolen", "idle"))
        print(f"| {role} | {shares} | {it['disk_ms'] / it['at'] / 1e3:.1%} | {it['moved'] / it['at'] / 1e6:.0f} |")


def table(records: Path) -> None:
    links = [json.loads(path.read_text()) for path in records.glob("*/link.json")]
    rate = statistics.median(link["rate"] for link in links)
    jobs = [read_job(path.parent, rate) for path in records.glob("*/run.json")]
    print("Round trip, ms:", quantiles([link["trip"] * 1e3 for link in links]))
    print("MB/s each way:", quantiles([link["rate"] / 1e6 for link in links]))
    print("| Phase | Half | 90% | Last |")
    print("| Started |", quantiles([job["marks"][0] for job in jobs]))
    print("| Ended |", quantiles([job["ended"] for job in jobs]))
    print("| Its limit |", quantiles([job["limit"] for job in jobs]))
    print("| From exit to report |", quantiles([job["ended"] - job["marks"][1] for job in jobs if job["status"] == 0]))
    print_jobs(jobs)
    print_machines(records, jobs[0]["start"], sorted(job["ended"] for job in jobs)[int(len(jobs) * 0.9)])


def host_table(files: list[str]) -> None:
    """From `sk-bench slowdown --time-budget --json FILE`. Times are in seconds, but for faults, in microseconds."""
    print("job cache verdict native rack Mpages kmisses p50 p99 stalled cpu-job cpu-compute of-it-steps cpu-memory files")
    slowdowns = defaultdict(list)
    for run in (run for file in files for run in json.loads(Path(file).read_text())["runs"]):
        native, rack, cache = run["native"]["seconds"], run["measured"], run["cache"]["percent"]
        report, cpu = rack["report"], rack["cpu_seconds"]
        steps = sum(row["nanoseconds"] for row in rack.get("time_budget", []) if not row["step"].startswith("wait"))
        slowdowns[cache].append(rack["seconds"] / native)
        print(run["job"], cache, rack["verdict"], f"{native:.1f} {rack['seconds']:.1f}", end=" ")
        print(f"{report['fetched_bytes'] / 4096e6:.2f}", report["misses"] // 1000, report["fault_p50_us"], report["fault_p99_us"], end=" ")
        times = report["stall_seconds"], cpu["job"], cpu["compute"], steps / 1e9, cpu["memory"], report["file_wait_seconds"]
        print(*(f"{it:.1f}" for it in times))
    print(*(f"mean at {cache}: {statistics.geometric_mean(them):.2f}" for cache, them in slowdowns.items()), sep="\n")


parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("step", choices=["prepare", "run", "sample", "echo", "link", "table", "host"])
parser.add_argument("words", nargs="*")
arguments = parser.parse_args()
match arguments.step, *arguments.words:
    case "prepare", index, seed, folder:
        prepare(int(index), int(seed), Path(folder))
    case "run", index, start, minutes:
        run(int(index), float(start), int(minutes))
    case "sample", role, interface, seconds:
        sample(role, interface, int(seconds))
    case ("echo",):
        socketserver.ThreadingTCPServer(("", LINK_PORT), Echo).serve_forever()
    case "link", start, *hosts:
        measure_link(hosts, float(start))
    case "table", records:
        table(Path(records))
    case "host", *files:
        host_table(files)
    case _:
        parser.error("wrong number of words for this step")
