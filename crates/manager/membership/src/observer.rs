//! What a client of other nodes needs of its node's membership. A process with no heartbeats can have it too.

use std::sync::Arc;

use sk_protocol::ids::{AttemptId, NodeId};
use sk_protocol::view::RackView;
use sk_transport::CallError;
use tokio::sync::watch;

use crate::Membership;

/// Its methods are those of [`Membership`].
#[derive(Clone)]
pub enum Observer {
    Monitor(Membership),
    /// The process that serves one job. Its monitor passes views in, and reports out.
    Job {
        node: NodeId,
        attempt: AttemptId,
        views: watch::Receiver<Arc<RackView>>,
        report: Arc<dyn Fn(NodeId, CallError) + Send + Sync>,
    },
}

impl From<Membership> for Observer {
    fn from(membership: Membership) -> Self {
        Self::Monitor(membership)
    }
}

impl Observer {
    pub fn id(&self) -> NodeId {
        match self {
            Self::Monitor(membership) => membership.id(),
            Self::Job { node, .. } => *node,
        }
    }

    pub fn job(&self) -> Option<AttemptId> {
        if let Self::Job { attempt, .. } = self { Some(*attempt) } else { None }
    }

    pub fn view(&self) -> Arc<RackView> {
        match self {
            Self::Monitor(membership) => membership.view(),
            Self::Job { views, .. } => views.borrow().clone(),
        }
    }

    pub fn watch(&self) -> watch::Receiver<Arc<RackView>> {
        match self {
            Self::Monitor(membership) => membership.watch(),
            Self::Job { views, .. } => {
                let mut views = views.clone();
                views.mark_unchanged();
                views
            }
        }
    }

    pub fn unreachable(&self, peer: NodeId, error: &CallError) {
        match self {
            Self::Monitor(membership) => membership.unreachable(peer, error),
            Self::Job { report, .. } => report(peer, error.clone()),
        }
    }
}
