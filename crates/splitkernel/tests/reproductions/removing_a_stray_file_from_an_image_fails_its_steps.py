#!/usr/bin/env python3
"""Q14, docs/slurm.md: a job's steps use its image, and fail on other nodes only "once the image has been replaced".

While a job on two nodes runs, its owner deletes a stray file from the top of its image, which the job never uses.
Every later step fails with "the job's image has been replaced since it started ... put the image back".
Cause: srun/step/image.rs, `check_are_in` wants every entry that the top had at the job's start, and not the same folder.
Right: the step runs, as it does if the stray file lay deeper (CONTROL=1)."""

import os
import re
import shutil
import subprocess as sp

from rack import SK, Rack, need, verdict, within

SCRIPT = "echo > ready; until [ -e go ]; do sleep 0.2; done; srun cat /version"
PROGRAMS = ["/bin/sh", "/bin/cat", "/bin/sleep"]


def make_image(folder):
    libraries = re.findall(
        r"(/\S+) \(0x",
        sp.run(["ldd", SK, *PROGRAMS], capture_output=True, text=True).stdout,
    )
    for path in {*PROGRAMS, *libraries}:
        (folder / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, folder / path[1:])
    (folder / "version").write_text("one\n")


with Rack(compute=2) as rack:
    make_image(rack.files / "image")
    stray = (
        rack.files
        / ("image/bin" if os.environ.get("CONTROL") else "image")
        / "debian.tar"
    )
    stray.touch()
    words = "sbatch --parsable -N2 --mem=64M --container-image /rack/image -o out --wrap".split()
    job = rack.sk(*words, SCRIPT, cwd=rack.files).strip()
    need(within(30, (rack.files / "ready").exists), "the job did not start")
    stray.unlink()
    (rack.files / "go").touch()
    code, lines = (
        rack.attempt("wait", job)[0],
        (rack.files / "out").read_text().splitlines(),
    )
    verdict(
        code == 0 and lines == ["one"] * 2,
        f"`wait` exits with {code}, and the step printed {lines}",
    )
