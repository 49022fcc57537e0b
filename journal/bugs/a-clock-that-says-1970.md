# A node whose clock said 1970 was shut out

**Found by.** Its author, by stepping single nodes' clocks on a running rack.

**How it showed.** A node whose clock had been reset could not start. A running compute node stayed `up`, and failed every `run` that it was given.

**Cause.** Our certificates name the years 1975 to 4096, and TLS checked that against the wall clock.

**Fix.** Credentials are not meant to expire, so TLS is always told the same time (`transport/src/tls.rs`).

**Test.** `nodes_whose_clocks_say_1970_join_the_rack_and_serve`.

**Cost.** None.
