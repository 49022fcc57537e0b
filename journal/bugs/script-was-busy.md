# A script gave its readers `ETXTBSY`

**How it showed.** One node kept appending to a script, and another kept starting it. Reading the script there failed with `ETXTBSY` within three seconds.

**Cause.** The kernel opens a script for running just as it does a program, so it counted as [a running program that had been overwritten](overwritten-program.md) until that handle's release reached us.

**Fix** (`file-client/src/files/`). A handle counts as running only if the file begins as ELF. The kernel maps no other kind: it hands it to an interpreter, which opens it like any reader.
The answer is kept for each version. A file whose start cannot be read counts as ELF.

**Not chosen.** Looking only once the file has been overwritten, when its old bytes are gone. Noting the first bytes of the kernel's own read, which it does not make if a `write` has left the page in its cache.

**Test.** `a_script_that_is_saved_elsewhere_while_it_is_started_can_be_read`.

**Cost.** One more read of four bytes for each version that a machine runs. In three alternating runs on a busy host, a job's first run of a small program took 3.2 to 3.7 ms before, and 3.7 to 5.4 after.
