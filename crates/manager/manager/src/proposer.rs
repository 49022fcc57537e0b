//! The only way into the log. It hands requests to the [`Leader`], and commits each entry before it makes the next.
//!
//! Requests that arrive during one commit share the next entry, and so one scheduling pass.

use std::sync::Arc;
use std::time::Duration;

use sk_consensus::{Group, GroupError};
use sk_protocol::ids::AttemptId;
use sk_protocol::job::Timestamp;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use crate::leader::lending::Lenders;
use crate::leader::{Ask, Gauges, Leader, Upgraded};
use crate::replicated::Replicated;
use crate::state::{Command, Entry, Reply};

const WAITING_MAX: usize = 1024;
/// An entry ends with the request that takes it over this, so that a narrow link carries it in time.
const ENTRY_BYTES: usize = 64 << 10;
const CLOCK_INTERVAL: Duration = Duration::from_millis(200);
const ANSWER_TIMEOUT: Duration = Duration::from_secs(3);

type Answer = oneshot::Sender<Result<Reply, GroupError>>;

struct Request {
    by: Option<AttemptId>,
    ask: Ask,
    answer: Answer,
}

pub struct Proposer {
    requests: mpsc::Sender<Request>,
    /// The count of [`Group::censuses`] after which the log was last found whole.
    whole_after: watch::Sender<Option<u64>>,
    upgraded: watch::Sender<Upgraded>,
    lenders: watch::Sender<Lenders>,
    gauges: watch::Sender<Arc<Gauges>>,
}

impl Proposer {
    pub fn start(group: Group<Replicated>) -> Self {
        let (requests, waiting) = mpsc::channel(WAITING_MAX);
        let (whole_after, upgraded) = (watch::Sender::default(), watch::Sender::default());
        let (lenders, gauges) = (watch::Sender::default(), watch::Sender::default());
        tokio::spawn(serve(
            group,
            waiting,
            whole_after.subscribe(),
            upgraded.subscribe(),
            lenders.subscribe(),
            gauges.subscribe(),
        ));
        Self { requests, whole_after, upgraded, lenders, gauges }
    }

    /// As the leader last knew them, so that it explains a wait by the figures that it decides by.
    pub fn gauges(&self) -> Arc<Gauges> {
        self.gauges.borrow().clone()
    }

    pub fn set_gauges(&self, gauges: Arc<Gauges>) {
        self.gauges.send_replace(gauges);
    }

    pub fn set_lenders(&self, jobs: Lenders) {
        self.lenders.send_replace(jobs);
    }

    pub fn set_upgraded(&self, nodes: Upgraded) {
        self.upgraded.send_replace(nodes);
    }

    /// Lets jobs start until the next census. Before the log has been found whole, the news that it has lost its end
    /// would end them, along with those that the lost part may have begun. Returns whether they were held until now.
    pub fn allow_starts(&self, censuses: u64) -> bool {
        self.whole_after.send_replace(Some(censuses)) != Some(censuses)
    }

    /// Returns once the command and all that follows from it are committed, and applied here.
    pub async fn propose(&self, by: Option<AttemptId>, ask: Ask) -> Result<Reply, GroupError> {
        let (answer, answered) = oneshot::channel();
        let exchange = async {
            self.requests.send(Request { by, ask, answer }).await.ok()?;
            answered.await.ok()
        };
        timeout(ANSWER_TIMEOUT, exchange).await.ok().flatten().unwrap_or(Err(GroupError::Uncertain))
    }
}

async fn serve(
    group: Group<Replicated>,
    mut waiting: mpsc::Receiver<Request>,
    whole_after: watch::Receiver<Option<u64>>,
    upgraded: watch::Receiver<Upgraded>,
    lenders: watch::Receiver<Lenders>,
    gauges: watch::Receiver<Arc<Gauges>>,
) {
    let (mut status, mut leader, mut deadline) = (group.watch(), None, None);
    loop {
        let request = tokio::select! {
            biased;
            _ = status.wait_for(|status| !status.is_leader), if leader.is_some() || deadline.is_some() => {
                (leader, deadline) = (None, None);
                continue;
            }
            request = waiting.recv() => request,
            () = reach(deadline.unwrap_or_default()), if deadline.is_some() => {
                Some(Request { by: None, ask: Command::Members(Vec::new()).into(), answer: oneshot::channel().0 })
            }
        };
        let Some(request) = request else { return };
        let current = match leader.take() {
            Some(leader) => Ok(leader),
            None => take_over(&group).await,
        };
        match current {
            Ok(mut current) => {
                current.hold_starts(*whole_after.borrow() != Some(*group.censuses().borrow()));
                current.set_upgraded(upgraded.borrow().clone());
                current.set_lenders(lenders.borrow().clone());
                current.set_gauges(gauges.borrow().clone());
                let is_applied = commit(&group, &mut current, request, &mut waiting).await;
                deadline =
                    if is_applied { current.next_deadline() } else { deadline.or(current.next_deadline()) };
                // After a failure, nobody knows whether the leader's copy of the state is what the replicas have.
                leader = is_applied.then_some(current);
            }
            Err(error) => _ = request.answer.send(Err(error)),
        }
    }
}

