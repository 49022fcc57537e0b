# `/proc/stat` of 280 CPUs

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** Found by reading, and shown by a unit test: we have no such machine.

**Cause.** The text is padded to a fixed length with a format's width, and Rust panics if that is over 65,535. A panic aborts the monitor, and with it every job of the node.

**Fix.** The padding is made by hand. The other widths there are those of single numbers.

**Test.** `a_job_may_have_a_thousand_cpus`.

**Cost.** None.
