//! Keeps a request that is sent again from taking effect twice, also after the first has been forgotten.

use std::ops::Bound;
use std::time::Duration;

use sk_protocol::ids::JobId;
use sk_protocol::job::{Timestamp, shortened};
use sk_protocol::manager::{QueuePosition, Since, Ticket, Token};

use super::Submit;
use crate::state::stored::Receipts;
use crate::state::{Command, Queue, RackState, Reply};

/// For a submission that gives no position: a token this young is taken to be remembered, and replicas' clocks may differ by this much.
const TOKEN_SLACK: Duration = Duration::from_secs(5);

const RECEIPTS_MAX: usize = 16_384;

impl Receipts {
    /// The answer for a request that must not be carried out, since it has been or may have been.
    pub(super) fn earlier_reply(&self, ticket: Ticket) -> Option<Reply> {
        if let Some((_, refusal)) = self.kept.iter().rfind(|(token, _)| *token == ticket.token) {
            return Some(refusal.clone().map_or(Reply::Done, Reply::Refused));
        }
        let doubt = "this command was interrupted for so long that the rack cannot tell whether it took effect; check, and give it again";
        (self.forgotten > ticket.used_before).then(|| Reply::Refused(doubt.into()))
    }

    pub(super) fn command_to_keep(&self, Ticket { token, .. }: Ticket, reply: &Reply) -> Command {
        let refusal = if let Reply::Refused(reason) = reply { Some(shortened(reason.clone())) } else { None };
        Command::KeepReceipt { token, refusal, forget: (self.kept.len() + 1).saturating_sub(RECEIPTS_MAX) }
    }

    pub(crate) fn new_ticket(&self) -> Ticket {
        Ticket { token: Token(rand::random()), used_before: self.forgotten + self.kept.len() as u64 }
    }
}

impl Queue {
    pub fn position(&self) -> QueuePosition {
        let last_ended = self.history.submissions.back().map(|&(id, ..)| id);
        QueuePosition { last_job: self.last_job(), last_ended }
    }

    /// Whether every submission that was admitted after the position is sure to be remembered.
    fn remembers_all_since(&self, QueuePosition { last_job, last_ended }: QueuePosition) -> bool {
        // Submissions are forgotten in the order in which they ended.
        let has_an_older_end = match last_ended {
            Some(id) => self.submissions.contains_key(&id),
            None => self.history.runs.is_empty(),
        };
        let later = self.jobs.range((Bound::Excluded(last_job), Bound::Unbounded));
        has_an_older_end || self.last_job().0.checked_sub(last_job.0) == Some(later.count() as u64)
    }
}

/// The job that an earlier try with this token made, if there was one.
pub(super) fn earlier_submission(
    RackState { queue, .. }: &RackState,
    now: Timestamp,
    &Submit { token, age, since, .. }: &Submit,
) -> Result<Option<JobId>, String> {
    if let Some(&job) = queue.tokens.get(&token) {
        return Ok(Some(job));
    }
    let first_try = now.0.saturating_sub(age.saturating_add(TOKEN_SLACK).as_millis() as u64);
    let is_recent = age <= TOKEN_SLACK || first_try >= queue.history.newest_forgotten.0;
    let is_new = match since {
        Since::Position(position) => queue.remembers_all_since(position),
        Since::Unknown | Since::NotYet => is_recent,
    };
    if is_new {
        return Ok(None);
    }
    Err("this submission was interrupted for so long that the rack cannot tell whether it already ran; check for its \
         results before you submit it again"
        .into())
}
