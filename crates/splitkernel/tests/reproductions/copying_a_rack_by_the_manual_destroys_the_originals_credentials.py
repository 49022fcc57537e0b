#!/usr/bin/env python3
"""docs/operating.md, "Try out a copy of the disks": run `splitkernel credentials --copy` in the copy's folder.

An operator does just that beside a running rack. The command exits 0, but it has deleted the original's authority and
all its credentials, and changed its id. Neither root nor a user can reach that rack again, and a node that is
restarted cannot rejoin it.
Cause: `Rack::locate` never looks at the current folder, and commands/credentials.rs, `execute` removes the credentials
of whichever rack that gives, without checking that it is a copy or that it is stopped.
Right: the original goes on unharmed. CONTROL=1 names the copy with --rack."""

import os
import re
import tempfile
from pathlib import Path

from rack import Rack, verdict

UID = 61001
USER = {"user": UID, "group": UID, "extra_groups": []}

with Rack(compute=1) as rack, tempfile.TemporaryDirectory(dir="/var/tmp") as copy:
    rack.sk("credentials", "--user", f"{UID}:{UID}")
    rack.sk("jobs", **USER)
    authority = rack.dir / "credentials/authority.key"
    key, settings = authority.read_bytes(), (rack.dir / "rack.toml").read_text()
    (Path(copy) / "rack.toml").write_text(re.sub(r"127\.0\.0\.\d+", "127.0.0.9", settings))
    named = ["--rack", copy] if os.environ.get("CONTROL") else []
    status = rack.attempt(*named, "credentials", "--copy", cwd=copy)[0]
    is_kept = authority.read_bytes() == key and (rack.dir / "rack.toml").read_text() == settings
    as_root, as_user = rack.attempt("run", "--", "true", timeout=20), rack.attempt("jobs", timeout=20, **USER)
    verdict(
        is_kept and as_root[0] == as_user[0] == 0,
        f"--copy gave {status}, and the original's authority and id are {'kept' if is_kept else 'replaced'}; "
        f"root's `run` gave {as_root[0]} {as_root[2].strip()[:90]!r}, a user's `jobs` {as_user[0]}",
    )
