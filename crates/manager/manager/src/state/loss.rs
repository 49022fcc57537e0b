//! Tells the operator which jobs are gone, after the log has lost its end.

use sk_protocol::job::Timestamp;

use super::queue::Queue;
use super::stored::Loss;

const REPORTED_FOR_MS: u64 = 7 * 24 * 3600 * 1000;

impl Queue {
    /// Call it before the ids leap. One loss can begin several recovery epochs, as its witnesses answer one by one.
    pub(super) fn note_loss(&mut self, now: Timestamp) {
        if self.is_strict() {
            let after = self.recent_loss(now).map_or(self.last_job, |earlier| earlier.after);
            self.loss = Some(Loss { after, noticed: now });
        }
    }

    fn recent_loss(&self, now: Timestamp) -> Option<Loss> {
        self.loss.filter(|loss| now.0.saturating_sub(loss.noticed.0) < REPORTED_FOR_MS)
    }

    pub(crate) fn describe_loss(&self, now: Timestamp) -> Option<String> {
        let Loss { after, noticed } = self.recent_loss(now)?;
        let minutes = now.0.saturating_sub(noticed.0) / 60_000;
        let which = if after.0 == 0 { String::new() } else { format!(" after job {after}") };
        Some(format!(
            "{} h {} min ago the managers went on from old or empty disks; any job{which} that neither `jobs` nor `sacct -j` \
             knows is lost, and may have run",
            minutes / 60,
            minutes % 60
        ))
    }
}
