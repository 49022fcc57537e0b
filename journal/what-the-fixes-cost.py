#!/usr/bin/env python3
"""Times the operations that the fixes of 0.4.0 touched, on a new rack. Run it as root with the path of a build of splitkernel."""

import mmap
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path


def report(name: str, calls: int, operation: Callable[[int], object]) -> None:
    start = time.monotonic()
    for number in range(calls):
        operation(number)
    print(f"{name}: {(time.monotonic() - start) / calls * 1e6:.1f} us", flush=True)


def in_a_job(binary: str) -> None:
    os.chdir("/rack")
    file = os.open("file", os.O_RDWR | os.O_CREAT)

    def create_and_rename(number: int) -> None:
        Path("new").write_bytes(b"x")
        os.rename("new", f"renamed-{number}")

    def write_and_sync(number: int) -> None:
        os.pwrite(file, bytes(4096), 4096 * number)
        os.fsync(file)

    report("create", 5000, lambda number: Path(f"created-{number}").write_bytes(b"x"))
    report("create and rename", 1000, create_and_rename)
    report("write and fsync", 1000, write_and_sync)
    report("ftruncate", 500, lambda number: os.ftruncate(file, number))
    report("alarm", 50000, lambda _: signal.alarm(1000))
    report("getcwd", 50000, lambda _: os.getcwd())
    report("srun true", 50, lambda _: subprocess.run([binary, "srun", "true"], check=True))


def on_a_login_machine(binary: str, files: Path) -> None:
    def store_and_sync(number: int) -> None:
        for page in range(0, len(mapping), 16 << 12):
            mapping[page] = number + 1
        mapping.flush()

    report("run true", 50, lambda _: subprocess.run([binary, "run", "--", "true"], check=True))
    report("login create", 2000, lambda number: (files / f"copied-{number}").write_bytes(b"x"))
    with open(files / "mapped", "w+b") as file:
        file.truncate(64 << 20)
        with mmap.mmap(file.fileno(), 0) as mapping:
            report("login 1024 stores and msync", 10, store_and_sync)


def main(binary: str) -> None:
    rack = Path(tempfile.mkdtemp(dir="/var/tmp"))
    os.environ["SPLITKERNEL_RACK"] = str(rack)
    subprocess.run([binary, "up"], check=True, stdout=subprocess.DEVNULL)
    try:
        shutil.copy(__file__, rack / "files/costs.py")
        shutil.copy(binary, rack / "files/splitkernel")
        os.chdir("/")
        subprocess.run([binary, "run", "--", "python3", "/rack/costs.py"], check=True)
        on_a_login_machine(binary, rack / "files")
    finally:
        subprocess.run([binary, "down"], check=True, stdout=subprocess.DEVNULL)
        shutil.rmtree(rack)


if __name__ == "__main__":
    main(os.path.abspath(sys.argv[1])) if sys.argv[1:] else in_a_job("/rack/splitkernel")
