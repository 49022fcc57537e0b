# The version rose while an added node was down

**Found by.** An independent test.

**How it showed.** A node had been added with a new `rack.toml` on its own machine only. It was down for some seconds during an upgrade, still on the old build. The version rose, and the node was refused on its return.

**Cause.** The leader passed over a node that was down unless its own `rack.toml` listed it. That rule was older than `forget`.

**Fix.** Every node that is down holds the version back until it is forgotten.

**Test.** `a_node_that_is_gone_for_good_holds_the_version_back_until_it_is_forgotten`, which had asserted the old rule.

**Cost.** A node that was only removed from `rack.toml` now needs `forget` too. `status` names it.
