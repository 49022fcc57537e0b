//! Frees the locks of closed files at once when another node finds them in its way.
//!
//! The kernel sends a file's release only after `close` has returned, so its program may have told others that the lock is free.
//! A login mount is asked in the same way to [copy the lock of a folder](crate::names::directories::lock_mirror).

use std::sync::{Arc, Weak};

use sk_protocol::storage::{Inquiry, LONG_POLL};

use crate::client::Client;

/// Until the session ends.
pub async fn listen(client: Weak<Client>) {
    while let Some(session) = client.upgrade().map(|client| client.session.clone()) {
        let Ok(inquiries) = session.await_inquiries().await else { return };
        let Some(client) = client.upgrade() else { return };
        for inquiry in inquiries {
            // By then it has been withdrawn.
            tokio::spawn(tokio::time::timeout(LONG_POLL, answer(client.clone(), inquiry)));
        }
    }
}

async fn answer(client: Arc<Client>, inquiry: Inquiry) {
    if inquiry.is_for_mirror {
        // Without an answer the job asks again.
        _ = match client.lock_mirror.update(inquiry.inode).await {
            Ok(()) => client.session.answer_inquiry(inquiry).await,
            Err(_) => client.session.refuse_inquiry(inquiry).await,
        };
        return;
    }
    if let Ok(inode) = client.inodes.get(inquiry.inode) {
        client.files.await_closed_locks_of(&inode, None).await;
    }
    // It fails only if the session is gone, and its locks with it.
    _ = client.session.answer_inquiry(inquiry).await;
}
