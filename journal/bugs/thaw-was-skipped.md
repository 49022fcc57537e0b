# A job that was frozen again at once did not run in between

**Found by.** A run of the tests on a crowded machine.

**How it showed.** `no_thread_of_a_frozen_job_runs_whatever_it_was_starting` failed on starved CPUs. Its message was not kept, and 44 runs under four kinds of load all passed, so the causes are from reading.

**Cause.** A thaw is not acknowledged, and a freeze that the tracer found together with it took over its parked threads. The test also compared counts of context switches that can still rise in a thread that runs no code: a zombie's, and that of a thread which has reported its stop but not yet left its CPU.

**Fix.** The tracer thaws a job before it takes another request. The test waits for each thread to leave its CPU, leaves out zombies' counts, and waits for the thawed job to run.

**Test.** That test. It was not seen to fail.

**Cost.** None.
