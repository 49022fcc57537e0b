# A suspension closed the FIFO that a job printed to

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** A job with `-o FIFO` was suspended, and left its node. The FIFO's reader ended with half the output, and the job never resumed.

**Cause.** Pid 1 holds such a FIFO, and the job only a pipe. So the description found no obstacle, and the next pid 1 waited for a reader.

**Fix.** A description refuses a job whose pid 1 has a FIFO open, or whose input is one. It is then suspended in place, and gets no checkpoint.

**Test.** `a_suspension_cuts_off_no_reader_of_an_output_fifo` and `a_job_whose_stream_is_a_fifo_is_not_saved_but_one_whose_stream_is_a_device_is`, which failed before.

**Cost.** Each description lists pid 1's descriptors.
