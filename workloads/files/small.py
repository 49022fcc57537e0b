"""Times many small operations on files. Usage: small.py STEP FOLDER"""

import os
import sqlite3
import sys
import tempfile
import time
from pathlib import Path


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


def names(folder: Path) -> int:
    for number in range(40_000):
        os.close(os.open(folder / f"sample-{number}", os.O_CREAT | os.O_WRONLY))
    paths = [path for path in folder.iterdir() if path.stat().st_size == 0]
    for path in paths:
        path.unlink()
    return len(paths)


def main(step: str, folder: Path) -> None:
    work = {it.__name__: it for it in (blocks, replace, sqlite, temporary, names)}[step]
    folder.mkdir()
    start = time.perf_counter()
    print(work(folder))
    print("seconds", time.perf_counter() - start)


main(sys.argv[1], Path(sys.argv[2]))
