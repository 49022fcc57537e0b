//! The leader applies each command to a draft of the state before it logs it.
//!
//! A committed command can never be skipped. So one that makes `apply` panic would stop every replica, and again at each
//! start. The draft has had all the commands that come earlier in the log, so such a command panics there first.

use openraft::Raft;
use openraft::impls::ProgressResponder;

use crate::machine::{Driver, StateMachine};
use crate::replica::Replica;
use crate::{AnyReply, Encoded, GroupError, Types};

/// The state as it will be once all that this replica has logged in that term is applied.
pub struct Draft<S> {
    term: u64,
    state: S,
}

impl<S: StateMachine> Replica<S> {
    /// Logs the command unless it panics, and waits until it is applied.
    pub async fn write(
        &self,
        raft: &Raft<Types, Driver<S>>,
        command: &S::Command,
    ) -> Result<AnyReply, GroupError> {
        let (encoded, (responder, outcome)) =
            (Encoded::of(self.nonce, command), ProgressResponder::complete_only());
        // The lock gives the draft and the log the same order. The draft is put back only once Raft has the command too.
        let mut kept = self.draft.lock().await;
        let mut draft = None;
        if let Some(copy) = S::COPY_FOR_DRAFT {
            let term = self.status.borrow().term;
            let mut state = match kept.take().filter(|draft| draft.term == term) {
                Some(draft) => draft.state,
                None => self.copy_once_applied(raft, copy).await.ok_or(GroupError::NotLeader(None))?,
            };
            if sk_sys::panics::contain(|| state.apply(command.clone())).is_none() {
                tracing::error!("a command has met a bug, and is refused");
                return Err(GroupError::Panicked);
            }
            draft = Some(Draft { term, state });
        }
        raft.client_write_ff(encoded, Some(responder)).await.map_err(|_| GroupError::Uncertain)?;
        *kept = draft;
        drop(kept);
        if let Ok(Ok(response)) = outcome.await {
            return Ok(response.data);
        }
        self.draft.lock().await.take().into_iter().for_each(discard);
        Err(GroupError::Uncertain)
    }

    async fn copy_once_applied(&self, raft: &Raft<Types, Driver<S>>, copy: fn(&S) -> S) -> Option<S> {
        let last =
            raft.with_raft_state(|state| state.log_ids.last().map_or(0, |last| last.index)).await.ok()?;
        self.machine.progress.subscribe().wait_for(|&applied| applied >= last).await.ok()?;
        Some(copy(&self.machine.applied.read().state))
    }

    /// A draft shares less and less memory with the applied state. One that is in use just now is left.
    pub fn free_draft(&self) {
        if let Some(draft) = self.draft.try_lock().ok().and_then(|mut kept| kept.take()) {
            discard(draft);
        }
    }
}

/// Freeing a large state takes long enough to hold up other tasks.
fn discard<S: StateMachine>(draft: Draft<S>) {
    tokio::task::spawn_blocking(|| drop(draft));
}
