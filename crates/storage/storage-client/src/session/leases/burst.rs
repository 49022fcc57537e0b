//! Decides when a login machine takes leases: only while it goes through many names, as a copy of a tree does.
//!
//! A login machine can go silent at any time, and then holds up whoever needs what it has leased. It should therefore hold
//! no leases unless they save it a great deal.

use std::collections::HashSet;

use sk_protocol::storage::{InodeId, Name, Place};

/// A burst begins once so many different names have been looked up, with no long pause between them.
const NAMES_TO_BEGIN: usize = 64;
/// It pauses with the first tick that has had fewer different names than this.
const NAMES_PER_TICK_MIN: usize = 8;
/// A copy pauses for each large file. After a pause of more ticks than this, it must begin again.
const PAUSE_TICKS_MAX: u32 = 20;

#[derive(Default)]
pub struct Burst {
    since_beginning: HashSet<Place>,
    since_tick: HashSet<Place>,
    paused_ticks: u32,
}

impl Burst {
    pub fn is_on(&self) -> bool {
        self.since_beginning.len() >= NAMES_TO_BEGIN && self.paused_ticks == 0
    }

    pub fn note_lookup(&mut self, parent: InodeId, name: &Name) {
        for (names, enough) in
            [(&mut self.since_beginning, NAMES_TO_BEGIN), (&mut self.since_tick, NAMES_PER_TICK_MIN)]
        {
            if names.len() < enough {
                names.insert((parent, name.clone()));
            }
        }
        if self.since_tick.len() >= NAMES_PER_TICK_MIN {
            self.paused_ticks = 0;
        }
    }

    pub fn tick(&mut self) {
        if std::mem::take(&mut self.since_tick).len() < NAMES_PER_TICK_MIN {
            self.paused_ticks = self.paused_ticks.saturating_add(1);
        }
        if self.paused_ticks > PAUSE_TICKS_MAX {
            self.since_beginning.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_many_different_names_in_quick_succession_make_a_burst() {
        let mut burst = Burst::default();
        let mut is_on_after = |names: std::ops::Range<u8>| {
            names.for_each(|name| burst.note_lookup(InodeId::FILES, &vec![name]));
            burst.tick();
            burst.is_on()
        };
        assert!(!(0..100).any(|_| is_on_after(0..20)));
        assert_eq!([20..100, 100..110, 0..0, 110..120].map(&mut is_on_after), [true, true, false, true]);
        assert!(!(0..100).any(|name| is_on_after(name..name + 1)));
        assert!(!is_on_after(0..20));
    }
}
