# Writing a core file could hang its job

**Found by.** One of those who fixed and checked the first bugs. Which one was not recorded.

**How it showed.** A process wrote to a core file that was being written, from memory that its other threads were changing. The job hung, until it was killed for holding a lock in a page fault.

**Cause.** The supervisor wrote the file itself. That takes the file's lock, which the program held in a page fault, which waited for the end of a layout call, which only the supervisor can see.

**Fix.** A thread of its own writes and closes the file, a piece at a time, while the supervisor goes on taking stops. So slow storage no longer holds up the job's other processes either.

**Test.** `a_core_file_is_written_while_it_is_also_being_written_from_changing_memory`.

**Cost.** One more copy of each piece, and a thread while the file is written.
