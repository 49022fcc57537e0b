# `run` dropped a killed job's last output

**Found by.** A tester of the clients, on a running rack.

**How it showed.** A reader took 100 KB/s from `run`, whose job was ended by a signal. Of 6,248 lines it got 3,904, and nothing was said.

**Cause.** `run` gives a killed job's output up after 2 s without progress, since the reader may be waiting for its death. But one write of up to 512 KiB counted as no progress.

**Fix.** Each 4 KiB counts. Before it gives up, `run` enlarges the pipe, which then takes the rest, and the reader has that whenever it likes. If some is dropped all the same, it says so.

**Test.** `a_slow_reader_gets_all_that_a_killed_job_has_written`.

**Cost.** A system call for each 4 KiB of output that goes to no file.
