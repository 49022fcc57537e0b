# Open folders grew the monitor

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job of 64M opened one folder 6,000 times, and read one name from each. Its monitor grew by 1.9 GB in 3 s.

**Cause.** Each handle keeps a page of up to 1,024 names, and nobody was charged for it.

**Fix.** The monitor counts its records of each job's open files and folders (`file-client/src/client/records.rs`), and kills a job whose records pass half of its bound.

**Test.** `a_job_is_charged_for_the_monitors_records_of_its_open_files`.

**Cost.** The records are sampled, so such a job still gets to 200 or 300 MB for a moment.
