//! Which leaders wrote the log, and how far.
//!
//! A census cannot tell that most members have old disks, and the rest were behind. Only somebody who has seen the lost
//! entries can: its [`LogMark`] is not in the history.

use std::collections::VecDeque;

use sk_protocol::ids::LogMark;

use crate::stable::Trailer;

const LEADERS_MAX: usize = 1024;

#[derive(Clone, Default)]
pub struct History {
    /// Each leader's last command, oldest first.
    ends: VecDeque<LogMark>,
    /// Up to this index nothing can be disproved any more.
    forgotten: u64,
}

impl History {
    pub fn extend(&mut self, mark: LogMark) {
        self.ends.pop_back_if(|last| last.has_same_leader(mark));
        self.ends.push_back(mark);
        if self.ends.len() > LEADERS_MAX {
            self.forgotten = self.ends.pop_front().expect("it is full").index;
        }
    }

    pub fn end(&self) -> LogMark {
        self.ends.back().copied().unwrap_or_default()
    }

    pub fn contains(&self, mark: LogMark) -> bool {
        mark.index <= self.forgotten
            || self.ends.iter().rev().any(|end| end.has_same_leader(mark) && end.index >= mark.index)
    }

    pub fn to_trailer(&self, is_old: bool) -> Trailer {
        Trailer { ends: self.ends.clone(), forgotten: self.forgotten, is_old }
    }
}

impl From<Trailer> for History {
    fn from(Trailer { ends, forgotten, .. }: Trailer) -> Self {
        Self { ends, forgotten }
    }
}
