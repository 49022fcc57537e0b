# A command exited 0 though its output file was not saved

**Found by.** The review of `fec2033` that listed the first bugs.

**How it showed.** On a full rack, `seq 20000 > FILE` failed, but `splitkernel run -- seq 20000 > FILE` exited 0 and left FILE empty.

**Cause.** A rack file tells of a failed write when a descriptor is closed. `run` dropped its standard output with `dup2`, which throws that
error away. It never closed standard error or the file of `--report`, and other commands, `logs` among them, never closed their output.

**Fix.** `output::flush` closes a copy of the descriptor and returns the error. `run` calls it on both streams and on the report, and
the commands that only print call it before they report success.

**Test.** `a_command_fails_if_its_output_file_could_not_be_saved`

**Cost.** One `close` for each stream, which on a rack file waits for its commit.
