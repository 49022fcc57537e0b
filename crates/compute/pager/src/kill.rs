//! Why a job cannot go on.

use sk_memory_client::MemoryLost;
use sk_protocol::size::ByteSize;

#[derive(Debug, thiserror::Error)]
pub enum KillReason {
    #[error("it outgrew its reservation of {limit}; ask for more with --mem")]
    OutOfMemory { limit: ByteSize },
    #[error("{0}")]
    MemoryLost(#[from] MemoryLost),
    /// The contents of its memory could no longer be guaranteed.
    #[error("{0}")]
    Supervision(String),
}

impl KillReason {
    pub(crate) fn dropped_unseen(address: u64) -> Self {
        Self::Supervision(format!("its page at {address:#x} was dropped unseen"))
    }
}
