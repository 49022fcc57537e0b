"""Times many small operations on files. Usage: small.py STEP FOLDER"""

import os
import sqlite3
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

AGE_SECONDS = 10


def blocks(folder: Path) -> int:
    block = os.urandom(8192)
    with open(folder / "blocks", "wb", buffering=0) as file:
        for _ in range(10_000):
            file.write(block)
    return (folder / "blocks").stat().st_size


def replace(folder: Path) -> int:
    for number in range(500):
        (folder / "new").write_text(f"{number}\n")
        os.rename(folder / "new", folder / f"result-{number % 100}")
    return sum(int(path.read_text()) for path in folder.iterdir())


def sqlite(folder: Path) -> int:
    database = sqlite3.connect(folder / "database")
    database.execute("create table rows (number)")
    for number in range(200):
        database.execute("insert into rows values (?)", (number,))
        database.commit()
    return int(database.execute("select sum(number) from rows").fetchone()[0])


def temporary(_: Path) -> int:
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        paths = [Path(name, str(number)) for number in range(3000)]
        for path in paths:
            path.write_text(path.name * 500)
        return sum(len(path.read_text()) for path in paths)


def aged(_: Path) -> tuple[int, float]:
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        paths = [Path(name, str(number)) for number in range(5000)]
        for path in paths:
            path.write_text(path.name * 500)
        time.sleep(AGE_SECONDS)
        start = time.perf_counter()
        return sum(len(path.read_text()) for path in paths), time.perf_counter() - start


def rewritten(_: Path) -> tuple[int, float]:
    with tempfile.TemporaryDirectory(dir="/tmp") as name:
        paths = [Path(name, str(number)) for number in range(1000)]
        for path in paths:
            path.write_text(path.name * 500)
        time.sleep(AGE_SECONDS)
        start = time.perf_counter()
        return sum(path.write_text(path.name * 400) for path in paths), time.perf_counter() - start


def overflow(_: Path) -> int:
    block = os.urandom(256 << 10)
    with tempfile.TemporaryFile(dir="/tmp", buffering=0) as file:
        for _number in range(2048):
            file.write(block)
        file.seek(0)
        return sum(file.read(len(block)) == block for _number in range(2048))


def names(folder: Path, count: int) -> int:
    folder.mkdir()
    for number in range(count):
        os.close(os.open(folder / f"sample-{number}", os.O_CREAT | os.O_WRONLY))
    paths = [path for path in folder.iterdir() if path.stat().st_size == 0]
    for path in paths:
        path.unlink()
    return len(paths)


def folders(top: Path) -> int:
    return sum(names(top / str(number), 1000) for number in range(20))


def folder(top: Path) -> int:
    return names(top / "0", 200_000)


def main(step: str, top: Path) -> None:
    # One that counts only a part of its time gives that too.
    works: list[Callable[[Path], int | tuple[int, float]]] = [blocks, replace, sqlite, temporary, aged, rewritten]
    work = {it.__name__: it for it in [*works, overflow, folders, folder]}[step]
    top.mkdir()
    start = time.perf_counter()
    outcome = work(top)
    result, seconds = outcome if isinstance(outcome, tuple) else (outcome, time.perf_counter() - start)
    print(result)
    # Those two are timed for each thousand names.
    print("seconds", seconds * 1000 / result if work in (folders, folder) else seconds)


main(sys.argv[1], Path(sys.argv[2]))
