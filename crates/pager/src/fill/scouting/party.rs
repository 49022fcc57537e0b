//! Lets idle CPUs share one trip.
//!
//! Where addresses come out of a table, nearly all of a trip goes on reading that table. So the loop is cut into *legs*.
//! Each scout takes the next leg that nobody has, and gets there by skipping those reads.

use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;

use super::{Findings, Trip};
use crate::process::Process;

const LAPS_PER_LEG: u32 = 128;
/// A leg has to find this many pages to be worth its reads.
const PAGES_PER_LEG: u32 = 4;
/// But this many may find none, as when they cross what the last party fetched.
const BARREN_LEGS: u32 = 32;

pub struct Party {
    pub process: Arc<Process>,
    pub trip: Trip,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    legs_taken: u32,
    found: u32,
    is_over: bool,
    guests_out: u32,
    brought_back: Vec<Findings>,
}

impl Party {
    pub fn new(process: Arc<Process>, trip: Trip) -> Self {
        Self { process, trip, progress: Mutex::default() }
    }

    /// Takes how many pages the caller found on its last leg, and gives the laps of its next.
    pub fn next_leg(&self, found: u32) -> Option<Range<u32>> {
        let mut progress = self.progress.lock();
        progress.found += found;
        progress.legs_taken += 1;
        let end = progress.legs_taken * LAPS_PER_LEG;
        let pays = progress.legs_taken <= BARREN_LEGS + progress.found / PAGES_PER_LEG;
        (!progress.is_over && pays && progress.found < self.trip.depth).then_some(end - LAPS_PER_LEG..end)
    }

    /// A guest that is let in must [`Party::leave`].
    pub fn join(&self) -> bool {
        let mut progress = self.progress.lock();
        progress.guests_out += u32::from(!progress.is_over);
        !progress.is_over
    }

    /// Whatever stopped one scout would stop the others.
    pub fn leave(&self, findings: Findings) {
        let mut progress = self.progress.lock();
        progress.is_over = true;
        progress.guests_out -= 1;
        progress.brought_back.push(findings);
    }

    /// Gives what the guests found, once they are all back.
    pub fn end(&self) -> Option<Vec<Findings>> {
        let mut progress = self.progress.lock();
        progress.is_over = true;
        (progress.guests_out == 0).then(|| std::mem::take(&mut progress.brought_back))
    }
}
