# A quick loop

On 32 CPUs, a release build of `396d2f9b` took 267 s and `.ci/run` about half an hour. The goals were a minute for a change in the pager, and 15 minutes for CI.

Everything here was measured on a machine with a load of 75 to 150, where the same compilation cost 263 CPU seconds once and 418 another time.
So the build is compared by the amount of code that the compiler generates: the sum of `total_estimate` from `-Zdump-mono-stats`, in thousands of MIR statements, with every copy of a generic function counted.
**Neither goal has been timed on a quiet machine.**

## The build

`cargo build --timings` showed that the top crate took the last 128 s alone. It could not begin before the monitors had ended, since a binary needs its dependencies' code, where a library needs only their metadata.

| Step, each on top of the one before | All crates | Binary's crate | `cli` | `storage` | `manager` | `compute` | `memory` | `protocol` |
|---|---|---|---|---|---|---|---|---|
| `396d2f9b` | 25,672 | 6,082 | | 4,197 | 3,914 | 2,628 | 1,244 | 132 |
| Boxed monitors, and the crates `cli`, `shim` and `sandbox` | 22,757 | 0 | 2,500 | 4,201 | 3,920 | 2,112 | 1,256 | 132 |
| `#[inline(never)]` on `encode_to` and `decode` | 20,471 | 0 | 1,803 | 4,039 | 3,670 | 1,869 | 1,250 | 132 |
| Boxed `Route::ask`, which adds 437 to `membership` | not measured | 0 | not measured | 3,601 | not measured | 1,530 | 756 | 131 |
| Not kept, in place of the last: every codec in `protocol` | 19,103 | 0 | 1,780 | 3,071 | 3,011 | 1,442 | 667 | 1,961 |

**Boxing.** The body of an `async fn` is compiled in the crate that polls it. We expected boxing to move that work into the monitors' crates, but they did not grow. They had been compiling nearly all of it already, and the top crate a second time.

**The shim.** A crate for the shim gains little if the monitor imports it. So what both need went into a third, `sandbox`, and only `main` imports `shim`. A tidy test keeps it so.
A change in the pager now rebuilds 2,241 in place of 10,246, which was 203 CPU seconds in place of 1,018. The binary's crate went from 654 CPU seconds to 3.
`cli` is a package of its own, since Cargo would rebuild a library that shared the binary's package whenever the shim changed.

**Serde.** Decoding was 31% of all generated code, most of it `rmp_serde`'s `any_inner` and `any_num`, which are copied for every visitor. An optimised build does not share generic code between crates, except for functions that are `#[inline(never)]`.
With that on the codec, a crate reuses what a dependency has compiled. That did nothing for the manager's responses, because `membership` had only async functions that it never polled, and so compiled no decoder. Boxing the one function that calls the manager mended that.
These cost a call for each message and an allocation for each request to the manager. Page reads and writes have headers of their own.

**What did not help.** [A table of function pointers](patches/codecs-in-protocol.patch) in `protocol` had every service's codec compiled there. It generated the least code. But the compiler groups copies by the module that defines the function, so it could not share that work among threads: the crate took 175 s for its 156 CPU seconds, while `storage` took 91 s for 284. Every test binary must wait for it.

**What is left.** `storage` and `manager` still compile a decoder twice for the types that they both receive and store, once plain and once through `Strict`.

**Profiles.** `quick` is incremental, at opt-level 1 without LTO. The rack tests are compiled at opt-level 1 in either profile, because they are the last thing to be built. Neither gain was measured by itself.

## The tests

One run of `396d2f9b`'s tests, without the three that need old releases, recorded each test's time and the CPU time of all its processes. It took 2,178 s, with 14 tests at a time.

| Tests | Count | CPU seconds | Seconds | CPUs each | Threads now, of 28 |
|---|---|---|---|---|---|
| Audits | 14 | 4,099 | 976 | 4.2 | 8 |
| `alone` | 6 | 278 | 122 | 2.3 | All |
| Unit tests, and the rack tests of files, checkpoints, Slurm's commands and reproductions | 1,143 | 3,473 | 5,533 | 0.6 | 1 |
| The rest, most of which page | 1,355 | 12,998 | 14,096 | 0.9 | 2 |

