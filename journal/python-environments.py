"""Times the making and use of a Python environment, and programs that work in /tmp, on the host and on a temporary rack.

Usage, as root: python-environments.py SPLITKERNEL FOLDER [PART...]. FOLDER has the program `uv`, and in `wheels` what
`pip download pandas scikit-learn` gives. The parts are uv, pip and tmp.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

PACKAGES = "--no-index -f wheels pandas scikit-learn"
INSTALLS = {
    "uv": "export UV_OFFLINE=1 UV_CACHE_DIR=$PWD/$E-cache; ./uv -q venv --python /usr/bin/python3 $E; "
    f"./uv -q pip install --python $E {PACKAGES}",
    "pip": f"/usr/bin/python3 -m venv $E; $E/bin/pip -q install --no-cache-dir {PACKAGES}",
}
IMPORT = "$E/bin/python -c 'import pandas, sklearn'"
IN_TMP = {
    "sort": "seq 20000000 | sort -r -S 16M --parallel 1 | cksum",
    "cc": "for n in $(seq 60); do echo '#include <stdio.h>\nint main() { puts(\"\"); }' > $n.c; cc -O2 $n.c -o $n; done",
    "git": "cp -r /usr/lib/python3.11 lib; cd lib; git init -q; git add .; git -c user.name=a -c user.email=a commit -qm a",
    "sqlite": "/usr/bin/python3 -c \"import sqlite3; d = sqlite3.connect('d'); d.execute('create table t(a primary key)'); "
    "[(d.executemany('insert into t values(randomblob(200))', [()] * 200), d.commit()) for _ in range(300)]\"",
}


def measure(splitkernel: list[str], top: Path, inputs: str, parts: list[str]) -> None:
    host, files, report = top / "host", top / "rack/files", top / "report"
    for folder in host, files:
        shutil.copytree(f"{inputs}/wheels", folder / "wheels")
        shutil.copy(f"{inputs}/uv", folder)

    def run(where: str, script: str) -> str:
        """Gives the seconds, and for a job how many of them its threads have waited for files."""
        is_job = where.startswith("compute")
        job = [*splitkernel, "run", "-w", where, "-c", "4", "-D", "/rack", "--report", str(report), "--"]
        command, began = ([*(job if is_job else []), "timeout", "40", "sh", "-ec", script], time.monotonic())
        ended = subprocess.run(command, cwd=files if where == "login" else host, stdout=subprocess.DEVNULL, check=False)
        seconds = f"{time.monotonic() - began:.2f}{'' if ended.returncode == 0 else ' UNFINISHED'}"
        return f"{seconds} ({json.loads(report.read_text())['file_wait_seconds']:.2f})" if is_job else seconds

    for tool in INSTALLS.keys() & parts:
        for maker, user in (("host", "host"), ("compute-0", "compute-1"), ("login", "login")):
            if (tool, maker) != ("pip", "login"):
                name = f"E={tool}-{maker}; "
                made = run(maker, name + INSTALLS[tool])
                print(f"{tool} {maker} {made}, import {run(user, name + IMPORT)}, again {run(user, name + IMPORT)}")
    for name, script in IN_TMP.items() if "tmp" in parts else []:
        script = f"export TMPDIR=$(mktemp -d -p $T); cd $TMPDIR; {script}"
        print(f"{name}: host {run('host', f'T={host}; {script}')}, job {run('compute-0', f'T=/tmp; {script}')}")


with tempfile.TemporaryDirectory(dir="/var/tmp") as temporary:
    os.chmod(temporary, 0o755)
    on_rack = [os.path.abspath(sys.argv[1]), "--rack", f"{temporary}/rack"]
    try:
        subprocess.run([*on_rack, "up", "--compute", "2", "--node-spill", "0"], check=True, capture_output=True)
        measure(on_rack, Path(temporary), sys.argv[2], sys.argv[3:] or ["uv", "pip", "tmp"])
    finally:
        subprocess.run([*on_rack, "down"], capture_output=True, check=False)
