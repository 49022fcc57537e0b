//! What any FUSE file system inside a monitor needs: a mount that dies with the process, and a bound on
//! what the kernel caches of it.

pub mod escort;
mod ledger;
mod mount;
mod page_cache;
mod watchdog;

pub use mount::{Mount, MountSettings};
pub use page_cache::{PageCache, PageCacheLimits};
