//! Passes [`Silences`] on from leader to leader, or else each would start a dead machine's grace time anew.
//!
//! Followers copy the leader's counts. A new leader takes the newest copy of any member, since it may just have started.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use parking_lot::Mutex;
use sk_protocol::ids::NodeName;
use sk_protocol::storage::{Disk, NamesCall, NamesReply, NamesRequest, NamesResponse, SessionId};

use super::{Replica, Silences};

const PERIOD: Duration = Duration::from_secs(1);
/// The last leader may be silent itself.
const ANSWER_TIMEOUT: Duration = Duration::from_millis(250);
/// Enough for an election. An older copy may lack many heartbeats.
const LIFETIME: Duration = Duration::from_secs(10);

type Counts = Vec<(SessionId, u64)>;

/// With the time at which a leader counted them.
#[derive(Default)]
pub struct SilencesCopy(Mutex<Option<(Instant, Counts)>>);

impl SilencesCopy {
    pub fn learn(&self, age: Duration, counts: Counts) {
        let mut copy = self.0.lock();
        if let Some(counted) = Instant::now().checked_sub(age)
            && copy.as_ref().is_none_or(|(known, _)| *known < counted)
        {
            *copy = Some((counted, counts));
        }
    }

    pub fn to_reply(&self) -> NamesReply {
        self.fresh().map_or(NamesReply::Done, |(age, counts)| NamesReply::Silences(age, counts))
    }

    fn fresh(&self) -> Option<(Duration, Counts)> {
        let (counted, counts) = self.0.lock().clone()?;
        Some((counted.elapsed(), counts)).filter(|(age, _)| *age < LIFETIME)
    }
}

async fn copy_from(replica: &Replica, member: NodeName) {
    let call = NamesCall::direct(NamesRequest::Silences);
    let response = tokio::time::timeout(ANSWER_TIMEOUT, replica.client.ask_once(Disk(member.index), call));
    if let Ok(Some(NamesResponse::Answer(Ok(NamesReply::Silences(age, counts)), _))) = response.await {
        replica.leadership.silences_copy.learn(age, counts);
    }
}

pub async fn follow(replica: Arc<Replica>) {
    loop {
        let leader = replica.group.watch().borrow().leader;
        if let Some(leader) = leader.filter(|leader| Disk(leader.index) != replica.disk) {
            copy_from(&replica, leader).await;
        }
        tokio::time::sleep(PERIOD).await;
    }
}

pub(super) async fn inherit(replica: &Replica) -> Silences {
    let voters = replica.group.watch().borrow().voters.clone();
    let others = voters.into_iter().filter(|voter| Disk(voter.index) != replica.disk);
    join_all(others.map(|voter| copy_from(replica, voter))).await;
    let counts = replica.leadership.silences_copy.fresh().unwrap_or_default().1;
    Silences::inherit(counts, replica.config.grace_seconds)
}
