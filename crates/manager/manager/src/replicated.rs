//! Fits [`RackState`] to the consensus group, and wakes whoever waits for a change in it.

use std::sync::Arc;

use sk_consensus::StateMachine;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::view::RackView;
use tokio::sync::{Notify, watch};

use crate::state::{Proposal, RackState, Reply};

/// Waiters share this many signals, so that a commit wakes few of them and none has to be registered.
const SIGNALS: usize = 1024;

pub struct News {
    pub view: watch::Sender<Arc<RackView>>,
    jobs: [Notify; SIGNALS],
    orders: [Notify; SIGNALS],
}

impl Default for News {
    fn default() -> Self {
        let signals = || std::array::from_fn(|_| Notify::new());
        Self { view: watch::Sender::default(), jobs: signals(), orders: signals() }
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
            self.news.view.send_replace(self.state.members.view.clone());
        }
    }
}

impl StateMachine for Replicated {
    type Command = Proposal;
    type Reply = Reply;

    fn apply(&mut self, proposal: Proposal) -> Reply {
        let reply = self.state.apply_proposal(proposal);
        self.announce();
        reply
    }

    fn snapshot(&self) -> Vec<u8> {
        postcard::to_stdvec(&self.state).expect("the state is plain data")
    }

    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()> {
        self.state = postcard::from_bytes(snapshot)?;
        self.announce();
        Ok(())
    }
}
