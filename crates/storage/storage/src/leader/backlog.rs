//! Tells chunks that have lacked a copy for too long from those whose third copy is merely on its way.
//!
//! This looks only at the catalog, so it does not matter how long a pass of repair takes, or what that took on.

use std::collections::VecDeque;
use std::time::Duration;

use sk_protocol::storage::ChunkId;

use super::Replica;
use crate::names::Catalog;

const TICK: Duration = Duration::from_millis(250);
/// Repair gives a new chunk one tick of its own, and copies it in the next.
const TICKS_ALLOWED: usize = 4;
/// More than this many short chunks are a backlog, however new.
const SHORT_MAX: usize = 4096;

#[derive(Default)]
pub struct Backlog {
    /// The chunks that were short at each of the last ticks, oldest first.
    samples: VecDeque<Vec<ChunkId>>,
    pub is_overdue: bool,
}

impl Backlog {
    fn tick(&mut self, short: Vec<ChunkId>, is_short: impl Fn(ChunkId) -> bool) {
        let due = (self.samples.len() == TICKS_ALLOWED).then(|| self.samples.pop_front()).flatten();
        // Once behind, repair must catch up with a later tick too, or the verdict would flicker with its passes.
        let later = self.samples.iter().take(if self.is_overdue { TICKS_ALLOWED / 2 } else { 0 });
        self.is_overdue =
            short.len() > SHORT_MAX || due.iter().chain(later).flatten().any(|&chunk| is_short(chunk));
        self.samples.push_back(short);
    }

    fn look_at(&mut self, catalog: &Catalog) {
        self.tick(catalog.all_short().take(SHORT_MAX + 1).collect(), |chunk| catalog.is_short(chunk));
    }
}

pub async fn run(replica: &Replica) {
    let backlog = &replica.leadership.backlog;
    *backlog.lock() = Backlog::default();
    loop {
        let was_overdue = backlog.lock().is_overdue;
        replica.group.read_local(|names| backlog.lock().look_at(names.catalog()));
        if backlog.lock().is_overdue != was_overdue {
            replica.news.notify_one();
        }
        tokio::time::sleep(TICK).await;
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use sk_protocol::storage::SessionId;

    use super::*;

    fn is_overdue_with(backlog: &mut Backlog, short: Range<u64>) -> bool {
        let chunks = short.clone().map(|sequence| ChunkId { session: SessionId(1), sequence });
        backlog.tick(chunks.collect(), |chunk| short.contains(&chunk.sequence));
        backlog.is_overdue
    }

    #[test]
    fn a_stream_of_new_chunks_whose_copies_follow_is_no_backlog() {
        let mut backlog = Backlog::default();
        assert!((0..40).all(|tick| !is_overdue_with(&mut backlog, tick..tick + 2)));
    }

    #[test]
    fn a_pass_that_mends_all_it_took_on_does_not_hide_the_chunks_that_came_since() {
        let mut backlog = Backlog::default();
        let verdicts: Vec<_> = (1..=12).map(|tick| is_overdue_with(&mut backlog, 0..tick)).collect();
        assert_eq!(verdicts.iter().position(|&is_overdue| is_overdue), Some(TICKS_ALLOWED));
        assert!(is_overdue_with(&mut backlog, 10..13));
        assert!(!is_overdue_with(&mut backlog, 13..14));
    }
}
