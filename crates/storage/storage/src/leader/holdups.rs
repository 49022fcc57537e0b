//! Ends the session of a compute node that keeps others waiting for a lease, or for one of the file client's own locks, as
//! soon as its outage has outlasted what it must survive. The manager's fence would come a second later, since it has to
//! allow for late heartbeats.
//!
//! A login machine has no port to ping, so it is given up if it has sent nothing lately.
//!
//! A node that is within reach, but keeps a recalled lease all the same, has a deadline too.

use std::collections::{BTreeSet, HashMap};
use std::convert::Infallible;
use std::time::{Duration, Instant, SystemTime};

use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, Stream, StreamExt};
use sk_protocol::storage::{InodeId, LONG_POLL, SessionId};
use sk_transport::ping;
use tokio::time::{Interval, MissedTickBehavior};

use super::Replica;
use super::deadlocks::Wait;
use crate::names::{Command, Locks, Names};

/// For the recalls that an earlier leader made.
const TICK: Duration = Duration::from_millis(40);
/// Pings overlap, since the time between two adds to the wait of those who want the lease.
const PING_INTERVAL: Duration = Duration::from_millis(25);
const PINGS_AT_ONCE_MAX: usize = 4;
/// A node survives 2.5 s, and others wait for at most 3.
const OUTAGE_MAX: Duration = Duration::from_millis(2620);
/// A longer gap between pings was this leader's own pause, and says nothing about the node.
const GAP_MAX: Duration = Duration::from_millis(100);
/// A recall's age is counted in rounds, each of this pause and one commit. The holder needs a few commits too, so a
/// group that is slow or stuck itself blames nobody.
const ROUND_PAUSE: Duration = Duration::from_millis(250);
/// If the managers find the holder sick, and otherwise, when the fault may as well be this leader's.
const ROUNDS_FOR_THE_SICK: u32 = 20;
const ROUNDS_MAX: u32 = 80;
/// With their commits, these last a little longer than the outage of 2.5 s that any machine survives.
const ROUNDS_FOR_SILENT_LOGIN: u32 = 11;

/// A waiter asks again once it has been answered.
const WAIT_LIFETIME: Duration = LONG_POLL.saturating_mul(2);

/// The latest waits for the file client's own locks, which programs never asked for.
#[derive(Default)]
pub struct ClientWaits(HashMap<(SessionId, InodeId, u8), Wait>);

impl ClientWaits {
    pub fn note(&mut self, wait: Wait) {
        self.0.insert((wait.session, wait.inode, wait.lock.family as u8), wait);
    }

    fn in_the_way(&mut self, locks: &Locks) -> BTreeSet<SessionId> {
        let holders = |wait: &Wait| locks.conflicts(wait.inode, wait.session, wait.lock);
        self.0.retain(|_, wait| wait.renewed.elapsed() < WAIT_LIFETIME && holders(wait).next().is_some());
        self.0.values().flat_map(holders).map(|(holder, _)| holder).collect()
    }
}

fn lockers_in_the_way(replica: &Replica, names: &Names) -> BTreeSet<SessionId> {
    replica.leadership.client_waits.lock().in_the_way(names.locks())
}

/// For how many rounds a holder has kept one and the same recalled lease.
#[derive(Default)]
struct Delay {
    oldest: BTreeSet<InodeId>,
    rounds: u32,
}

impl Delay {
    fn note_round(&mut self, recalled: BTreeSet<InodeId>) {
        self.oldest.retain(|inode| recalled.contains(inode));
        if self.oldest.is_empty() {
            *self = Self { oldest: recalled, rounds: 0 };
        } else {
            self.rounds += 1;
        }
    }

    fn is_too_long(&self, holder_is_sick: bool) -> bool {
        self.rounds >= if holder_is_sick { ROUNDS_FOR_THE_SICK } else { ROUNDS_MAX }
    }
}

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
    let (mut ticks, mut recalls) = (every(TICK), replica.leadership.recalls.subscribe());
    loop {
        tokio::select! {
            Some(session) = watches.next() => drop(watched.remove(&session)),
            _ = async { tokio::select! { _ = ticks.tick() => {}, _ = recalls.changed() => {} } } => {
                let in_the_way = |names: &Names| (names.leases().in_the_way(), lockers_in_the_way(replica, names));
                let (holders, lockers) = replica.group.read_local(in_the_way);
                let new = holders.into_iter().chain(lockers).filter(|&session| watched.insert(session));
                watches.extend(new.map(|session| async move {
                    watch(replica, session).await;
                    session
                }));
            }
        }
    }
}

