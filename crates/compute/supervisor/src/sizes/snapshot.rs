//! When the text of a file is made anew.
//!
//! The files go through the kernel's cache, because a direct read would pin the reader's buffer, and an eviction meanwhile would
//! lose what was read. So all of a file's readers share one text, and the kernel asks for its attributes before each read.
//! A reader in the middle of a short text that has since been replaced gets its own text put back.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::texts::{self, Kind};

/// A long text that was made for an `open` also serves the reads that follow at once. A short one has more than sizes
/// in it, such as a state or a umask that its reader may just have changed, and so is made again.
const UNREAD_LIFE: Duration = Duration::from_millis(1);
/// How long one reader keeps a text from being replaced for another. We cannot tell when it has read enough.
const SHORT_HOLD: Duration = Duration::from_millis(20);
const LONG_HOLD: Duration = Duration::from_secs(2);
/// Bounds the old texts that one file can make us keep.
const MOST_KEPT_TEXTS: usize = 64;

#[derive(Default)]
pub struct Snapshot {
    pub text: Arc<[u8]>,
    /// Counts the texts. It serves as the file's time, so that the kernel drops what it has cached.
    pub version: u64,
    taken: Option<Instant>,
    /// The text is an old one, which only the reader that it was put back for may see.
    pub is_restored: bool,
    /// The open files, by their handles.
    readers: HashMap<u64, Reader>,
}

#[derive(Default)]
struct Reader {
    /// The thread that opened the file.
    opener: i32,
    /// The version that it has last read.
    version: Option<u64>,
    /// The text that it has last read, if that is short.
    text: Option<Arc<[u8]>>,
    /// When its last read was let go. It has finished copying once it asks again, which clears this.
    copying_since: Option<Instant>,
}

impl Snapshot {
    pub fn open(&mut self, handle: u64, opener: i32) {
        self.readers.insert(handle, Reader { opener, ..Reader::default() });
    }

    pub fn close(&mut self, kind: Kind, handle: u64) {
        self.readers.remove(&handle);
        if self.readers.is_empty() && kind.slack_bytes().is_none() {
            (self.text, self.taken) = (Arc::default(), None);
        }
    }

    pub fn has_been_read_by(&self, handle: u64) -> bool {
        self.readers.get(&handle).is_some_and(|reader| reader.version.is_some())
    }

    /// For an `open` or `stat`, or with a `handle` for a read from the file's start.
    pub fn is_due(&self, kind: Kind, handle: Option<u64>, now: Instant) -> bool {
        let Some(age) = self.taken.map(|taken| now - taken) else { return true };
        let is_short = kind.slack_bytes().is_some();
        let hold = if is_short { SHORT_HOLD } else { LONG_HOLD };
        let mut readers = self.readers.iter().filter(|(_, it)| it.version == Some(self.version)).peekable();
        match readers.peek() {
            None => age > UNREAD_LIFE || is_short && handle.is_some(),
            Some(_) if is_short && handle.is_none() => false,
            Some(_) => age > hold || self.is_restored || readers.all(|(&reader, _)| Some(reader) == handle),
        }
    }

    /// The kernel has asked whether this reader may read.
    pub fn note_waiting(&mut self, handle: u64) {
        self.readers.entry(handle).and_modify(|reader| reader.copying_since = None);
    }

    pub fn note_read(&mut self, kind: Kind, handle: u64, now: Instant) {
        let is_kept = kind.slack_bytes().is_some() && self.readers.len() <= MOST_KEPT_TEXTS;
        if let Some(reader) = self.readers.get_mut(&handle) {
            (reader.version, reader.copying_since) = (Some(self.version), Some(now));
            reader.text = is_kept.then(|| self.text.clone());
        }
    }

    /// Whether the kernel may still be copying the present text to a reader other than `handle`.
    pub fn is_being_copied(&self, handle: u64, now: Instant) -> bool {
        let others =
            self.readers.iter().filter(|&(&other, it)| other != handle && it.version == Some(self.version));
        others.filter_map(|(_, reader)| reader.copying_since).any(|since| now - since <= SHORT_HOLD)
    }

    /// The text that this reader has begun, if another has taken its place.
    pub fn replaced_text_of(&self, handle: u64) -> Option<Arc<[u8]>> {
        self.readers.get(&handle)?.text.clone().filter(|own| *own != self.text)
    }

    pub fn restore(&mut self, text: Arc<[u8]>) {
        (self.text, self.version, self.is_restored) = (text, self.version + 1, true);
    }

    /// The file that `opener` has opened last is to go on in `text`, which ends where the present text does.
    pub fn hand_down(&mut self, opener: i32, text: &[u8]) {
        let filler = vec![b'\n'; self.text.len().saturating_sub(text.len())];
        let text = &text[text.len().saturating_sub(self.text.len())..];
        let opened = self.readers.iter_mut().filter(|(_, reader)| reader.opener == opener);
        if let Some((_, reader)) = opened.max_by_key(|&(&handle, _)| handle) {
            (reader.text, reader.copying_since) = (Some([&filler, text].concat().into()), None);
        }
    }

    /// A short text keeps its length. The kernel learns a file's size and bytes separately, and a reader who has had all
    /// of one text must not be given the end of a longer one.
    pub fn replace(&mut self, kind: Kind, text: Vec<u8>, now: Instant) {
        let padding =
            kind.slack_bytes().map(|slack| self.text.len().checked_sub(text.len()).unwrap_or(slack));
        self.text = match padding {
            Some(bytes) => texts::pad(kind, text, bytes).into(),
            None => text.into(),
        };
        (self.version, self.taken, self.is_restored) = (self.version + 1, Some(now), false);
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
        [1, 2].into_iter().for_each(|handle| file.open(handle, 0));
        assert!(!file.is_due(Kind::Statm, None, now));
        assert!(file.is_due(Kind::Statm, Some(1), now));
        file.note_read(Kind::Statm, 1, now);
        assert!(file.is_due(Kind::Statm, Some(1), now));
        assert!(!file.is_due(Kind::Statm, Some(2), now + SHORT_HOLD));
        assert!(file.is_due(Kind::Statm, Some(2), now + 2 * SHORT_HOLD));
        file.replace(Kind::Statm, b"90000 50000 1 1 0 3 0\n".into(), now);
        assert_eq!(file.text.len(), length);
    }
}
