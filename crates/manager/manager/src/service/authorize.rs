//! Who may ask the manager for what.

use sk_protocol::ids::{AttemptId, NodeName, Role};
use sk_protocol::manager::Request;
use sk_transport::Peer;

/// A user's credential decides who they are, whatever their request says. `by` is the attempt that they ask from.
pub fn authorize(peer: &Peer, by: Option<AttemptId>, mut request: Request) -> Result<Request, &'static str> {
    if let Request::Submit { spec, .. } | Request::TestSubmission { spec } = &mut request {
        if spec.sandbox_of.is_some() {
            // Admission takes nothing from it but the node, which the job must hold or have claimed.
            let is_compute_node = peer.node().is_some_and(|name| name.role == Role::Compute);
            return if is_compute_node { Ok(request) } else { Err("only a compute node may open a sandbox") };
        }
        spec.parent = by.map(|attempt| attempt.job);
    }
    let is = |name: NodeName| peer.node() == Some(name);
    match (&mut request, peer) {
        (Request::Join { name, .. }, _) if !is(*name) => {
            return Err("a node joins only with its own credential");
        }
        (
            Request::Orders { node, .. }
            | Request::Begin { node, .. }
            | Request::Ended { node, .. }
            | Request::Suspended { node, .. }
            | Request::Saved { node, .. }
            | Request::AwaitMove { node, .. }
            | Request::Rehearsed { node, .. }
            | Request::ListCheckpoints { node, .. }
            | Request::NoteCheckpoint { node, .. }
            | Request::Stored { node, .. }
            | Request::NoteProgress { node, .. }
            | Request::GrowMemory { node, .. }
            | Request::Overdue { node, .. },
            _,
        ) if !is(node.name) => {
            return Err("only a compute node itself may speak for its jobs");
        }
        (Request::Script { .. }, Peer::Node(_)) => return Err("a node's credential cannot read scripts"),
        (Request::Allow { .. }, Peer::User(_) | Peer::Node(_)) => {
            return Err("only the rack's administrator may set shares and limits");
        }
        (Request::Drain { .. }, Peer::User(_) | Peer::Node(_)) => {
            return Err("only the rack's administrator may drain a node");
        }
        (Request::ForgetNode { .. }, Peer::User(_) | Peer::Node(_)) => {
            return Err("only the rack's administrator may have a node forgotten");
        }
        (Request::Revoke { .. }, Peer::User(_) | Peer::Node(_)) => {
            return Err("only the rack's administrator may revoke a credential");
        }
        (
            Request::Submit { .. }
            | Request::TestSubmission { .. }
            | Request::Cancel { .. }
            | Request::CancelTask { .. }
            | Request::CancelTasks { .. }
            | Request::UpdateTasks { .. }
            | Request::Requeue { .. }
            | Request::Update { .. }
            | Request::Suspend { .. }
            | Request::Resume { .. }
            | Request::HoldSignal { .. }
            | Request::MoveRunning { .. }
            | Request::Move { .. },
            Peer::Node(_),
        ) => {
            return Err("a node's credential cannot submit or cancel jobs");
        }
        (Request::Submit { spec, .. } | Request::TestSubmission { spec }, Peer::User(user)) => {
            spec.user = user.clone()
        }
        (
            Request::Watch { uid, .. }
            | Request::Cancel { uid, .. }
            | Request::CancelTask { uid, .. }
            | Request::CancelTasks { uid, .. }
            | Request::UpdateTasks { uid, .. }
            | Request::Requeue { uid, .. }
            | Request::Update { uid, .. }
            | Request::Shares { uid }
            | Request::Script { uid, .. }
            | Request::Suspend { uid, .. }
            | Request::Resume { uid, .. }
            | Request::HoldSignal { uid, .. }
            | Request::MoveRunning { uid, .. }
            | Request::Move { uid, .. }
            | Request::RequeuedAttempts { uid, .. }
            | Request::Jobs { uid, .. },
            Peer::User(user),
        ) => *uid = user.uid,
        _ => {}
    }
    Ok(request)
}
