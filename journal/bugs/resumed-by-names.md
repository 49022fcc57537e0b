# A suspended job never resumed once its folder had been renamed

**Found by.** A review that changed the world around 25 suspended jobs, in ways that a paused process on Linux outlives.

**How it showed.** The job stayed `SUSPENDED` for ever if its working folder, an open folder or a folder above them had been renamed or removed, its `-i` file removed, or an open file closed to it by `chmod`.

**Cause.** Rebuilding was written for moves, between whose two halves only milliseconds pass. It found folders by their paths alone, opened other users' files with the job's present rights, and pid 1 opened `-i` and `-o` by name as for a new job.

**Fix.** The file client walks up from a folder to find its present place, and makes up one that has been removed. The shim opens any file in the way that the job had it open. Pid 1 opens no input, and makes no output file.

**What remains.** `fchdir` and `execve` check the present modes, and the processes that make them have no privilege. Such a job waits, with the reason, until the mode is put back.

**Test.** `a_suspended_job_goes_on_whatever_has_become_of_its_files_names`.
