//! Ends the session of a compute node that keeps others waiting for a lease, as soon as its outage has outlasted what
//! it must survive. The manager's fence would come a second later, since it has to allow for late heartbeats.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use sk_protocol::storage::SessionId;
use sk_transport::ping;

use super::Replica;
use crate::names::Command;

const TICK: Duration = Duration::from_millis(40);
/// A node survives 2.5 s, and others wait for at most 3.
const OUTAGE_MAX: Duration = Duration::from_millis(2620);
/// A longer gap between pings was this leader's own pause, and says nothing about the node.
const GAP_MAX: Duration = Duration::from_millis(100);

/// For how long a machine has certainly been out of reach: from the first lost ping's sending to the last one's.
#[derive(Default)]
struct Absence {
    last_lost: Option<Instant>,
    length: Duration,
}

impl Absence {
    fn note_ping(&mut self, sent: Instant, was_answered: bool) {
        if was_answered {
            *self = Self::default();
        } else if let Some(last) = self.last_lost.replace(sent) {
            self.length += (sent - last).min(GAP_MAX);
        }
    }

    fn is_too_long(&self) -> bool {
        self.length > OUTAGE_MAX
    }
}

pub async fn run(replica: &Replica) -> Infallible {
    let (mut watched, mut watches) = (BTreeSet::new(), FuturesUnordered::new());
    let mut ticks = tokio::time::interval(TICK);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(session) = watches.next() => drop(watched.remove(&session)),
            _ = ticks.tick() => {
                let in_the_way = replica.group.read_local(|names| names.leases().in_the_way());
                let new = in_the_way.into_iter().filter(|&session| watched.insert(session));
                watches.extend(new.map(|session| async move {
                    watch(replica, session).await;
                    session
                }));
            }
        }
    }
}

/// Returns once the session has ended, or is no longer in the way.
async fn watch(replica: &Replica, session: SessionId) -> Option<()> {
    let node = replica.group.read_local(|names| names.node_of(session))?;
    let address = replica.view.borrow().as_ref()?.members.get(&node.name)?.address.clone();
    let mut absence = Absence::default();
    while replica
        .group
        .read_local(|names| names.has_session(session) && names.leases().is_in_the_way(session))
    {
        absence.note_ping(Instant::now(), ping(&address).await);
        // The managers are the witnesses. And a node that is cut from this one alone is still heard, by way of others.
        if absence.is_too_long()
            && replica.holder_is_out_of_service(session)
            && !replica.leadership.lapses.lock().has_heard_lately(session)
        {
            tracing::warn!(
                "ending the session of {}, which is out of reach while others wait for it",
                node.name
            );
            _ = replica.group.propose(&Command::EndSession(session, SystemTime::now().into())).await;
            replica.leadership.session_ended.notify_one();
        }
    }
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the absence is first too long, if pings are sent at these times and lost while `is_cut`.
    fn verdict(times_ms: impl Iterator<Item = u64>, is_cut: impl Fn(u64) -> bool) -> Option<u64> {
        let (start, mut absence) = (Instant::now(), Absence::default());
        times_ms.take(1000).find(|&ms| {
            absence.note_ping(start + Duration::from_millis(ms), !is_cut(ms));
            absence.is_too_long()
        })
    }

    #[test]
    fn a_lasting_outage_is_certain_in_time_for_others_three_seconds() {
        assert_eq!(verdict((0..).step_by(51), |_| true), Some(2652));
    }

    #[test]
    fn no_number_of_outages_of_two_and_a_half_seconds_ends_a_session() {
        assert_eq!(verdict((0..).step_by(51), |ms| ms % 2660 < 2600), None);
    }

    #[test]
    fn a_leader_that_sleeps_through_the_spell_between_two_outages_blames_nobody() {
        let times = (0..5000).step_by(51).filter(|ms| !(1200..3800).contains(ms));
        assert_eq!(verdict(times, |ms| !(2500..2900).contains(&ms)), None);
    }
}
