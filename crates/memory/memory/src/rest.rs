//! How long a node stays out of service for a fault that may pass, and that only serving again can show.

use std::time::Duration;

pub const FIRST: Duration = Duration::from_secs(30);
/// A rest that begins within this time of the last one's end is twice as long, up to this.
const LONGEST: Duration = Duration::from_secs(300);

/// When the last one ends, and its length.
#[derive(Default)]
pub struct Rest(Option<(Duration, Duration)>);

impl Rest {
    /// One that is under way begins anew.
    pub fn begin(&mut self, now: Duration) {
        let length = match self.0 {
            Some((until, length)) if now < until => length,
            Some((until, length)) if now < until + LONGEST => (2 * length).min(LONGEST),
            _ => FIRST,
        };
        self.0 = Some((now + length, length));
    }

    pub fn end(&mut self) {
        self.0 = None;
    }

    pub fn is_on(&self, now: Duration) -> bool {
        self.0.is_some_and(|(until, _)| now < until)
    }
}
