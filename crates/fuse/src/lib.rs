//! What any FUSE file system inside a monitor needs: a mount that dies with the process, and a bound on
//! what the kernel caches of it.

mod attributes;
pub mod escort;
mod forerunner;
mod ledger;
mod mount;
mod page_cache;
mod table;
mod watchdog;

pub use attributes::fresh_attributes;
pub use forerunner::{Forerunner, ReadPattern};
pub use mount::{Mount, MountSettings, detach_dead_mounts};
pub use page_cache::{PageCache, PageCacheLimits};
pub use table::mounts_in;
