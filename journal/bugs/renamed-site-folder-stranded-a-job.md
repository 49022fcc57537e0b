# A renamed folder in a site folder stranded a suspended job

**Found by.** An independent test.

**How it showed.** A job worked in a folder that was renamed during its suspension. It stayed suspended for ever.

**Cause.** Only a regular file in a site folder tied a suspended job to its node. So this one was saved, with its folder's old path.

**Fix.** Anything below a site folder ties it, and it is suspended in place.

**Test.** `a_suspended_job_goes_on_in_its_working_folder_though_that_has_been_renamed`.

**Cost.** While it is suspended, such a job dies with its node, and keeps `drain` waiting.
