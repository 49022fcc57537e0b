# New shared pages did not wait for the verdict on their job

**Found by.** Following up a stall of 20 s in a test of running out of memory.

**How it showed.** A process with `--mem 220M` filled a shared mapping of 900M. It was killed after 19 to 22 s in three runs, and in a fourth it finished. With private memory it was killed after 1 to 2 s.

**Cause.** The job did not stall, but went on growing. A job that would fit without its shared objects is [in doubt](killed-for-freed-memory.md), and gets no room until its mount's threads are quiet. That was checked only
where a page is fetched. A shared page that was never stored needs no fetch, so the job kept the mount busy until the doubt's limit of 20 s.

**Fix.** `admit` in `cache/src/shared/request.rs` withholds room too.

**Test.** `a_job_that_fills_a_shared_mapping_gets_little_beyond_its_reservation`.

**Wrong guess.** That a thread in state `D` kept the mount looking busy. Its threads were really at work.
