//! What the monitors say to each other, and the names they use for things.

pub mod codec;
pub mod compute;
pub mod config;
pub mod ids;
pub mod job;
pub mod manager;
mod member;
pub mod memory;
pub mod miss_curve;
pub mod page;
pub mod path_bytes;
pub mod placement;
pub mod rpc;
pub mod size;
pub mod storage;
pub mod view;

/// The wire protocol's version. Peers with another are refused when they connect.
///
/// 1. The first.
/// 2. The names in a job's `/tmp` reach the names group in batches.
/// 3. Page digests are GMAC, under a key of 128 bits.
/// 4. Jobs have scripts, tasks, terminals and more kinds of dependency.
/// 5. Pages can be read by datagram, and encrypted bulk links leave TLS for records of their own.
/// 6. Leases come a directory at a time, and may be delegations.
/// 7. A group names the holder of its first copies.
/// 8. A job's report has its miss curve.
///    The link between `run` and its job is resumable, and nodes report jobs that reach their time limits.
/// 9. A session that holds very many files need not list them all.
///    A batch job can ask that every attempt empty its output files.
/// 10. A compute node says when it is idle, and a lock that was granted under a lease is never refused.
///     The names group and its callers show each other how far they have seen its log, and the managers'.
///     A node that joins names its isolation limit, and says whether it returns by itself. Jobs claim their steps' nodes.
///     The names group's members tell each other which sessions are silent.
pub const VERSION: u32 = 10;
