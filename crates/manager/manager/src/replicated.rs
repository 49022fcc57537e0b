//! Fits [`RackState`] to the consensus group, and wakes whoever waits for a change in it.

use std::sync::Arc;

use parking_lot::Mutex;
use sk_consensus::StateMachine;
use sk_protocol::codec;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::view::RackView;
use tokio::sync::{Notify, watch};

use crate::state::{Entry, RackState};
use crate::view_feed::Editions;

/// Waiters share this many signals, so that a commit wakes few of them and none has to be registered.
const SIGNALS: usize = 1024;

pub struct News {
    pub view: watch::Sender<Arc<RackView>>,
    /// It has each view before `view` does.
    pub editions: Mutex<Editions>,
    jobs: [Notify; SIGNALS],
    orders: [Notify; SIGNALS],
}

impl Default for News {
    fn default() -> Self {
        let signals = || std::array::from_fn(|_| Notify::new());
        Self {
            view: watch::Sender::default(),
            editions: Mutex::default(),
            jobs: signals(),
            orders: signals(),
        }
    }
}

impl News {
    pub fn of_job(&self, job: JobId) -> &Notify {
        &self.jobs[job.0 as usize % SIGNALS]
    }

    pub fn of_orders(&self, node: NodeName) -> &Notify {
        &self.orders[usize::from(node.index) % SIGNALS]
    }
}

pub struct Replicated {
    pub state: RackState,
    news: Arc<News>,
}

impl Replicated {
    pub fn new(news: Arc<News>) -> Self {
        Self { state: RackState::default(), news }
    }

    fn announce(&mut self) {
        let touched = std::mem::take(&mut self.state.queue.touched);
        touched.jobs.into_iter().for_each(|job| self.news.of_job(job).notify_waiters());
        touched.nodes.into_iter().for_each(|node| self.news.of_orders(node).notify_waiters());
        if self.news.view.borrow().epoch != self.state.members.view.epoch {
            self.news.editions.lock().add(self.state.members.view.clone());
            self.news.view.send_replace(self.state.members.view.clone());
        }
    }
}

impl StateMachine for Replicated {
    type Command = Entry;
    /// Whether the entry was applied. The leader knows the answers to its commands already.
    type Reply = bool;

    /// [`Leader`](crate::leader::Leader) has a draft of its own.
    const COPY_FOR_DRAFT: Option<fn(&Self) -> Self> = None;

    fn apply(&mut self, entry: Entry) -> bool {
        let is_applied = self.state.apply_entry(entry);
        self.announce();
        is_applied
    }

    fn snapshot(&self) -> Vec<u8> {
        self.begin_snapshot()()
    }

    fn begin_snapshot(&self) -> Box<dyn FnOnce() -> Vec<u8>> {
        let stored = self.state.to_stored();
        Box::new(move || codec::encode(&stored))
    }

    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        self.state = RackState::from_stored(codec::decode_stored(snapshot)?)?;
        self.announce();
        Ok(())
    }

    fn estimated_bytes(&self) -> u64 {
        self.state.queue.usage.values().map(|usage| usage.bytes as u64).sum()
    }

    fn predecessor(snapshot: Option<&[u8]>) -> anyhow::Result<Box<dyn sk_consensus::Predecessor>> {
        sk_format7::manager(snapshot)
    }
}
