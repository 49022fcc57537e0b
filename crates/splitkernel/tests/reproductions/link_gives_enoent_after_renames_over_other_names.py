#!/usr/bin/env python3
"""Promise: creations and renames "are seen by the next use of the path, anywhere" (docs/promise-list.md, F6).

A job gives a file a second name, and a login machine renames a new file over that name. After three such turns, with no race and no fault,
the login machine's `link` of the file gives ENOENT, although `stat` shows it. The kernel lowers its own count of links at each rename, and
file-client/src/names/namespace.rs, rename, does not call `forget_links` for the replaced file as `unlink` does, so that count reaches zero.
Right: the link is made. CONTROL=1 unlinks the name before each rename.
"""

import os

from rack import Rack, verdict

with Rack(compute=1) as rack:
    original, new = rack.files / "original", rack.files / "new"
    original.write_text("data")
    for turn in range(3):
        rack.sk("run", "--", "ln", "/rack/original", f"/rack/copy{turn}")
        new.write_text("edited")
        if os.environ.get("CONTROL") == "1":
            (rack.files / f"copy{turn}").unlink()
        new.rename(rack.files / f"copy{turn}")
    rack.sk("run", "--", "ln", "/rack/original", "/rack/last")
    links, outcome = original.stat().st_nlink, "success"
    try:
        os.link(original, rack.files / "mine")
    except OSError as error:
        outcome = error.strerror
verdict(outcome == "success", f"the link of a file with {links} names gave: {outcome}")
