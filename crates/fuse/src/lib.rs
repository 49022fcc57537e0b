//! What any FUSE file system inside a monitor needs: a mount that dies with the process, and a bound on
//! what the kernel caches of it.

mod attributes;
mod cached_names;
pub mod escort;
mod forerunner;
mod ledger;
mod mount;
mod page_cache;
mod procfs;
mod table;
mod watchdog;

pub use attributes::fresh_attributes;
pub use cached_names::CachedNames;
pub use forerunner::{Forerunner, ReadPattern};
pub use ledger::Owner;
pub use mount::{Mount, MountSettings, detach_dead_mounts};
pub use page_cache::{PageCache, PageCacheLimits};
pub use table::mounts_in;
