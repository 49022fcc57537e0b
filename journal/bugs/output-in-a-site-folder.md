# An output file in a site folder lost rows in silence

**Found by.** An independent test.

**How it showed.** A tool whose log was a link to `/dev/stdout` emptied the job's output file. And a job whose site folder was full for a moment lost its rows, and was `COMPLETED`.

**Cause.** The job got any regular output file itself. Both protections of such a file come from the rack's file client, which refuses the truncation and reports others' failed writes at a `close`. No other file system does either.

**Fix.** Only a file of the rack's is handed over. Any other gets the pipe that devices and FIFOs already had.

**Test.** `an_output_file_in_a_site_folder_loses_nothing_in_silence`. An older test read the job's own output file at once, and now waits for its two lines.

**Cost.** A line reaches such a file a moment after its `write` has returned, so a script that reads its own output file there may miss the latest. Writes of over 4 KiB from several processes can be interleaved, as in a log.
