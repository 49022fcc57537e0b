//! Questions to the holders of locks: has the file been closed?
//!
//! A node hears of a file's last `close` only after that has returned. So before a lock is refused, its holder is asked to
//! catch up. Login mounts are asked in the same way to copy a folder's lock. A new leader is asked again, so none of this needs
//! to be saved.

use std::collections::HashMap;

use parking_lot::Mutex;
use sk_protocol::storage::{InodeId, Inquiry, PAGE_ITEMS_MAX, SessionId};
use tokio::sync::watch;

#[derive(Default)]
pub struct Inquiries {
    open: Mutex<HashMap<Inquiry, (SessionId, Stage)>>,
    news: watch::Sender<()>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    New,
    Sent,
    /// The holder has been heard since, so it is alive.
    InHand,
    Refused,
}

/// Dropping it withdraws the question.
pub struct Asked<'a>(&'a Inquiries, Inquiry);

impl Inquiries {
    pub fn ask(&self, holder: SessionId, inode: InodeId) -> Asked<'_> {
        self.add(holder, inode, false)
    }

    pub fn ask_to_mirror(&self, mount: SessionId, folder: InodeId) -> Asked<'_> {
        self.add(mount, folder, true)
    }

    fn add(&self, holder: SessionId, inode: InodeId, is_for_mirror: bool) -> Asked<'_> {
        // An answer that was meant for an earlier leader must fit no question of ours.
        let inquiry = Inquiry { inode, ticket: rand::random(), is_for_mirror };
        self.open.lock().insert(inquiry, (holder, Stage::New));
        self.news.send_replace(());
        Asked(self, inquiry)
    }

    pub fn has_new(&self, holder: SessionId) -> bool {
        self.open.lock().values().any(|&entry| entry == (holder, Stage::New))
    }

    pub fn send_new(&self, holder: SessionId) -> Vec<Inquiry> {
        self.advance(holder, Stage::New, Stage::Sent)
    }

    pub fn note_heard(&self, holder: SessionId) {
        self.advance(holder, Stage::Sent, Stage::InHand);
    }

    fn advance(&self, holder: SessionId, from: Stage, to: Stage) -> Vec<Inquiry> {
        let mut open = self.open.lock();
        let chosen = open.iter_mut().filter(|(_, entry)| **entry == (holder, from));
        let advance = |(&inquiry, entry): (_, &mut (_, _))| {
            entry.1 = to;
            inquiry
        };
        chosen.take(PAGE_ITEMS_MAX as usize).map(advance).collect()
    }

    pub fn note_answer(&self, inquiry: Inquiry) {
        self.open.lock().remove(&inquiry);
        self.news.send_replace(());
    }

    pub fn note_refusal(&self, inquiry: Inquiry) {
        self.open.lock().entry(inquiry).and_modify(|(_, stage)| *stage = Stage::Refused);
        self.news.send_replace(());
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

    pub fn is_in_hand(&self) -> bool {
        self.is_at(Stage::InHand)
    }

    pub fn is_refused(&self) -> bool {
        self.is_at(Stage::Refused)
    }

    fn is_at(&self, wanted: Stage) -> bool {
        self.0.open.lock().get(&self.1).is_some_and(|&(_, stage)| stage == wanted)
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.open.lock().remove(&self.1);
    }
}
