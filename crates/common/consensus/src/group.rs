//! The handle through which a monitor uses its group.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use futures::FutureExt;
use openraft::impls::leader_id_adv::LeaderId;
use openraft::raft::VoteRequest;
use openraft::{BasicNode, ChangeMembers, EntryPayload, Raft, ReadPolicy};
use sk_protocol::codec;
use sk_protocol::ids::{GroupId, LogMark, NodeName};
use tokio::sync::watch;
use tokio::time::timeout;

use crate::error::GroupError;
use crate::machine::{Driver, StateMachine};
use crate::replica::Replica;
use crate::status::GroupStatus;
use crate::{Encoded, LogId, MemberId, Types, era};

const COMMIT_TIMEOUT: Duration = Duration::from_secs(3);
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(60);

/// This node's replica of a state machine that the nodes of its role keep together.
pub struct Group<S: StateMachine>(pub(crate) Arc<Replica<S>>);

impl<S: StateMachine> Clone for Group<S> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<S: StateMachine> Group<S> {
    /// Returns once the command is durable on a quorum, and applied here. Concurrent commands share a sync.
    pub async fn propose(&self, command: &S::Command) -> Result<S::Reply, GroupError> {
        let (Replica { draft, machine, nonce, .. }, term) = (&*self.0, self.0.status.borrow().term);
        let write = draft.try_and_log(self.as_leader()?, machine, term, *nonce, command).never_error();
        let reply = self.while_leading(COMMIT_TIMEOUT, write).await??;
        Ok(*reply.downcast().expect("this process applied the command, and made the reply"))
    }

    /// Sees every command that any leader confirmed before the call. It costs a round trip, and no sync.
    /// A panic in `read` fails only this call, so `read` must change nothing that others share.
    pub async fn read<T>(&self, read: impl FnOnce(&S) -> T) -> Result<T, GroupError> {
        let confirmation = self.as_leader()?.ensure_linearizable(ReadPolicy::ReadIndex);
        match self.while_leading(COMMIT_TIMEOUT, confirmation).await {
            Ok(_) => sk_sys::panics::contain(|| self.read_local(read)).ok_or(GroupError::Panicked),
            Err(_) => Err(GroupError::NotLeader(self.status().leader)),
        }
    }

