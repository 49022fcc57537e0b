# A move or a suspension changed what pipes and connections held

**Found by** an independent test of moves, by a model.

**How it showed.** In five ways.

| After a move | Cause | Now |
|---|---|---|
| A pipe with 200,000 spliced bytes gave 65,536 | A spliced buffer can be larger than a page, and the refill ignored its short count | The move is refused until the bytes fit, and the count is checked |
| A server that answered a closed client could read 127,973 of the 250,000 bytes that it had received | The rest waited in the send queue of a stand-in peer, which the reset dropped | The description says how many bytes had arrived. The rebuild enlarges the receiver's buffer and waits until they are there |
| Three packets in a pipe were read as one | Only the writing end shows `O_DIRECT`, and it had been closed | Refused. A copy of the pipe is read in two parts, which packets do not survive |
| A FIFO that had lost the first of two names had no reader | It was taken for removed | Refused while it has a link |
| After a suspension that ended in place, a FIFO gave its bytes twice | The trial rebuild wrote them into the original's FIFO | A trial leaves them out |

**Cause.** The rebuild assumed that whatever bytes a pipe or socket holds can be put back by one write to a new one.

**Fix.** See the table.

**Test.** `bytes_that_a_connection_had_received_outlast_a_move_and_a_reset`, `a_pipe_that_would_not_be_the_same_refuses_the_move` and `a_suspension_that_ends_in_place_adds_nothing_to_a_fifo`.

**Cost.** A connection that had received more than a new one holds takes some milliseconds longer to rebuild, which was not measured.
