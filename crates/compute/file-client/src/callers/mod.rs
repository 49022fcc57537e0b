//! Who has sent a request: the job, the user's rights, and the system call that FUSE does not name.

pub mod identity;
pub mod jobs;
pub mod lock_waits;
pub mod quota;
pub mod reopening;
pub mod standbys;
pub mod system_calls;
