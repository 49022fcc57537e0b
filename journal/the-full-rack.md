# The full rack on separate machines

## The question

Does this build keep every promise with 64 compute, 48 memory and 16 storage machines, through real power loss, the loss of a whole domain,
moves, suspensions, resumes from checkpoints and a rolling upgrade under load? And can a job of 200 GB be moved and resumed?

One host cannot answer that. Its nodes share a boot time, clocks, a processor, a vDSO, and the inode and device numbers of the system image,
so a moved job has never met a machine that differs. Nor does it have the DRAM for 200 GB twice.
