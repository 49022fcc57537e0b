"""Several threads fill /tmp with more names than a compute node keeps, while they save, rename and remove files."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

THREADS, ROUNDS, LINKS = 8, 40, 9
TARGET = "t" * 4000


def fill(top):
    inodes = {}
    for number in range(ROUNDS):
        folder = top / str(number)
        folder.mkdir(parents=True)
        for link in range(LINKS):
            (folder / str(link)).symlink_to(TARGET)
        (folder / "file").write_text("replaced")
        with open(folder / "new", "w") as file:
            print(folder, "and more", end="", file=file, flush=True)
            os.fsync(file.fileno())
            file.truncate(len(str(folder)))
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        os.chmod(folder / "new", 0o600 + number)
        os.rename(folder / "new", folder / "file")
        inodes[folder] = (folder / "file").stat().st_ino
    return inodes


os.chdir("/tmp")
with ThreadPoolExecutor(THREADS) as pool:
    for inodes in list(pool.map(fill, [Path(str(thread)) for thread in range(THREADS)])):
        for folder, inode in inodes.items():
            listed = {entry.name: entry.inode() for entry in os.scandir(folder)}
            assert len(listed) == LINKS + 1 and listed["file"] == inode
            assert (folder / "file").read_text() == str(folder)
            assert (folder / "file").stat().st_mode == 0o100600 + int(folder.name)
            assert os.readlink(folder / "0") == TARGET
print(1 + THREADS * (1 + ROUNDS * (LINKS + 2)))
input()
