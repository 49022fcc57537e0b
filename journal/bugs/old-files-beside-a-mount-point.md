# Jobs saw old files beside a mount point

**Found by.** An independent test of the operator's tools, by a model.

**How it showed.** With `/opt/shared` under `[mounts]`, new jobs missed a new file in `/opt`, and saw the old contents of a replaced file or link.

**Cause.** Folders above a mount point are put together entry by entry. Only the names in `/` were compared to see whether the image was outdated.

**Fix.** The image is built from one list of its parts, and that same list is what is compared.

**Test.** `new_jobs_see_changes_beside_a_mount_point`, whose script failed before.

**Cost.** Each job's start lists those folders. A job that is running keeps the image that it began with.
