# A fenced node forgot where the managers had moved

**Found by.** An independent test of [the fix for moved managers](moved-manager-was-never-found.md), by a model.

**How it showed.** All three managers moved, and a compute node with the old `rack.toml` followed them. After a pause of 10 s it never rejoined.

**Cause.** A fenced monitor starts afresh by `execve`, which lost the addresses that it had learnt.

**Fix.** Any monitor that restarts itself passes them on in its environment.

**Test.** `a_fenced_node_rejoins_after_all_managers_have_moved`.

**Cost.** None. A node that is stopped and started still needs the new `rack.toml`.
