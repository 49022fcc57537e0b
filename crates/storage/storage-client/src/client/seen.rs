//! How far this client has seen the names group's log. Each request says so, since the group cannot tell by itself that
//! most of its disks are old.

use parking_lot::Mutex;
use sk_protocol::ids::LogMark;

/// A mark for each leader that has answered, until another has found it in its log. Mostly there is one.
#[derive(Default)]
pub(crate) struct Seen(Mutex<Vec<LogMark>>);

impl Seen {
    pub fn marks(&self) -> Vec<LogMark> {
        self.0.lock().clone()
    }

    /// A request that carried the marks `shown` was answered with `mark`.
    pub fn advance(&self, shown: &[LogMark], mark: LogMark) {
        let mut marks = self.0.lock();
        marks.retain(|old| old.has_same_leader(mark) || !shown.contains(old));
        match marks.iter_mut().find(|old| old.has_same_leader(mark)) {
            Some(old) => old.index = old.index.max(mark.index),
            None => marks.push(mark),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_old_leaders_late_answer_is_still_shown_to_the_new_one() {
        let (seen, mark) = (Seen::default(), |nonce, index| LogMark { nonce, index, ..LogMark::default() });
        seen.advance(&[], mark(1, 10));
        seen.advance(&[mark(1, 10)], mark(1, 20));
        seen.advance(&[mark(1, 10)], mark(2, 30));
        assert_eq!(seen.marks(), [mark(1, 20), mark(2, 30)]);
        seen.advance(&seen.marks(), mark(2, 29));
        assert_eq!(seen.marks(), [mark(2, 30)]);
    }
}
