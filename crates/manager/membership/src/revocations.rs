//! A compute node serves users too, so it asks the storage nodes for revocations while the managers cannot send it views.

use std::sync::Arc;
use std::time::Duration;

use rand::seq::SliceRandom;
use sk_protocol::ids::Role;
use sk_transport::Endpoint;

use crate::heartbeat::{Heartbeats, OUT_OF_TOUCH_AFTER};

const PAUSE: Duration = Duration::from_secs(1);
const ASKED_AT_ONCE: usize = 3;

pub async fn follow(endpoint: Endpoint, heartbeats: Arc<Heartbeats>) {
    loop {
        if heartbeats.last_echo_of_majority().elapsed() > OUT_OF_TOUCH_AFTER {
            let view = heartbeats.view.borrow().clone();
            let storage = view.members.iter().filter(|(name, _)| name.role == Role::Storage);
            let mut nodes = Vec::from_iter(storage.map(|(&name, node)| (name, node.address.clone())));
            nodes.shuffle(&mut rand::rng());
            nodes.truncate(ASKED_AT_ONCE);
            endpoint.gather_revocations(nodes).await;
        }
        tokio::time::sleep(PAUSE).await;
    }
}
