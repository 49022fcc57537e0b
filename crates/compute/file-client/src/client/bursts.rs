//! Says when the heap's free memory is worth giving back, after a burst of files.

use std::time::{Duration, Instant};

/// Each file that is known or being saved has some kilobytes on the heap.
const FILES_IN_A_BURST: usize = 1024;
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LAST_PAUSE: Duration = Duration::from_secs(64);

/// Follows one count of files. Their tasks and records are freed some time after that has fallen, so the memory is given
/// back several times, at pauses that double.
#[derive(Default)]
pub struct Bursts {
    most: usize,
    /// When it is next due, and the pause after that.
    next: Option<(Instant, Duration)>,
}

impl Bursts {
    pub fn is_trim_due(&mut self, now: Instant, files: usize) -> bool {
        self.most = self.most.max(files);
        if self.most >= FILES_IN_A_BURST && files < self.most / 4 {
            (self.most, self.next) = (files, Some((now, FIRST_PAUSE)));
        }
        let Some((_, pause)) = self.next.take_if(|(due, _)| *due <= now) else { return false };
        self.next = (pause <= LAST_PAUSE).then(|| (now + pause, pause * 2));
        true
    }
}
