//! Frees the locks of closed files at once when another node finds them in its way.
//!
//! The kernel sends a file's release only after `close` has returned, so its program may have told others that the lock is free.

use std::sync::Weak;

use futures::future::join_all;
use sk_protocol::storage::{Inquiry, LONG_POLL};

use crate::client::Client;

/// Until the session ends.
pub async fn answer(client: Weak<Client>) {
    let mut answered = Vec::new();
    while let Some(session) = client.upgrade().map(|client| client.session.clone()) {
        let Ok(inquiries) = session.await_inquiries(answered).await else { return };
        let Some(client) = client.upgrade() else { return };
        let catch_up = async |inquiry: &Inquiry| {
            if let Ok(inode) = client.inodes.get(inquiry.inode) {
                client.files.await_closed_locks_of(&inode, None).await;
            }
        };
        // Those who asked have given up by then.
        _ = tokio::time::timeout(LONG_POLL, join_all(inquiries.iter().map(catch_up))).await;
        answered = inquiries;
    }
}