    /// Sees only committed commands, but perhaps not the latest.
    pub fn read_local<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.0.machine.applied.read().state)
    }

    /// Like [`Self::read_local`], if the last command applied is from this replica's own lead in that term. No later
    /// leader has then seen an earlier state.
    pub fn read_own_term<T>(&self, term: u64, read: impl FnOnce(&S) -> T) -> Option<T> {
        let applied = self.0.machine.applied.read();
        (applied.last?.leader_id == LeaderId { term, node_id: self.0.me }).then(|| read(&applied.state))
    }

    /// The commands in the log, whether or not they are committed. Gives `None` unless the disk is a voter's. This is slow.
    pub fn commands_logged_as_voter(&self) -> Option<impl Iterator<Item = S::Command>> {
        let members =
            self.0.log.last_membership().unwrap_or_else(|| self.0.machine.applied.read().membership.clone());
        members.voter_ids().find(|&voter| voter == self.0.me)?;
        Some(self.0.log.entries().into_iter().filter_map(|entry| match entry.payload {
            EntryPayload::Normal(Encoded::Command { command, .. }) => codec::decode_stored(&command).ok(),
            _ => None,
        }))
    }

    /// The last command that was applied here.
    pub fn mark(&self) -> LogMark {
        self.0.machine.applied.read().history.end()
    }

    /// Whether this replica has applied that command, or an era has begun since, in which it may be lost.
    /// Another group's, from a client that has outlived its rack, says nothing about this one.
    pub fn accounts_for(&self, mark: LogMark) -> bool {
        let is_applied = self.0.machine.applied.read().history.contains(mark);
        is_applied || self.id() != Some(mark.group) || era::of(mark.term) < self.0.status.borrow().era()
    }

    /// Succeeds if the group [accounts for](Self::accounts_for) a mark that somebody has seen. If it has gone back
    /// instead, its leader begins an era, and the next one will succeed.
    pub async fn confirm(&self, mark: LogMark) -> Result<(), GroupError> {
        if self.accounts_for(mark) {
            return Ok(());
        }
        let vote = self.0.log.vote();
        // A deposed leader lacks the marks of later ones.
        self.read(|_| ()).await?;
        if self.accounts_for(mark) {
            return Ok(());
        }
        let term = vote.map_or(0, |vote| vote.leader_id.term);
        // The status may not show the latest election yet.
        if era::of(mark.term) >= era::of(term) {
            let now = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
            let first = era::first_vote_after_both(term, mark.term, now);
            // A running Raft takes a vote only by granting it, and a leader grants it only in a handover of its own.
            let mut request = VoteRequest::new(first, Some(LogId::new(first.leader_id, 0)));
            request.leadership_transfer_from = vote;
            if self.as_leader()?.vote(request).await.is_ok_and(|response| response.vote_granted) {
                tracing::error!(
                    "the {} nodes have lost changes that they had confirmed, so most of their disks must be old; \
                     jobs that may have seen those changes end, as after `recover`",
                    self.0.role
                );
            }
        }
        Err(GroupError::NotLeader(None))
    }

    /// Has a manager save how far the storage log has come, if that has moved.
    pub async fn keep_storage_position(&self, position: LogMark) -> std::io::Result<()> {
        self.0.storage_position.clone().advance(position).await
    }

    pub fn status(&self) -> GroupStatus {
        self.0.status.borrow().clone()
    }

    /// What this replica's log and snapshot take.
    pub fn disk_bytes(&self) -> u64 {
        (self.0.log.file_bytes() + self.0.machine.snapshot_bytes()) as u64
    }

    /// Absent until a replica with an empty disk has found its group.
    pub fn id(&self) -> Option<GroupId> {
        self.0.machine.group.get().copied()
    }

    /// Says which nodes of this role the managers know of, since the rack's file may be older than some. Until then
    /// this replica founds no group, and trusts no log that its members do not all confirm.
    pub fn set_roster(&self, nodes: impl IntoIterator<Item = (NodeName, String)>) {
        let nodes = nodes.into_iter().filter(|(name, _)| name.role == self.0.role);
        *self.0.roster.lock() = Some(nodes.map(|(name, address)| (name.index.into(), address)).collect());
    }

    pub fn watch(&self) -> watch::Receiver<GroupStatus> {
        self.0.status.subscribe()
    }

    /// Says how badly this replica would serve the group's clients. A leader hands over to one with less.
    pub fn set_handicap(&self, handicap: u32) {
        self.0.succession.lock().set_handicap(handicap);
    }

    /// Counts the censuses that this replica has answered as other than a confirmed leader. The group cannot go back without one,
    /// unless this replica restarts too.
    pub fn censuses(&self) -> watch::Receiver<u64> {
        self.0.censuses.subscribe()
    }

    /// Changes whenever commands have been applied here.
    pub fn applied(&self) -> watch::Receiver<u64> {
        self.0.machine.progress.subscribe()
    }

    /// Makes these nodes, with their addresses, the voters. New ones are caught up first. Safe to repeat.
    pub async fn set_voters(&self, voters: BTreeMap<NodeName, String>) -> Result<(), GroupError> {
        let raft = self.as_leader()?;
        let current = self.status().voters;
        for (name, address) in voters.iter().filter(|(name, _)| !current.contains(name)) {
            let learning = raft.add_learner(name.index.into(), BasicNode::new(address), true);
            self.while_leading(CATCH_UP_TIMEOUT, learning).await?;
        }
        let voters: BTreeSet<MemberId> = voters.keys().map(|name| name.index.into()).collect();
        // Learners that an earlier call gave up on go too.
        let abandoned = raft.learner_ids().filter(|learner| !voters.contains(learner)).collect();
        let changes = vec![ChangeMembers::RemoveNodes(abandoned), ChangeMembers::ReplaceAllVoters(voters)];
        let change = timeout(COMMIT_TIMEOUT, raft.change_membership(ChangeMembers::Batch(changes), false));
        change.await.ok().and_then(Result::ok).map(drop).ok_or(GroupError::Uncertain)
    }

    fn as_leader(&self) -> Result<&Raft<Types, Driver<S>>, GroupError> {
        let status = self.0.status.borrow();
        self.0.raft.get().filter(|_| status.is_leader).ok_or(GroupError::NotLeader(status.leader))
    }

    async fn while_leading<T, E>(
        &self,
        limit: Duration,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, GroupError> {
        let mut status = self.watch();
        tokio::select! {
            biased;
            result = timeout(limit, work) => result.ok().and_then(Result::ok).ok_or(GroupError::Uncertain),
            _ = status.wait_for(|status| !status.is_leader) => Err(GroupError::Uncertain),
        }
    }
}