We replayed those times through a model of nextest's queue. It assumes that a test takes as long whatever runs beside it.

| Schedule | Seconds |
|---|---|
| The old one | 2,178, as in the real run |
| Only the new order | 1,829 |
| Only the new weights | 2,000 |
| **Both** | **1,662** |
| Both, with 34 threads | 1,405 |
| Both, with 40 threads | 1,267 |

The order gains most. Each `alone` test used to wait for the machine to empty, with nothing started meanwhile, and the seven tests that must run one after another began late.

More threads were not taken. In the loaded run two tests failed, and one took 402 s of its 480, so crowding is not free. At 28, as many audits and paging tests run at once as before. `NEXTEST_TEST_THREADS=34 scripts/test` tries more.

The weights go by module, so a new test needs no entry, and a new module gets the larger weight. Two other rules were considered:

- **A weight for each test, from its measured CPU time.** Tests that use under half a CPU were only 16% of the time, which is too little for a list of 350 names.
- **Starting a test whenever CPUs are idle.** The schedule would differ in each run, and a test's recorded time would include its wait.

Three smaller changes:

- The promises in `workloads/semantics` are compiled once for each file, not once for each of some 600 tests. That saves 0.3 CPU seconds a test. Other C programs are used by a few tests each, and were left alone.
- Builds of old releases are kept in the user's cache folder, so only a machine's first run makes those three builds.
- The linters run beside the build. Clippy needs a target folder of its own for that, and so runs the dependencies' build scripts again.

The tests took 20,800 CPU seconds, which is 11 minutes of 32 CPUs if all are always busy. A quiet machine needs fewer, but 15 minutes with the build probably needs tests that do less work, or more crowding.

## The first whole run

With the new schedule, 2,670 tests took 1,329 s on 32 CPUs, with a build beside them for four minutes. So `.ci/run` takes about 25 minutes, and the goal of 15 is missed.

`a_small_file_is_made_as_tar_does_in_a_dozen_requests_and_a_share_of_a_log_entry` failed in it, with 6,009 requests against a limit of 6,000. The usual count is 5,001.
With 32 copies at once beside a build, `396d2f9b` passed the limit in 2 runs of 130, and this build in 9. With 12 at once, no run of 48 counted over 5,017.
Waiting first until the folder was lent to the kernel changed nothing, and the cause is not known. The count is of the FUSE threads' `read` calls, so it may include reads of `/proc`.
The test kept its limit and its work, and was given the machine to itself.

**An independent check** found that this left the test as strict about the count, but that it hid a mistake in the test and did not mend it. Once no program has asked anything for 10 ms,
[the node lends new names to the kernel](lending-to-the-kernel.md), which takes two requests for each. The test counted those only if such a pause fell before its last reading, which can happen on an empty machine too.
With a pause of 0.3 s there, the count was 6,009 in 8 runs of 8. Without one it was 5,001 to 5,006 in 8 of 8. Pausing the storage nodes for up to 1.2 s gave at most 5,333, so the guess of a late delegation was wrong.
The test now always waits for the lending and counts it, and runs beside others again. Its limit is 13 requests a file with those two, which leaves the job under 11, where it had under 12.

**A second check, by another tester,** found the new test stricter than the old. Its work counted 6,009 to 6,013 in 6 runs, of which the job's own calls were 5,001 to 5,039. With one more request a file (a `statvfs`) it counted
6,510 to 6,515 and failed in 6 of 6, where the old test would have passed with 5,501 to 5,595. Afterwards a `stat` of each file cost nothing, so the names had been lent. The test does not check that:
if the lender did nothing for 0.2 s, the job would have 13 requests a file to itself. That needs a starved or broken lender, and cannot make the test fail.
