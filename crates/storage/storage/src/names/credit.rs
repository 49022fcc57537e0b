//! Room that is set aside for the small files of delegations' holders.
//!
//! A holder lets `close` return before a file's bytes are on any disk. Whatever then becomes of the chunk stores, the step
//! must not be refused, or all later ones would be lost with it. Its *credit* is its right to send those bytes inline.

use std::collections::BTreeMap;

use sk_protocol::storage::{CREDIT_BYTES, FileError, SessionId, Step};

use super::{Names, Outcome};

/// Members keep in memory whatever is spent of it, until chunk stores take that.
const POOL_BYTES: u64 = 64 * CREDIT_BYTES;

pub type Credits = BTreeMap<SessionId, u64>;

/// What makes room for a change's inline chunks.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum InlineRoom {
    IfFree,
    Credit,
}

impl Names {
    pub fn credit_of(&self, session: SessionId) -> u64 {
        self.credits.get(&session).copied().unwrap_or(0)
    }

    /// What has been granted, and what has been spent and is still inline.
    pub(super) fn credit_bytes(&self) -> u64 {
        self.credits.values().sum::<u64>() + self.catalog.inline().excess()
    }

    /// Fails with `NotDurable`, and then spends nothing, unless all the steps' chunks can be taken.
    pub(super) fn admit_chunks(&mut self, session: SessionId, steps: &[Step]) -> Outcome<InlineRoom> {
        let chunks = steps.iter().flat_map(|step| step.change.new_chunks());
        let Some(&credit) = self.credits.get(&session) else {
            return self.check_durable(chunks, InlineRoom::IfFree).map(|()| InlineRoom::IfFree);
        };
        self.check_durable(chunks, InlineRoom::Credit)?;
        let spent = steps.iter().map(|step| step.change.inline_weight()).sum();
        self.credits.insert(session, credit.checked_sub(spent).ok_or(FileError::NotDurable)?);
        Ok(InlineRoom::Credit)
    }

    pub(super) fn renew_credit(&mut self, session: SessionId, is_wanted: bool) {
        let lacking = CREDIT_BYTES - self.credit_of(session);
        // An excess shows that chunk stores are not taking what is inline.
        let has_room = self.catalog.inline().excess() == 0
            && self.credit_bytes() + lacking <= POOL_BYTES
            && self.has_room_besides(lacking);
        if !is_wanted {
            self.credits.remove(&session);
        } else if has_room {
            self.credits.insert(session, CREDIT_BYTES);
        }
    }
}
