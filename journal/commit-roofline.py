"""Splits the time of an `fsync` in /rack among the disk, wake-ups and work. Usage, as root: commit-roofline.py SPLITKERNEL"""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from pathlib import Path

SECONDS = 2


def microseconds(operation: Callable[[], object]) -> int:
    start, count = time.monotonic(), 0
    while time.monotonic() < start + 0.5:
        operation()
        count += 1
    return round((time.monotonic() - start) / count * 1e6)


def disk_sync(_: int = 0) -> int:
    with tempfile.TemporaryFile(dir="/var/tmp") as file:

        def write_and_sync() -> None:
            os.pwrite(file.fileno(), bytes(4096), 0)
            os.fdatasync(file.fileno())

        return microseconds(write_and_sync)


def round_trip() -> int:
    """Over TCP, between two processes that sleep on different CPUs."""
    cpus = sorted(os.sched_getaffinity(0))
    with socket.create_server(("127.0.0.1", 0)) as server:
        if (child := os.fork()) == 0:
            os.sched_setaffinity(0, cpus[-1:])
            peer = server.accept()[0]
            while peer.recv(1):
                peer.send(b"x")
            os._exit(0)
        os.sched_setaffinity(0, cpus[:1])
        with socket.create_connection(server.getsockname()) as own:
            time_taken = microseconds(lambda: (own.send(b"x"), own.recv(1)))
    os.waitpid(child, 0)
    os.sched_setaffinity(0, cpus)
    return time_taken


@contextmanager
def awake_cpus() -> Iterator[None]:
    """No CPU halts, so a wake-up needs no hypervisor."""
    spin = ["chrt", "--idle", "0", "sh", "-c", "while :; do :; done"]
    spinners = [subprocess.Popen(["taskset", "-c", str(cpu), *spin]) for cpu in os.sched_getaffinity(0)]
    try:
        yield
    finally:
        for spinner in spinners:
            spinner.kill()
            spinner.wait()


def cpu_seconds(rack: str) -> float:
    """Of the threads of the rack's monitors."""
    total = 0
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if {rack, "node"} <= set((process / "cmdline").read_text().split("\0")):
                total += sum(int(it.read_text().split()[0]) for it in process.glob("task/*/schedstat"))
        except OSError:
            continue
    return total / 1e9


def measure(binary: str, parent: str) -> str:
    with tempfile.TemporaryDirectory(dir=parent) as top:
        os.chmod(top, 0o755)
        splitkernel = [binary, "--rack", rack := f"{top}/rack"]

        def each(operation: str) -> str:
            program = ["/usr/bin/python3", "rates.py", operation, str(time.time()), "0"]
            before = cpu_seconds(rack)
            rate = float(subprocess.check_output([*splitkernel, "run", "-D", "/rack", "--", *program]))
            return f"{operation} {1e6 / rate:.0f} (CPU {(cpu_seconds(rack) - before) / rate / SECONDS * 1e6:.0f})"

        try:
            subprocess.run([*splitkernel, "up", "--node-spill", "0"], check=True, capture_output=True)
            shutil.copy(Path(__file__).with_name("file-rates.py"), f"{rack}/files/rates.py")
            figures = f"{each('fsync')}, {each('rename')}"
            with awake_cpus():
                return f"{figures}; awake {each('fsync')}"
        finally:
            subprocess.run([*splitkernel, "down"], capture_output=True, check=False)


if __name__ == "__main__":
    with ProcessPoolExecutor(3) as pool:
        print(f"µs: a sync {disk_sync()}, three at once {max(pool.map(disk_sync, range(3)))}", end="; ")
    print(f"a round trip {round_trip()}", end=", ", flush=True)
    with awake_cpus():
        print(f"awake {round_trip()}")
    for folder in ["/var/tmp", "/dev/shm"]:
        print(f"{folder}:", measure(os.path.abspath(sys.argv[1]), folder))
