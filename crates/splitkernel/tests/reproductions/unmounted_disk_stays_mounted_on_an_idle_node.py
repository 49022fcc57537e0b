#!/usr/bin/env python3
"""A disk that the operator has unmounted from a compute node's machine is released, with all that was written to it.

A disk is mounted, as for a backup. One job starts and ends meanwhile. Files are copied to the disk, and `umount`
succeeds. But the idle monitor keeps the file system mounted, so nothing is written out, and the disk is in use.
If it is now unplugged, the files are lost.
Cause: compute/src/sandbox/image.rs, `refresh` takes private copies of the host's mounts, for the image and the spare
shim, and lets go of them only when the next job starts. The last release never took a disk that was mounted later.
Right: the monitor follows an unmount at once. CONTROL=1 runs no job while the disk is mounted."""

import ctypes
import os
import subprocess
import tempfile
import time
from pathlib import Path

from rack import Rack, need, shell, verdict

need(ctypes.CDLL(None).unshare(0x20000) == 0, "no mount namespace")
shell("mount --make-rprivate / && mount -t tmpfs -o size=1M own /mnt && mount --make-shared /mnt && mkdir /mnt/backup")
with tempfile.NamedTemporaryFile(dir="/var/tmp") as disk, Rack(compute=1) as rack:
    shell(f"truncate -s 32M {disk.name} && mkfs.ext4 -q {disk.name} && mount -o loop {disk.name} /mnt/backup")
    if not os.environ.get("CONTROL"):
        rack.sk("run", "--", "true")
    time.sleep(2)
    Path("/mnt/backup/results").write_text("the results\n")
    shell("umount /mnt/backup")
    time.sleep(10)
    on_disk = subprocess.run(["debugfs", "-R", "cat results", disk.name], capture_output=True, text=True).stdout
    is_in_use = bool(subprocess.check_output(["losetup", "-j", disk.name]))
verdict(
    on_disk == "the results\n" and not is_in_use,
    f"10 s after `umount` the file on the disk holds {on_disk!r}, and the disk is in use: {is_in_use}",
)
