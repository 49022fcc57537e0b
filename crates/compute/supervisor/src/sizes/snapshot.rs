//! When the text of a file is made anew.
//!
//! The files go through the kernel's cache, because a direct read would pin the reader's buffer, and an eviction meanwhile would
//! lose what was read. So all of a file's readers share one text, and the kernel asks for its attributes before each read.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use super::texts::{self, Kind};

/// A long text that was made for an `open` also serves the reads that follow at once. A short one has more than sizes
/// in it, such as a state or a umask that its reader may just have changed, and so is made again.
const UNREAD_LIFE: Duration = Duration::from_millis(1);
/// How long one reader keeps a text from being replaced for another. We cannot tell when it has read enough.
const SHORT_HOLD: Duration = Duration::from_millis(20);
const LONG_HOLD: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Snapshot {
    pub text: Vec<u8>,
    /// Counts the texts. It serves as the file's time, so that the kernel drops what it has cached.
    pub version: u64,
    taken: Option<Instant>,
    /// The open files, each with the version that it has last read.
    readers: HashMap<u64, Option<u64>>,
}

impl Snapshot {
    pub fn open(&mut self, handle: u64) {
        self.readers.insert(handle, None);
    }

    pub fn close(&mut self, kind: Kind, handle: u64) {
        self.readers.remove(&handle);
        if self.readers.is_empty() && kind.slack_bytes().is_none() {
            (self.text, self.taken) = (Vec::new(), None);
        }
    }

    pub fn has_been_read_by(&self, handle: u64) -> bool {
        self.readers.get(&handle).is_some_and(Option::is_some)
    }

    /// For an `open` or `stat`, or with a `handle` for a read from the file's start.
    pub fn is_due(&self, kind: Kind, handle: Option<u64>, now: Instant) -> bool {
        let Some(age) = self.taken.map(|taken| now - taken) else { return true };
        let is_short = kind.slack_bytes().is_some();
        let hold = if is_short { SHORT_HOLD } else { LONG_HOLD };
        let mut readers = self.readers.iter().filter(|&(_, &read)| read == Some(self.version)).peekable();
        match readers.peek() {
            None => age > UNREAD_LIFE || is_short && handle.is_some(),
            Some(_) => age > hold || readers.all(|(&reader, _)| Some(reader) == handle),
        }
    }

    pub fn note_read(&mut self, handle: u64) {
        self.readers.entry(handle).and_modify(|read| *read = Some(self.version));
    }

    /// A short text keeps its length. The kernel learns a file's size and bytes separately, and a reader who has had all
    /// of one text must not be given the end of a longer one.
    pub fn replace(&mut self, kind: Kind, text: Vec<u8>, now: Instant) {
        let padding =
            kind.slack_bytes().map(|slack| self.text.len().checked_sub(text.len()).unwrap_or(slack));
        self.text = match padding {
            Some(bytes) => texts::pad(kind, text, bytes),
            None => text,
        };
        (self.version, self.taken) = (self.version + 1, Some(now));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_text_is_replaced_for_its_own_reader_at_once_and_for_others_after_a_while() {
        let (mut file, now) = (Snapshot::default(), Instant::now());
        file.replace(Kind::Statm, b"9 5 1 1 0 3 0\n".into(), now);
        let length = file.text.len();
        [1, 2].into_iter().for_each(|handle| file.open(handle));
        assert!(!file.is_due(Kind::Statm, None, now));
        assert!(file.is_due(Kind::Statm, Some(1), now));
        file.note_read(1);
        assert!(file.is_due(Kind::Statm, Some(1), now));
        assert!(!file.is_due(Kind::Statm, Some(2), now + SHORT_HOLD));
        assert!(file.is_due(Kind::Statm, Some(2), now + 2 * SHORT_HOLD));
        file.replace(Kind::Statm, b"90000 50000 1 1 0 3 0\n".into(), now);
        assert_eq!(file.text.len(), length);
    }
}
