//! The contents of files: reading them, and getting writes to the storage nodes.

mod batch;
mod buffers;
mod commit;
mod layouts;
mod patch;
mod pending;
mod read;
mod seek;
mod slabs;
mod twins;
mod write;

pub use buffers::{Buffers, Parked};
pub use layouts::Layouts;
pub use pending::Pending;
pub use read::Reader;
pub use twins::Twins;
pub use write::{Source, Write};
