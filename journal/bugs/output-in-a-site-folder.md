# An output file in a site folder loses rows in silence

This bug is open. Its fix was undone.

**Found by.** An independent test.

**How it showed.** A tool whose log was a link to `/dev/stdout` emptied the job's output file. A sparse `cp` to `/dev/stdout` corrupted it. And a job whose site folder was full for a moment lost its rows, and was `COMPLETED`. The files of `srun -o out.%t` are the same.

**Cause.** The job gets any regular output file itself. The protections of such a file come from the rack's file client, which refuses the truncation and the seek, and reports others' failed writes at a `close`. No other file system does.

**What was tried.** Such a file got the pipe that devices and FIFOs have. That cured all three for scripts. But a second independent test found that rows of over 4 KiB from several processes were then torn,
and that 140 to 174 of 200 writes were not yet in the file when they returned. Both come from plain use, and Slurm has neither, whereas it has all of the first three.

**What is left to try.** The supervisor could refuse the truncation and the seek by the inode that an `open` has led to. Hearing of a failed write needs a stop at each write, or a file system of ours in front of the file.

**Test.** `an_output_file_in_a_site_folder_loses_nothing_in_silence` is expected to fail.
