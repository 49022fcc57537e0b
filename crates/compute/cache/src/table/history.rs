//! What a region remembers of its recent fills, for the replacement policy.

use super::Tick;

/// How much each returning page moves the mean absence.
const WEIGHT: f32 = 1.0 / 64.0;

#[derive(Clone, Copy, Debug, Default)]
pub struct History {
    pub last_fill: Tick,
    /// The last fill that a thread waited for.
    pub last_miss: Tick,
    /// The mean logarithm of the absences of its pages, or 0 if none has returned.
    log_absence: f32,
}

impl History {
    /// Takes a page that has returned after `absence` fills of others.
    pub fn add_return(&mut self, absence: u64) {
        let log = absence.max(2).ilog2() as f32;
        self.log_absence += (log - self.log_absence) * if self.log_absence == 0.0 { 1.0 } else { WEIGHT };
    }

    /// For how many fills its pages have lately stayed away, if any has returned.
    pub fn usual_absence(&self) -> Option<u64> {
        (self.log_absence > 0.0).then(|| self.log_absence.exp2() as u64)
    }
}
