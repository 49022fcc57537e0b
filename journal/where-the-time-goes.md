# Where the time goes

## The question for separate machines

With all 128 machines paging at once, is a job's time set by its own misses, or by crowding at the memory nodes, the storage nodes or the managers?
One host cannot tell, since its 32 CPUs run at most three such jobs.
