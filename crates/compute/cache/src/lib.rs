//! The logic of a job's write-back page cache. It has no thread, clock, socket or kernel call.
//!
//! A driver feeds faults to a [`Lane`], one for each CPU, and gives it the kernel as a [`Process`], and the memory
//! nodes as a [`Fetcher`] and a [`PageStore`]. The pager is one such driver, and a simulator can be another.
//!
//! Page records are split by address among *shards*, each a plain value behind its own lock. Every operation *plans*
//! under one such lock and marks its pages busy, *does* the slow part with no lock, and *finishes* under it again. A
//! fault that meets a busy page is never waited for. It is noted, and its thread is woken later to fault again.
//!
//! To follow one miss, read `lane`, `miss` and `fill`. From the bottom up, the modules are:
//!
//! | Module | Owns |
//! |---|---|
//! | `table` | Page records and layouts |
//! | `copies`, `budget`, `buffers`, `outgoing`, `refaults` | The job's limit, what it is spent on, and what a larger one would save |
//! | `trace`, `lineage` | What a recording keeps, and who has forked whom |
//! | `process`, `space`, `host` | What is asked of the kernel, what all shards know of a space, and what is asked of the driver |
//! | `policy` | Advice on prefetch, replacement and load. It decides speed, never correctness |
//! | `shard`, `shards` | A stripe's records, operations and waiters; the locks, and the barrier across them |
//! | `cache` | One job's parts, together |
//! | `forecast` | The uses that runahead has foreseen, and when to fetch their pages |
//! | `fill`, `miss`, `early`, `lane` | Bringing pages in |
//! | `sharing`, `fork_server`, `banks`, `reclaim` | Making room |
//! | `control` | Layout changes, forks and pins |
//! | `footprint` | How large each space is |
//! | `shared` | Shared memory, as one more space |

mod banks;
mod budget;
mod buffers;
mod cache;
mod chunk;
pub mod control;
mod copies;
mod early;
mod exhaustion;
mod fill;
pub mod footprint;
pub mod forecast;
mod fork_server;
mod host;
mod install;
mod lane;
mod lineage;
pub mod load;
mod miss;
mod outgoing;
pub mod policy;
mod prefetching;
mod process;
pub mod reclaim;
mod refaults;
mod shard;
mod shards;
pub mod shared;
pub mod sharing;
mod space;
pub mod table;
mod threads;
pub mod trace;

pub use budget::{Budget, Geometry, Peaks, Usage};
pub use buffers::Bytes;
pub use cache::{Cache, Prefetch, Presence, Settings};
pub use chunk::Chunk;
pub use fill::Fill;
pub use host::{Fatal, Host, PageStore};
pub use lane::{Fetcher, Lane, Missed};
pub use miss::{Fault, FaultKind};
pub use outgoing::Outgoing;
pub use process::{Frame, HeldFrames, Kept, Piece, Process, Slot, Stop, Stopped};
pub use shard::Traffic;
pub use space::{Reading, Space, Waiter};
