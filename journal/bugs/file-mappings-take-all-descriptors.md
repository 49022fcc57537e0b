# File mappings took all of the shim's descriptors

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** A job with more large private file mappings than its node may have descriptors hung with no message.

**Cause.** The shim keeps a descriptor for each paged mapping, and at its limit could open no link to a memory node.

**Fix.** Mappings may take three quarters of the descriptors. Further ones are left to the kernel, as small ones are, and their written pages are charged as unpaged.

**Test.** `a_job_with_more_file_mappings_than_its_node_has_descriptors_still_reaches_its_memory`.

**Cost.** Those pages stay on the compute node.
