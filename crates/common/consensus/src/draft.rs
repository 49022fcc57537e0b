//! The leader applies each command to a draft of the state before it logs it.
//!
//! A committed command can never be skipped. So one that makes `apply` panic would stop every replica, and again at each
//! start. The draft has had all the commands that come earlier in the log, so such a command panics there first.

use openraft::Raft;
use openraft::impls::ProgressResponder;

use crate::error::GroupError;
use crate::machine::{Driver, Machine, StateMachine};
use crate::{AnyReply, Encoded, Types};

/// A term, and the state as it will be once all that this replica has logged in that term is applied.
pub struct Draft<S>(tokio::sync::Mutex<Option<(u64, S)>>);

impl<S: StateMachine> Draft<S> {
    pub fn none() -> Self {
        Self(None.into())
    }

    /// Logs the command unless it panics, and waits until it is applied.
    pub async fn try_and_log(
        &self,
        raft: &Raft<Types, Driver<S>>,
        machine: &Machine<S>,
        term: u64,
        nonce: u64,
        command: &S::Command,
    ) -> Result<AnyReply, GroupError> {
        let (encoded, (responder, outcome)) =
            (Encoded::of(nonce, command), ProgressResponder::complete_only());
        // The lock gives the draft and the log the same order. The draft is put back only once Raft has the command too.
        let mut kept = self.0.lock().await;
        let mut draft = None;
        if let Some(copy) = S::COPY_FOR_DRAFT {
            let mut state = match kept.take() {
                Some((made_in, state)) if made_in == term => state,
                _ => {
                    outwait_commands_under_way(raft, machine).await.ok_or(GroupError::NotLeader(None))?;
                    copy(&machine.applied.read().state)
                }
            };
            if sk_sys::panics::contain(|| state.apply(command.clone())).is_none() {
                tracing::error!("a command has met a bug, and is refused");
                return Err(GroupError::Panicked);
            }
            draft = Some((term, state));
        }
        raft.client_write_ff(encoded, Some(responder)).await.map_err(|_| GroupError::Uncertain)?;
        *kept = draft;
        drop(kept);
        if let Ok(Ok(response)) = outcome.await {
            return Ok(response.data);
        }
        discard(self.0.lock().await.take());
        Err(GroupError::Uncertain)
    }

    /// A draft shares less and less memory with the applied state. One that is in use just now is left.
    pub fn free(&self) {
        discard(self.0.try_lock().ok().and_then(|mut kept| kept.take()));
    }
}

async fn outwait_commands_under_way<S: StateMachine>(
    raft: &Raft<Types, Driver<S>>,
    machine: &Machine<S>,
) -> Option<()> {
    let last = raft.with_raft_state(|state| state.log_ids.last().map_or(0, |last| last.index)).await.ok()?;
    machine.progress.subscribe().wait_for(|&applied| applied >= last).await.ok().map(drop)
}

/// Freeing a large state takes long enough to hold up other tasks.
fn discard(draft: Option<impl Send + 'static>) {
    if draft.is_some() {
        tokio::task::spawn_blocking(|| drop(draft));
    }
}
