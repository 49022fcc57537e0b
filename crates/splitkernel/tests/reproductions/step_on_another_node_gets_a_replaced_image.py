#!/usr/bin/env python3
"""Q14: a job with `--container-image` sees that image on all its nodes. docs/slurm.md: "Its steps use the same image".

While a job on two nodes runs, its image is replaced by a rename, as when a new version is installed. The tasks of its
next step run in the old image on the first node, and in the new one on the second. The job completes.
Cause: srun/step/mod.rs, `child_job` passes on the image's path, which the other node looks up again.
Right: all tasks get the job's image, as after a move, or the step fails. With CONTROL=1 nothing is renamed."""

import os
import re
import shutil
import subprocess as sp

from rack import SK, Rack, need, verdict, within

SCRIPT = "echo > ready; until [ -e go ]; do sleep 0.2; done; srun cat /version"
PROGRAMS = ["/bin/sh", "/bin/cat", "/bin/sleep"]


def make_image(folder, version):
    libraries = re.findall(
        r"(/\S+) \(0x",
        sp.run(["ldd", SK, *PROGRAMS], capture_output=True, text=True).stdout,
    )
    for path in {*PROGRAMS, *libraries}:
        (folder / path[1:]).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(path, folder / path[1:])
    (folder / "version").write_text(f"{version}\n")


with Rack(compute=2) as rack:
    make_image(rack.files / "image", "old"), make_image(rack.files / "next", "new")
    words = "sbatch --parsable -N2 --mem=64M --container-image /rack/image -o out --wrap".split()
    job = rack.sk(*words, SCRIPT, cwd=rack.files).strip()
    need(within(30, (rack.files / "ready").exists), "the job did not start")
    if not os.environ.get("CONTROL"):
        (rack.files / "image").rename(rack.files / "previous")
        (rack.files / "next").rename(rack.files / "image")
    (rack.files / "go").touch()
    code, lines = (
        rack.attempt("wait", job)[0],
        (rack.files / "out").read_text().splitlines(),
    )
    verdict(
        code != 0 or lines == ["old"] * 2,
        f"`wait` exits with {code}, and the step's tasks saw {lines}",
    )
