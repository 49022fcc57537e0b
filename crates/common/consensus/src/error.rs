//! Why a group did not take a command or answer a read.

use sk_protocol::ids::NodeName;

#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum GroupError {
    /// Nothing was done. Ask the leader, if one is known.
    #[error("this replica does not lead")]
    NotLeader(Option<NodeName>),
    /// The command may yet be applied, so send it again only if that does no harm.
    #[error("the group did not confirm in time")]
    Uncertain,
    /// Nothing was done.
    #[error("the request has met a bug in splitkernel, and was not carried out; the leader's log says more")]
    Panicked,
}
