//! Questions to the holders of locks: has the file been closed?
//!
//! A node hears of a file's last `close` only after that has returned. So before a lock is refused, its holder is asked to
//! catch up. Login mounts are asked in the same way to copy a folder's lock. A new leader is asked again, so none of this needs
//! to be saved.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::storage::{FolderWait, InodeId, Inquiry, PAGE_ITEMS_MAX, SessionId};
use tokio::sync::watch;

/// A job asks again every second, unless it has given up.
const ROUND_LIFETIME: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct Inquiries {
    state: Mutex<State>,
    news: watch::Sender<()>,
}

#[derive(Default)]
struct State {
    /// By their tickets.
    open: HashMap<u64, Question>,
    rounds: HashMap<u64, Round>,
}

struct Question {
    inquiry: Inquiry,
    to: SessionId,
    stage: Stage,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    New,
    Sent,
    /// The holder has been heard since, so it is alive.
    InHand,
    Refused,
}

/// The questions for one try at a folder's lock. They outlast a request, since a mount on a slow link needs longer.
struct Round {
    tickets: HashMap<SessionId, u64>,
    renewed: Instant,
}

/// Dropping it withdraws the question.
pub struct Asked<'a>(&'a Inquiries, u64);

impl State {
    fn add(&mut self, to: SessionId, inode: InodeId, is_for_mirror: bool, wait: FolderWait) -> u64 {
        // An answer that was meant for an earlier leader must fit no question of ours.
        let inquiry = Inquiry { inode, ticket: rand::random(), is_for_mirror, wait };
        self.open.insert(inquiry.ticket, Question { inquiry, to, stage: Stage::New });
        inquiry.ticket
    }

    fn end_round(&mut self, round: u64) {
        let tickets = self.rounds.remove(&round).into_iter().flat_map(|it| it.tickets.into_values());
        tickets.for_each(|ticket| _ = self.open.remove(&ticket));
    }
}

impl Inquiries {
    pub fn ask(&self, holder: SessionId, inode: InodeId) -> Asked<'_> {
        let ticket = self.state.lock().add(holder, inode, false, FolderWait::None);
        self.news.send_replace(());
        Asked(self, ticket)
    }

    /// Asks those of the mounts that have yet to answer in this round. A question is sent again, since it may have been lost.
    pub fn ask_to_mirror(
        &self,
        round: u64,
        mounts: &[SessionId],
        folder: InodeId,
        wait: FolderWait,
        now: Instant,
    ) {
        let state = &mut *self.state.lock();
        let abandoned = state.rounds.iter().filter(|(_, it)| it.renewed + ROUND_LIFETIME < now);
        Vec::from_iter(abandoned.map(|(&round, _)| round)).into_iter().for_each(|it| state.end_round(it));
        let mut tickets = state.rounds.remove(&round).map(|it| it.tickets).unwrap_or_default();
        for &mount in mounts {
            let ticket = tickets.entry(mount).or_insert_with(|| state.add(mount, folder, true, wait));
            if let Some(question) = state.open.get_mut(ticket).filter(|it| it.stage != Stage::Refused) {
                question.stage = Stage::New;
            }
        }
        state.rounds.insert(round, Round { tickets, renewed: now });
        self.news.send_replace(());
    }

    /// Whether all these mounts have copied the lock. Gives nothing while none has refused, and one has yet to answer.
    pub fn have_mirrored(&self, round: u64, mounts: &[SessionId]) -> Option<bool> {
        let state = self.state.lock();
        let (tickets, mut outcome) = (&state.rounds.get(&round)?.tickets, Some(true));
        for mount in mounts {
            match state.open.get(tickets.get(mount)?) {
                Some(Question { stage: Stage::Refused, .. }) => return Some(false),
                Some(_) => outcome = None,
                None => {}
            }
        }
        outcome
    }

    pub fn end_round(&self, round: u64) {
        self.state.lock().end_round(round);
    }

    pub fn has_new(&self, holder: SessionId) -> bool {
        self.state.lock().open.values().any(|it| (it.to, it.stage) == (holder, Stage::New))
    }

    pub fn send_new(&self, holder: SessionId) -> Vec<Inquiry> {
        self.advance(holder, Stage::New, Stage::Sent)
    }

    pub fn note_heard(&self, holder: SessionId) {
        self.advance(holder, Stage::Sent, Stage::InHand);
    }

    fn advance(&self, holder: SessionId, from: Stage, to: Stage) -> Vec<Inquiry> {
        let mut state = self.state.lock();
        let chosen = state.open.values_mut().filter(|it| (it.to, it.stage) == (holder, from));
        let advance = |question: &mut Question| {
            question.stage = to;
            question.inquiry
        };
        chosen.take(PAGE_ITEMS_MAX as usize).map(advance).collect()
    }

    pub fn note_answer(&self, inquiry: Inquiry) {
        self.state.lock().open.remove(&inquiry.ticket);
        self.news.send_replace(());
    }

    pub fn note_refusal(&self, inquiry: Inquiry) {
        self.state.lock().open.entry(inquiry.ticket).and_modify(|it| it.stage = Stage::Refused);
        self.news.send_replace(());
    }

    /// Changes with each question and answer.
    pub fn news(&self) -> watch::Receiver<()> {
        self.news.subscribe()
    }
}

impl Asked<'_> {
    pub fn is_answered(&self) -> bool {
        !self.0.state.lock().open.contains_key(&self.1)
    }

    pub fn is_in_hand(&self) -> bool {
        self.0.state.lock().open.get(&self.1).is_some_and(|it| it.stage == Stage::InHand)
    }
}

impl Drop for Asked<'_> {
    fn drop(&mut self) {
        self.0.state.lock().open.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_late_answer_counts_in_its_own_round_only() {
        let (inquiries, mounts) = (Inquiries::default(), [SessionId(1)]);
        let ask =
            |round| inquiries.ask_to_mirror(round, &mounts, InodeId(9), FolderWait::None, Instant::now());
        ask(1);
        let first = inquiries.send_new(mounts[0]);
        ask(1);
        assert_eq!(inquiries.send_new(mounts[0]), first);
        ask(2);
        inquiries.note_answer(first[0]);
        assert_eq!([1, 2].map(|round| inquiries.have_mirrored(round, &mounts)), [Some(true), None]);
        inquiries.end_round(2);
        assert_eq!(inquiries.have_mirrored(2, &mounts), None);
    }
}
