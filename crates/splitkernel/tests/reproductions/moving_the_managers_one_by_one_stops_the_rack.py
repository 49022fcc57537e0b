#!/usr/bin/env python3
""""Move a manager or storage node to another address: give its entry the new `address`, and the old one as `moved_from`. That line can go once the node is `up`"
(docs/operating.md). A manager moved so stays `joining` for ever. If the other managers are restarted it is `up` and all copies are present, but no other
node can reach it, and after the third move the rack runs nothing. Managers' addresses come only from rack.toml as each process read it at its start
(membership/src/heartbeat.rs and route.rs, consensus/src/sockets.rs). Nodes should learn a manager's new address, as they do a storage node's."""
import os
import signal

from rack import Rack, verdict

with Rack(compute=1) as rack:
    settings, joined = rack.dir / "rack.toml", []
    def stop(name):
        return os.kill(int((rack.dir / f"run/{name}.pid").read_text().split()[0]), signal.SIGKILL)

    for name in rack.role("manager"):
        old = rack.node(name)["address"]
        stop(name)
        if not os.environ.get("CONTROL"):
            settings.write_text(settings.read_text().replace(f'address = "{old}"', f'address = "127.0.0.4:{old.split(":")[1]}"\nmoved_from = "{old}"'))
        rack.start(name)
        joined.append(rack.whole(12))
        for other in rack.role("manager") if not joined[-1] else ():
            if other != name:
                stop(other), rack.start(other)
        rack.whole(12)
    code = rack.attempt("run", "--", "true", timeout=20)[0]
    up = sum(node["state"] == "up" for node in rack.nodes())
verdict(all(joined) and code == 0, f"each moved manager came up by itself: {joined}; afterwards {up} of 10 nodes are up, and a job {'ran' if code == 0 else 'did not run in 20 s'}")
