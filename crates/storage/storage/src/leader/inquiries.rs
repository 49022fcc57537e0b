//! Questions to the holders of locks: has the file been closed?
//!
//! A node hears of a file's last `close` only after that has returned. So before a lock is refused, its holder is asked to
//! catch up. A new leader is asked again, so none of this needs to be saved.

use std::collections::HashMap;

use parking_lot::Mutex;
use sk_protocol::storage::{InodeId, Inquiry, PAGE_ITEMS_MAX, SessionId};
use tokio::sync::watch;

#[derive(Default)]
pub struct Inquiries {
    open: Mutex<HashMap<Inquiry, SessionId>>,
    news: watch::Sender<()>,
}

/// Dropping it withdraws the question.
pub struct Asked<'a>(&'a Inquiries, Inquiry);

impl Inquiries {
    pub fn ask(&self, holder: SessionId, inode: InodeId) -> Asked<'_> {
        // An answer that was meant for an earlier leader must fit no question of ours.
        let inquiry = Inquiry { inode, ticket: rand::random() };
        self.open.lock().insert(inquiry, holder);
        self.news.send_replace(());
        Asked(self, inquiry)
    }

    pub fn put_to(&self, holder: SessionId) -> Vec<Inquiry> {
        let open = self.open.lock();
        let theirs = open.iter().filter(|&(_, &asked)| asked == holder).map(|(&inquiry, _)| inquiry);
        theirs.take(PAGE_ITEMS_MAX as usize).collect()
    }

    pub fn note_answers(&self, answered: &[Inquiry]) {
        if !answered.is_empty() {
            answered.iter().for_each(|inquiry| _ = self.open.lock().remove(inquiry));
            self.news.send_replace(());
        }
    }

    /// Changes with each question and answer.
    pub fn news(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }
}

impl Asked<'_> {
    pub fn is_answered(&self) -> bool {
        !self.0.open.lock().contains_key(&self.1)
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}
