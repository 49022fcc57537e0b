# No record was stored once all storage nodes had been replaced

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** `sacct` failed after 30 s, and `status` showed no problem.

**Cause.** The managers' client of the archive took its nodes from `rack.toml`, once.

**Fix.** It follows the view, and so does the one with which a compute node looks for an earlier run.

**Test.** `the_archive_is_found_on_storage_nodes_that_only_the_view_names`. It cannot run on the old code.

**Cost.** None.

**Commands had the same flaw.** An independent test of the operator's tools, by a model, found that `sacct` and `quota` failed inside jobs, whose copy of rack.toml is as old as their node. They now ask the managers too, without waiting for them (`sacct_works_in_a_job_after_the_storage_nodes_are_replaced`).
A compute node that started again with its old rack.toml stayed `joining` for the same reason, and now goes by the view too (`a_node_rejoins_after_the_storage_nodes_are_replaced`).
