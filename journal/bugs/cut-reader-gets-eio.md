# A node that was cut from two storage nodes got `EIO` for intact files

**Found by.** An independent test of the storage nodes, by a model.

**How it showed.** A compute node was cut from both holders of some chunks in `/tmp`. After the grace time, reads gave `EIO`, and the job went on.

**Cause.** Writes and requests for names could go through another node, but reads could not.

**Fix.** A read that has waited half a second also asks the node through which the client reaches the leader, if that is no holder.

**Test.** `a_client_that_reaches_only_one_node_still_reads_every_file`.

**Cost.** A read that is that slow for another reason is made twice.
