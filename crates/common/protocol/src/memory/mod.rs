//! The memory service: ordered changes down a chain of nodes, reads from any of them, and rare queries.

mod changes;
mod queries;
mod reads;

pub use changes::*;
pub use queries::*;
pub use reads::*;
use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, NodeId};
use crate::page::REGION_PAGES;

/// The most pages in one message of any kind. A cache moves no more at once, and a node keeps frames free for them.
pub const MAX_PAGES: usize = REGION_PAGES;
/// The most mappings in one layout, which then takes at most 120 MiB on the wire. Linux usually allows a 64th or a quarter as many.
pub const MAX_MAPPINGS: usize = 1 << 22;

/// Memory is filed under the compute node that wrote it, which alone can change it or fetch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobKey {
    pub attempt: AttemptId,
    pub owner: NodeId,
}
