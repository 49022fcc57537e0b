"""Times small operations on files, on a temporary rack of 16 compute nodes. Usage, as root: file-rates.py SPLITKERNEL"""

import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

NODES, SECONDS, FOLDERS = 16, 2, 1000


def repeat(operation: str, folder: str, start: float) -> None:
    """Prints how many it makes in a second."""
    os.makedirs(folder, exist_ok=True)
    os.chdir(folder)
    own, count = os.urandom(4).hex(), 0
    file = os.open(f"{own}-0", os.O_CREAT | os.O_WRONLY)
    time.sleep(max(0, start - time.time()))
    start = time.time()
    while time.time() < start + (SECONDS if operation != "stat" else 1):
        count += 1
        if operation == "create":
            os.close(file)
            os.write(file := os.open(f"{own}-{count}", os.O_CREAT | os.O_WRONLY), bytes(100))
        elif operation == "rename":
            os.rename(f"{own}-{count - 1}", f"{own}-{count}")
        elif operation == "fsync":
            os.pwrite(file, bytes(4096), 0)
            os.fsync(file)
        elif operation == "fstat":
            os.write(file, bytes(80))
            os.fstat(file)
        else:
            os.stat(f"../tree/{random.randrange(FOLDERS)}/{random.randrange(20)}")
    print(count / (time.time() - start))


def measure(binary: str, top: Path) -> None:
    splitkernel, files, host = [binary, "--rack", str(top / "rack")], top / "rack/files", top / "host"
    subprocess.run([*splitkernel, "up", "--compute", str(NODES), "--node-spill", "0"], check=True, capture_output=True)
    host.mkdir()
    for folder in files, host:
        shutil.copy(__file__, folder / "rates.py")
        shutil.copy(Path(__file__).parent.parent / "workloads/files/small.py", folder)

    def begin(node: int | None, command: str) -> subprocess.Popen[str]:
        job = [] if node is None else [*splitkernel, "run", "-w", f"compute-{node}", "-D", "/rack", "--"]
        return subprocess.Popen([*job, "sh", "-ec", command], cwd=host, text=True, stdout=subprocess.PIPE)

    def figure(job: subprocess.Popen[str]) -> float:
        output = job.communicate()[0]
        assert job.returncode == 0
        return float(output.split()[-1])

    def rate(operation: str, nodes: list[int | None], is_one_folder: bool = False) -> str:
        start = time.time() + 1.5
        folders = [f"{start}-{0 if is_one_folder else node}" for node in nodes]
        jobs = [begin(node, f"/usr/bin/python3 rates.py {operation} {it} {start}") for node, it in zip(nodes, folders)]
        return f"{sum(map(figure, jobs)):.0f}"

    steps = ["temporary", "aged", "rewritten"]
    aging = [begin(node, f"/usr/bin/python3 small.py {step} {step}") for node, step in enumerate(steps)]
    print("/tmp, seconds:", *(f"{step} {figure(job):.3f}" for step, job in zip(steps, aging)))
    aging = [begin(None, f"/usr/bin/python3 small.py {step} {step}") for step in steps]
    print("host's:", *(f"{figure(job):.3f}" for job in aging))
    print(
        "a second:",
        *(f"{it} {rate(it, [3])}" for it in ["fsync", "rename", "fstat"]),
        "host's fsync",
        rate("fsync", [None]),
    )
    print("creates: 4 folders", rate("create", [4, 5, 6, 7]), end="; ")
    print("one folder:", *(f"{count} nodes {rate('create', list(range(count)), True)}" for count in [4, NODES]))
    fill = f"for d in $(seq 0 {FOLDERS - 1}); do mkdir -p tree/$d; for f in $(seq 0 19); do echo $f > tree/$d/$f; done; done"
    figure(begin(8, f"{fill}; echo 0"))
    time.sleep(2)
    grep = "s=$(date +%s%N); grep -rc 1 tree/1?? > /dev/null; echo $(($(date +%s%N) - s))e-9"
    print("cold stats a second", rate("stat", [9]), f"grep -r of 2,000 files {figure(begin(10, grep)):.3f} s")


if len(sys.argv) > 2:
    repeat(sys.argv[1], sys.argv[2], float(sys.argv[3]))
else:
    with tempfile.TemporaryDirectory(dir="/var/tmp") as name:
        os.chmod(name, 0o755)
        try:
            measure(os.path.abspath(sys.argv[1]), Path(name))
        finally:
            subprocess.run([sys.argv[1], "--rack", f"{name}/rack", "down"], capture_output=True, check=False)
