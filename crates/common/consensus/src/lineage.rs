//! Raft takes it for granted that a leader has all that its follower has committed. Across eras that must be checked:
//! the follower names its last committed entry, and the leader says whether its own history goes on from there.

use openraft::Raft;
use openraft::raft::AppendEntriesRequest;

use crate::machine::{Driver, StateMachine};
use crate::messages::Response;
use crate::replica::Replica;
use crate::{LogId, Types, Vote, era};

impl<S: StateMachine> Replica<S> {
    /// Fails with the answer for a leader that may not be followed yet.
    pub async fn vet(&self, raft: &Raft<Types, Driver<S>>, leader: Vote) -> Result<(), Response> {
        let is_earlier = |entry: Option<LogId>| {
            entry.map_or(0, |entry| era::of(entry.leader_id.term)) < era::of(leader.leader_id.term)
        };
        if !is_earlier(self.machine.applied.read().last) || *self.vetted.lock() == Some(leader) {
            return Ok(());
        }
        // From here on no earlier leader can commit anything more on this replica.
        let greeting = AppendEntriesRequest {
            vote: leader,
            prev_log_id: None,
            entries: Vec::new(),
            leader_commit: None,
        };
        let is_deposed = raft.append_entries(greeting).await.map_err(|_| Response::Abstained)?.is_err();
        let committed = raft.with_raft_state(|state| state.local_committed().copied()).await;
        match committed.map_err(|_| Response::Abstained)? {
            _ if is_deposed => {}
            Some(entry) if is_earlier(Some(entry)) => return Err(Response::Committed(entry)),
            _ => *self.vetted.lock() = Some(leader),
        }
        Ok(())
    }

    /// The leader's reply to [`Response::Committed`].
    pub fn hear_of_lineage(&self, leader: Vote, is_shared: bool) {
        if is_shared {
            *self.vetted.lock() = Some(leader);
        } else if self.log.vote() == Some(leader) && *self.vetted.lock() != Some(leader) {
            self.is_obsolete.notify_one();
        }
    }
}