/// It reads the clock again and again, since that may be set meanwhile.
async fn reach(deadline: Timestamp) {
    loop {
        sleep(CLOCK_INTERVAL).await;
        if Timestamp::now() >= deadline {
            return;
        }
    }
}

/// Copying and indexing a long queue takes long enough to hold up other tasks, so it has a thread.
async fn take_over(group: &Group<Replicated>) -> Result<Leader, GroupError> {
    group.read(|_| ()).await?;
    let group = group.clone();
    let copy = move || Leader::new(group.read_local(|replicated| replicated.state.clone()));
    tokio::task::spawn_blocking(copy).await.map_err(|_| GroupError::Uncertain)
}

/// Answers the first request and those behind it. Returns whether their entry was applied.
async fn commit(
    group: &Group<Replicated>,
    leader: &mut Leader,
    first: Request,
    waiting: &mut mpsc::Receiver<Request>,
) -> bool {
    let Some((entry, replies)) = write_entry(leader, group.status().era(), first, waiting) else {
        return false;
    };
    // Even an entry that changes nothing is committed, since only that shows the replies to be current.
    let committed = match group.propose(&entry).await {
        Ok(false) => Err(GroupError::NotLeader(group.status().leader)),
        result => result.map(drop),
    };
    for (answer, reply) in replies {
        _ = answer.send(committed.clone().map(|()| reply));
    }
    committed.is_ok()
}

/// Gives `None` if the leader panics. It is then of no further use, and the requests that it took have been answered.
fn write_entry(
    leader: &mut Leader,
    era: u64,
    first: Request,
    waiting: &mut mpsc::Receiver<Request>,
) -> Option<(Entry, Vec<(Answer, Reply)>)> {
    let (mut answers, mut replies, mut next) = (Vec::new(), Vec::new(), Some(first));
    let entry = sk_sys::panics::contain(|| {
        leader.begin_entry(Timestamp::now(), era);
        while let Some(Request { by, ask, answer }) = next {
            if !answer.is_closed() {
                answers.push(answer);
                replies.push(leader.handle(by, ask));
            }
            next = if leader.entry_bytes() < ENTRY_BYTES { waiting.try_recv().ok() } else { None };
        }
        leader.finish_entry()
    });
    if let Some(entry) = entry {
        return Some((entry, answers.into_iter().zip(replies).collect()));
    }
    // A panic in the scheduling pass is blamed on a request only if that was alone. The others are asked to try again.
    let is_last_to_blame = replies.len() < answers.len() || answers.len() == 1;
    if let Some(culprit) = answers.pop_if(|_| is_last_to_blame) {
        _ = culprit.send(Err(GroupError::Panicked));
    }
    answers.into_iter().for_each(|answer| _ = answer.send(Err(GroupError::Uncertain)));
    None
}

#[cfg(test)]
mod tests {
    use sk_protocol::ids::JobId;
    use sk_protocol::manager::Token;

    use super::*;
    use crate::leader::{JobIds, Submit};

    #[test]
    fn a_request_that_panics_the_leader_is_refused_and_those_beside_it_may_try_again() {
        let ids_that_overflow = JobIds::Announced { earlier: JobId(u64::MAX), last: JobId(u64::MAX) };
        let submit =
            Submit { all_nodes_known: false, ..Submit::first_try(Token(1), crate::tests::attached(1, 1)) };
        let (requests, mut waiting) = mpsc::channel(2);
        let asks = [Command::Members(Vec::new()).into(), Ask::Submit(submit, ids_that_overflow)];
        let answers = asks.map(|ask| {
            let (answer, answered) = oneshot::channel();
            assert!(requests.try_send(Request { by: None, ask, answer }).is_ok());
            answered
        });
        assert!(write_entry(&mut Leader::default(), 0, waiting.try_recv().unwrap(), &mut waiting).is_none());
        let errors = answers.map(|mut answered| answered.try_recv().unwrap().unwrap_err());
        assert_eq!(errors, [GroupError::Uncertain, GroupError::Panicked]);
    }
}
