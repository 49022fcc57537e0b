#!/usr/bin/env python3
"""G8, G9: a job with a POSIX timer can be moved, and resumes from a confirmed checkpoint.

The timer is made with SIGEV_THREAD. `checkpoint` succeeds, but no rebuild does: timer_create gives EINVAL.
Cause: tracer/describe/timers.rs takes the timer's thread from the node's /proc, so its id is not the job's own.
Right: the job moves, and resumes after its node's crash. CONTROL=1 uses SIGEV_SIGNAL."""

import json
import os
import tempfile
from pathlib import Path

from rack import Rack, need, verdict, within

SOURCE = r"""
#include <signal.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
void on_signal(int number) {}
void on_tick(union sigval value) {}
int main() {
    timer_t timer;
    struct sigevent event = {.sigev_notify = HOW, .sigev_signo = SIGALRM, .sigev_notify_function = on_tick};
    struct itimerspec second = {{1, 0}, {1, 0}};
    signal(SIGALRM, on_signal);
    if (timer_create(CLOCK_MONOTONIC, &event, &timer) || timer_settime(timer, 0, &second, 0)) return 1;
    puts("ready"), fflush(stdout);
    while (access("/rack/go", F_OK)) usleep(200000);
}
"""

with Rack(compute=2) as rack, tempfile.TemporaryDirectory() as folder:
    (source := Path(folder) / "tick.c").write_text(SOURCE)
    program = rack.build(source, "-DHOW=SIGEV_" + ("SIGNAL" if os.environ.get("CONTROL") else "THREAD"))
    job = rack.sk("submit", "--parsable", "--requeue", "--mem=128M", "--", program).strip()
    need(within(30, lambda: "ready" in rack.attempt("logs", job)[1]), "the job did not start")
    status, _, refusal = rack.attempt("move", job)
    rack.sk("checkpoint", job)
    for node in rack.role("compute"):
        rack.kill(node)
    for node in rack.role("compute"):
        need(within(20, lambda node=node: rack.attempt("start", node)[0] == 0), "a node did not start")
    (rack.files / "go").touch()
    rack.attempt("wait", job)
    end = json.loads(rack.sk("jobs", "--json", job))[0]
    fate = {key: end.get(key) for key in ("state", "resumed", "began_again", "reason")}
    verdict(status == 0 and end.get("resumed"), f"move: {refusal.strip() or 'done'}; after the crash: {fate}")
