//! What any FUSE file system inside a monitor needs: a mount that dies with the process, and a bound on
//! what the kernel caches of it.

mod attributes;
mod killed;
mod ledger;
mod mount;
mod name_cache;
mod page_cache;
mod probe;
mod read_ahead;
mod replace;
mod stand_ins;
mod table;
mod watchdog;

pub use attributes::{fresh_attributes, part_of};
pub use killed::free_killed_servers;
pub use ledger::Owner;
pub use mount::{
    EmptyLoopDevice, Mount, MountSettings, Whereabouts, detach_dead_mounts, device_of, limit_dirty_bytes,
};
pub use name_cache::drop_unused_names;
pub use page_cache::{PageCache, PageCacheLimits};
pub use probe::{Probe, ProbeState, time_if_runnable, waits_for_a_lock};
pub use read_ahead::{ReadAheadThread, ReadPattern};
pub use replace::places_of;
pub use stand_ins::StandIns;
pub use table::{Place, all_places_in, mounts_in};
pub use watchdog::Connections;
