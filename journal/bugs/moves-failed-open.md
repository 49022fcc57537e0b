# A move silently dropped whatever state it did not know

**Found by** an independent test of moves, by a model.

**How it showed.** After a move, a socket's locked filter was gone and nine of its options had their defaults. Locked secure bits, `PR_MCE_KILL` and a joined keyring were lost. `MSG_ZEROCOPY` sends were numbered from 0 again.
A server that acted for one user by `setfsuid` acted for itself again. A job with two `SO_REUSEPORT` listeners was suspended, and could resume nowhere.

**Cause.** Both what was saved and what was refused were lists, so anything on neither was lost. `setfsuid` reports no failure, and came after the capabilities had gone. Options were set only after `listen`, and the trial before a suspension made no sockets.

**Fix.** The filter now traps every `prctl`, `arch_prctl`, `keyctl` and `setsockopt` that is not known to be saved or harmless, and every call that is newer than this code. One that succeeds keeps the job from being saved, and so does an unknown `VmFlags` entry.
An unknown socket option marks only its socket, unless that could pass it on to connections. Common options and settings are saved, and so is the tuning that used to be reset: buffer sizes, congestion control, I/O priority, a thread's NUMA policy and `oom_score_adj`.
Credentials are read back after they are set. A trial makes all sockets of a private network.

We turned down comparing every readable option with a new socket's. Some options can only be written, such as a filter, and reading an unknown one can change the socket.

**Test.** `state_that_the_kernel_does_not_show_refuses_the_move`, `a_move_keeps_socket_options_and_listeners_that_share_a_port` and `a_move_keeps_rare_settings_and_the_user_for_files`. Unknown calls and `VmFlags`, `cpuid` faulting, speculation controls and NUMA policies have none.

**Cost.** Describing a socket takes about a hundred more system calls. `semget` and `msgget` that create now stop in the supervisor. Neither was measured. A job that has used `PR_SET_PTRACER` or joined a keyring gets no checkpoints.
