//! The memory service: ordered changes down a chain of nodes, reads from any of them, and rare queries.

mod changes;
mod queries;
mod reads;

pub use changes::*;
pub use queries::*;
pub use reads::*;
use serde::{Deserialize, Serialize};

use crate::ids::{AttemptId, NodeId};

/// The most pages in one message of any kind.
pub const MAX_PAGES: usize = 1024;

/// Memory is filed under the compute node that wrote it, which alone can change it or fetch it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct JobKey {
    pub attempt: AttemptId,
    pub owner: NodeId,
}