fn every(period: Duration) -> Interval {
    let mut ticks = tokio::time::interval(period);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    ticks
}

/// When each ping was sent, and its result, in that order.
fn pings<F: Future>(ping: impl Fn() -> F) -> impl Stream<Item = (Instant, F::Output)> {
    let mut ticks = every(PING_INTERVAL);
    let send = move |_| {
        let sent = Instant::now();
        ping().map(move |result| (sent, result))
    };
    stream::poll_fn(move |context| ticks.poll_tick(context).map(Some)).map(send).buffered(PINGS_AT_ONCE_MAX)
}

/// Returns once the session has ended, or is no longer in the way.
async fn watch(replica: &Replica, session: SessionId) -> Option<()> {
    let node = replica.group.read_local(|names| names.node_of(session));
    let address = || Some(replica.view.borrow().as_ref()?.members.get(&node?.name)?.address.clone());
    let is_in_the_way = |names: &Names| {
        names.has_session(session)
            && (names.leases().is_in_the_way(session)
                || lockers_in_the_way(replica, names).contains(&session))
    };
    let out_of_reach = async {
        let (mut absence, mut pings) =
            (Absence::default(), pings(|| async { Some(ping(&address()?).await) }));
        while replica.group.read_local(is_in_the_way) {
            if let (sent, Some(was_answered)) = pings.next().await? {
                absence.note_ping(sent, was_answered);
            }
            // The managers are the witnesses. And a node that is cut from this one alone is still heard, by way of others.
            if absence.is_too_long()
                && replica.holder_is_out_of_service(session)
                && !replica.leadership.lapses.lock().has_heard_lately(session)
            {
                return Some("is out of reach");
            }
        }
        None
    };
    let fault = tokio::select! {
        fault = out_of_reach => fault?,
        () = miss_deadline(replica, session, node.is_none()) => "keeps a recalled lease",
    };
    let holder = node.map_or("a login machine".into(), |node| node.name.to_string());
    tracing::warn!("ending the session of {holder}, which {fault} while others wait for it");
    _ = replica.group.propose(&Command::EndSession(session, SystemTime::now().into())).await;
    replica.leadership.session_ended.notify_one();
    None
}

async fn miss_deadline(replica: &Replica, session: SessionId, is_login_machine: bool) {
    let mut delay = Delay::default();
    loop {
        delay.note_round(replica.group.read_local(|names| names.leases().recalled_from(session).collect()));
        let is_silent = || !replica.leadership.lapses.lock().has_heard_lately(session);
        if delay.is_too_long(replica.holder_is_out_of_service(session))
            || (is_login_machine && delay.rounds >= ROUNDS_FOR_SILENT_LOGIN && is_silent())
        {
            return;
        }
        tokio::time::sleep(ROUND_PAUSE).await;
        // It changes nothing, and shows that the holder's update could have been committed.
        if replica.group.propose(&Command::DestroyOrphans(Vec::new())).await.is_err() {
            delay = Delay::default();
        }
    }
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
    fn a_holder_that_is_always_being_recalled_but_gives_each_lease_back_misses_no_deadline() {
        let mut delay = Delay::default();
        for round in 0..1000 {
            delay.note_round([round, round + 1, round + 2].map(InodeId).into());
            assert!(!delay.is_too_long(true));
        }
    }

    #[test]
    fn a_lasting_outage_is_certain_in_time_for_others_three_seconds() {
        assert_eq!(verdict((0..).step_by(51), |_| true), Some(2652));
    }

    #[tokio::test]
    async fn a_ping_does_not_wait_for_the_one_before_to_be_lost() {
        let both = tokio::sync::Barrier::new(2);
        assert!(tokio::time::timeout(Duration::from_secs(60), pings(|| both.wait()).next()).await.is_ok());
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
