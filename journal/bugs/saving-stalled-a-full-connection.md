# Saving a job stalled its full connection, and then it could never move

**Found by.** CI, where `a_move_loses_no_byte_of_a_connection_that_is_full` failed about one run in ten beside other racks.

**How it showed.** Every move was refused with "bytes on their way", for two minutes. The sender had over 50 unacknowledged segments that `bytes_sent` had never counted.

**Cause.** A send queue can be read only in `TCP_REPAIR` mode. If anything prompts the socket to send meanwhile, such as the answer to a window probe, `tcp_write_xmit` takes the whole queue for sent.
The peer's window was closed, so nothing was acknowledged, and a description required that nothing be in flight. A job that ran on after a checkpoint also waited for a retransmission, which backs off to minutes.

**Fix.** A description no longer depends on acknowledgements. It reads the sender's queue and then the receiver's, and joins them by sequence number. While it reads the send queue, the socket has a filter that drops every packet.

**Tests.** `a_job_moves_though_bytes_that_count_as_sent_are_never_acknowledged` puts a job's socket into that state from outside. `a_packet_that_arrives_while_the_send_queue_is_read_stalls_no_connection` sends a packet at that very moment.

**Cost.** A packet that arrives during the read is sent again, some 200 ms later.

**Not covered.** A filter holds back no timer. So a description still waits up to 60 ms for what is in flight, and a paced sender that is still draining after that can stall once. So can a socket that has set `SO_LOCK_FILTER`. Neither loses a byte, nor keeps the job from moving.
