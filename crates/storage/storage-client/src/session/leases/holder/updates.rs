//! What the holder sends to the names group, and what it makes of the answer.

use sk_protocol::storage::{Change, FileError, Grants, LeaseMode, LeaseUpdate};

use super::super::journal::STEPS_PER_UPDATE_MAX;
use super::{Holder, Loss, Result, WANTS_PER_UPDATE_MAX};

impl Holder {
    fn lose_steps(&mut self, error: FileError) -> Loss {
        self.cache.exclusive().into_iter().for_each(|inode| self.release(inode));
        let lost = self.journal.drop_all().into_iter().map(|step| step.change);
        let written =
            lost.filter(|change| matches!(change, Change::Commit(_))).map(|commit| commit.subject());
        self.losses += 1;
        self.outdated = self.released.values().filter_map(|released| released.shown).collect();
        Loss {
            error,
            inodes: self.outdated.iter().map(|shown| shown.inode).collect(),
            written: written.collect(),
        }
    }

    /// Steps that nobody waits for go only with something else, in a full update, or once they are `overdue`.
    pub fn next_update(&mut self, overdue: bool) -> Option<LeaseUpdate> {
        let (settled, ready) = (self.journal.settled(), self.journal.ready().count());
        let due = (self.released.iter()).filter(|(_, it)| {
            (it.is_unused || (it.blocks_queries && !it.has_local_locks)) && it.after <= settled + ready as u64
        });
        let is_awaited = self.awaited > settled;
        let is_urgent = (ready > 0 && (overdue || ready == STEPS_PER_UPDATE_MAX))
            || (is_awaited && settled + ready as u64 >= self.awaited)
            || !self.wants.is_empty()
            || due.clone().any(|(_, released)| released.after <= settled);
        let is_idle = std::mem::take(&mut self.should_downgrade) && settled == self.journal.end();
        let mut downgraded = if is_idle { self.cache.exclusive() } else { Vec::new() };
        downgraded.retain(|&inode| !self.cache.has_local_locks(inode));
        let returns_credit = is_idle && self.wants.is_empty() && self.credit.give_up();
        if !is_urgent && downgraded.is_empty() && !returns_credit {
            return None;
        }
        self.before_append = None;
        downgraded.iter().for_each(|&inode| self.cache.downgrade(inode));
        downgraded.extend(due.clone().filter(|(_, it)| !it.is_unused).map(|(inode, _)| *inode));
        Some(LeaseUpdate {
            steps: self.journal.ready().cloned().collect(),
            outdated: std::mem::take(&mut self.outdated),
            downgraded,
            given_back: due.filter(|(_, it)| it.is_unused).map(|(inode, _)| *inode).collect(),
            wants: self.wants.iter().take(WANTS_PER_UPDATE_MAX).cloned().collect(),
            wants_credit: self.credit.is_wanted(),
        })
    }

    /// After `NotDurable`, store the chunks again and repeat the update instead.
    pub fn finish_update(&mut self, update: &LeaseUpdate, outcome: Result<Grants>) -> Option<Loss> {
        // Even if it was refused, or they would be sent again for ever.
        self.wants.drain(..update.wants.len());
        self.wants_served += update.wants.len() as u64;
        self.credit.note_granted(outcome.as_ref().map_or(0, |grants| grants.credit_bytes));
        let Grants { grants, has_room, .. } = match outcome {
            Ok(grants) => grants,
            Err(error) => return Some(self.lose_steps(error)),
        };
        self.has_room = has_room;
        self.journal.note_saved(update.steps.len());
        update.steps.iter().for_each(|step| self.cache.note_holders(&step.change));
        update.given_back.iter().for_each(|inode| _ = self.released.remove(inode));
        for &inode in &update.downgraded {
            self.released.entry(inode).and_modify(|it| (it.blocks_queries, it.shown) = (false, None));
        }
        for grant in grants {
            match self.released.get_mut(&grant.attributes.inode) {
                Some(released) => released.blocks_queries |= grant.mode == LeaseMode::Exclusive,
                None => self.cache.install(grant),
            }
        }
        None
    }
}
