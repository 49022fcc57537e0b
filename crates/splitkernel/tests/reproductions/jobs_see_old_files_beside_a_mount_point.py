#!/usr/bin/env python3
"""docs/operating.md: jobs see the compute node's system image. docs/promise-list.md, W1.

rack.toml puts a folder of the rack at a path such as /opt/shared. The operator then replaces a file in /opt by a rename,
points a link there at a new release, and adds a file. New jobs succeed with the old file and the old release, and do not
see the new file, until the node is restarted or its mounts change.
Cause: compute/src/sandbox/image.rs, `mirror` copies each folder above a mount point entry by entry, but `Host::read`
watches only the names in `/`, and not what any name leads to.
Right: a job prints what the same line prints on its node. CONTROL=1 has the mount point elsewhere."""

import os
import subprocess as sp
import tempfile
import time

from rack import Rack, shell, verdict

LINE = "cat rates current/version; ls -d *.csv"

with tempfile.TemporaryDirectory(dir="/var/lib") as top, Rack(compute=1) as rack:
    opt = f"{top}/opt"
    shell(f"mkdir -p {opt}/v1 {opt}/v2; cd {opt}; echo 1 > v1/version; echo 2 > v2/version")
    shell(f"cd {opt}; echo old > rates; ln -s v1 current; touch monday.csv")
    point = f"{top}/shared" if os.environ.get("CONTROL") else f"{opt}/shared"
    rack.sk("down")
    settings = rack.dir / "rack.toml"
    settings.write_text(settings.read_text().replace("[mounts]", f'[mounts]\n"{point}" = "shared"'))
    rack.up()
    rack.sk("run", "-D", opt, "--", "sh", "-c", LINE)
    shell(f"cd {opt}; sed -i s/old/new/ rates; ln -sfn v2 current; touch tuesday.csv")
    time.sleep(5)
    seen = rack.sk("run", "-D", opt, "--", "sh", "-c", LINE).split()
    native = sp.check_output(LINE, shell=True, cwd=opt, text=True).split()
    verdict(seen == native, f"a job printed {seen}, and its node {native}")
