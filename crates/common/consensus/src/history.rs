//! Which leaders wrote the log, and how far.
//!
//! A census cannot tell that most members have old disks, and the rest were behind. Only somebody who has seen the lost
//! entries can: its [`LogMark`] is not in the history.

use std::collections::VecDeque;

use serde::{Deserialize, Serialize};
use sk_protocol::ids::LogMark;

const LEADERS_MAX: usize = 1024;

#[derive(Clone, Default, Serialize, Deserialize)]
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

    /// A trailer, so that a large state need not be copied.
    pub fn append_to(&self, state: Vec<u8>) -> Vec<u8> {
        let length = state.len() as u64;
        let mut snapshot = postcard::to_extend(self, state).expect("it is plain data");
        snapshot.extend(length.to_le_bytes());
        snapshot
    }

    /// The inverse of [`Self::append_to`].
    pub fn split_off(snapshot: &[u8]) -> Option<(&[u8], Self)> {
        let (rest, length) = snapshot.split_last_chunk()?;
        let (state, history) = rest.split_at_checked(u64::from_le_bytes(*length) as usize)?;
        Some((state, postcard::from_bytes(history).ok()?))
    }
}
