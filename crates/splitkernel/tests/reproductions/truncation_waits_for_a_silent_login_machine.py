#!/usr/bin/env python3
"""Promise: one silent machine stalls no job on another for over 3 s (docs/promise-list.md, R2).

A login program has a file open for reading and writing, and has never mapped it. Its machine falls silent, and a job's `truncate` of
that file waits for it. Committer::resize (file-client/src/commit/announcements.rs) waits for every mapper, and a login
machine counts as one for each such handle.
Right: the call returns at once. CONTROL=1 leaves the login machine running.
"""

import os
import signal
import time

from rack import Rack, need, verdict, within

with Rack(compute=1) as rack:
    folder = rack.dir / "login"
    folder.mkdir()
    mount = rack.spawn("mount", folder)
    need(within(20, lambda: os.path.ismount(folder)), "no second mount")
    (rack.files / "file").write_bytes(bytes(1000))
    job = rack.spawn(
        "run", "--", "python3", "-c",
        "import os, time; time.sleep(5); began = time.time(); os.truncate('/rack/file', 500); print(time.time() - began)",
    )
    with open(folder / "file", "r+b", 0) as file:
        file.write(b"n")
        os.fsync(file)
        time.sleep(4)
        if not os.environ.get("CONTROL"):
            mount.send_signal(signal.SIGSTOP)
        within(13, lambda: job.poll() is not None)
        mount.send_signal(signal.SIGCONT)
    seconds = float(job.communicate(timeout=30)[0])
    mount.terminate()
    mount.wait(40)
verdict(seconds < 3, f"the truncation took {seconds:.1f} s")
