# `down` left a shim that could not die

**Found by.** The test suite.

**How it showed.** Once in some 2,500 racks of the tests, `down` gave up after 30 s. A spare shim had been killed, and was still waiting in `open`.

**Cause.** A new shim opened the root of its own `/dev/shm`. Killed after one of its threads had read that request, it waited for ever for the answer, and kept the connection open itself.
The zygote aborts such connections, but had not been told of this one yet. And `down` killed the zygote together with the shims.

**Fix.** The root is opened with `O_PATH`, which sends no request. `down` lets the zygote end by itself.

**Test.** `down_ends_a_shim_that_waits_for_its_own_mount` shows the second part. The first has no test, as its window is some microseconds.

**Cost.** None.
