#!/usr/bin/env python3
"""docs/slurm.md: a requeued job empties only the output files that nobody else has written.

A requeued job is cancelled just as its pid 1 asks to empty a file that has somebody else's line. We stand in for a slow
host: pid 1 is held before that call until the cancellation has arrived, and its shim does not answer meanwhile.
Right: the line stays. CONTROL=1 cancels the job only after the call."""

import ctypes
import os
import signal
from pathlib import Path

from rack import Rack, need, verdict, within

PTRACE_DETACH, PTRACE_SYSCALL, PTRACE_SEIZE, PTRACE_INTERRUPT = 17, 24, 0x4206, 0x4207
FTRUNCATE = "77 "


def ptrace(request, pid, signal_number=0):
    return ctypes.CDLL(None).ptrace(request, pid, None, ctypes.c_long(signal_number))


def children(pid):
    return [
        int(it)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for it in path.read_text().split()
    ]


def find_init_at_its_input():
    """The shim and the pid 1 that has opened the output file."""
    try:
        for shim in children(rack.pid("compute-0")):
            for init in children(shim):
                if any(
                    os.readlink(it).endswith("/out")
                    for it in Path(f"/proc/{init}/fd").iterdir()
                ):
                    return shim, init
    except OSError:
        pass
    return None


def is_truncating(pid):
    try:
        return Path(f"/proc/{pid}/syscall").read_text().startswith(FTRUNCATE)
    except OSError:
        return False


with Rack(compute=1) as rack:
    out, source = rack.files / "out", rack.files / "in"
    source.touch()
    options = [
        "--parsable",
        "-D",
        "/rack",
        "--mem=64M",
        "--no-checkpoint",
        "-o",
        "out",
        "-i",
        "in",
    ]
    job = rack.sk("sbatch", *options, "--wrap", "echo own; sleep 1000").strip()
    need(
        within(60, lambda: out.exists() and out.read_text() == "own\n"),
        "the job did not start",
    )
    with open(out, "a") as file:
        file.write("other\n")
    rack.sk("scontrol", "requeuehold", job)
    need(
        within(60, lambda: rack.sk("squeue", "-h", "-o", "%t").strip() == "PD"),
        "it was not requeued",
    )
    need(
        within(60, lambda: not find_init_at_its_input()),
        "its first attempt did not end",
    )
    # The next pid 1 waits for a writer, which only this node can give it.
    source.unlink()
    os.mkfifo(source)
    rack.sk("scontrol", "release", job)
    need(within(60, find_init_at_its_input), "it did not begin again")
    shim, init = find_init_at_its_input()
    need(
        ptrace(PTRACE_SEIZE, init) == 0 and ptrace(PTRACE_INTERRUPT, init) == 0,
        "cannot trace its pid 1",
    )
    writer = os.open(f"/proc/{init}/root/rack/in", os.O_RDWR)
    while True:
        status = os.waitpid(init, 0)[1]
        need(os.WIFSTOPPED(status), "its pid 1 ended")
        if is_truncating(init):
            break
        ptrace(
            PTRACE_SYSCALL,
            init,
            0 if os.WSTOPSIG(status) == signal.SIGTRAP else os.WSTOPSIG(status),
        )
    os.close(writer)
    if not os.environ.get("CONTROL"):
        os.kill(shim, signal.SIGSTOP)
        rack.attempt("scancel", job, timeout=0.5)
    ptrace(PTRACE_DETACH, init)
    need(within(60, lambda: not is_truncating(init)), "the call did not return")
    rack.attempt("scancel", job)
    rack.attempt("wait", job)
    verdict("other\n" in out.read_text(), f"the file has {out.read_text()!r}")
