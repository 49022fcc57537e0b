//! Frees the locks of closed files at once when another node finds them in its way.
//!
//! The kernel sends a file's release only after `close` has returned, so its program may have told others that the lock is free.
//! A login mount is asked in the same way to [copy the lock of a folder](crate::names::directories::lock_mirror).

use std::sync::{Arc, Weak};
use std::time::Duration;

use sk_protocol::storage::{Inquiry, LONG_POLL};

use crate::client::Client;

/// It takes two round trips, on however slow a link.
const MIRRORING_TIMEOUT: Duration = Duration::from_secs(60);

/// Until the session ends.
pub async fn listen(client: Weak<Client>) {
    while let Some(session) = client.upgrade().map(|client| client.session.clone()) {
        let Ok(inquiries) = session.await_inquiries().await else { return };
        let Some(client) = client.upgrade() else { return };
        for inquiry in inquiries {
            // By then it has been withdrawn, or sent again.
            let patience = if inquiry.is_for_mirror { MIRRORING_TIMEOUT } else { LONG_POLL };
            tokio::spawn(tokio::time::timeout(patience, answer(client.clone(), inquiry)));
        }
    }
}

async fn answer(client: Arc<Client>, inquiry: Inquiry) {
    if inquiry.is_for_mirror {
        // Without an answer the job asks again.
        _ = match client.lock_mirror.update(inquiry.inode, inquiry.wait).await {
            Ok(true) => client.session.answer_inquiry(inquiry).await,
            Ok(false) | Err(_) => client.session.refuse_inquiry(inquiry).await,
        };
        return;
    }
    if let Ok(inode) = client.inodes.get(inquiry.inode) {
        client.files.await_closed_locks_of(&inode, None).await;
    }
    // It fails only if the session is gone, and its locks with it.
    _ = client.session.answer_inquiry(inquiry).await;
}
