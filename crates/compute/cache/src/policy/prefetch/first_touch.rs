//! Fills new memory in pieces that are worth a fault, and everything in bulk while the whole job fits.

use super::{Advice, Miss, Prefetcher};

pub struct FirstTouch;

impl Prefetcher for FirstTouch {
    fn advise(&mut self, miss: &Miss, advice: &mut Option<Advice>) {
        if advice.is_none() && (miss.is_first_touch() || miss.fits) {
            *advice = Some(miss.scan(miss.least_window()));
        }
    }

    fn is_last_resort(&self) -> bool {
        true
    }
}
