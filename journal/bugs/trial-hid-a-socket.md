# A suspension that was called off hid a socket in `/tmp`

**Found by.** An independent test of checkpoints and moves, by a model.

**How it showed.** The job's next `connect` to its own socket gave `ENOENT`.

**Cause.** The trial prepared the socket's name for a `bind` that it then left out.

**Fix.** A trial leaves out the name too.

**Test.** `a_suspension_that_is_called_off_hides_no_socket`, whose script failed in three runs of three before.

**Cost.** None.
