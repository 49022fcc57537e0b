//! The failures that two copies cannot hide, in the words that the job's user sees.

use sk_protocol::ids::NodeName;
use sk_protocol::memory::{MAX_MAPPINGS, Overdraft};
use sk_protocol::size::ByteSize;

/// Why a job's memory cannot be guaranteed. The job must be killed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MemoryLost {
    #[error("{} failed, and with that the only copies of some of its memory were lost", list(.0))]
    Failed(Vec<NodeName>),
    #[error("every copy of some of its memory, on {}, is corrupt", list(.0))]
    Corrupt(Vec<NodeName>),
    #[error("the only copies of some of its memory, on {}, were out of reach for {seconds} s", list(.nodes))]
    OutOfReach { nodes: Vec<NodeName>, seconds: u64 },
    #[error("{node} is full, and holds more for it than the {reservation} that it reserved with --mem")]
    OverReservation { node: NodeName, reservation: ByteSize },
    #[error(
        "a page of its memory went bad on {from}, or keeps doing so on the way to {to}; check their hardware"
    )]
    Damaged { from: NodeName, to: NodeName },
    #[error(
        "{node} had no room for its memory for {seconds} s, and nor had any other memory node; start more of them"
    )]
    NoRoom { node: NodeName, seconds: u64 },
    #[error(
        "{node} had no room for its memory: it holds {} of its pages and {} of its page tables, where --mem gives it a share of {}, \
         and {} of that for tables. Its processes crowd the same addresses, or scatter their pages; raise --mem, or use larger memory nodes",
        ByteSize(.overdraft.pages_bytes), ByteSize(.overdraft.records_bytes), ByteSize(.overdraft.share_bytes),
        ByteSize(.overdraft.records_share_bytes)
    )]
    OverShare { node: NodeName, overdraft: Overdraft },
    #[error("one of its processes has more than {MAX_MAPPINGS} mappings")]
    TooManyMappings,
    #[error("it went on changing its memory while no memory node could take the changes")]
    Backlog,
    #[error("the pages of its checkpoint were lost, or were dropped by a full memory node")]
    NotKept,
}

fn list(nodes: &[NodeName]) -> String {
    match nodes {
        [] => "the memory nodes".into(),
        _ => nodes.iter().map(NodeName::to_string).collect::<Vec<_>>().join(" and "),
    }
}
