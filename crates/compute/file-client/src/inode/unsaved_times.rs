//! A scratch file's times, which the kernel sets at each close, and which are saved later.

use sk_protocol::storage::{AttributeChanges, Attributes, FileTime, SetTime};

#[derive(Clone, Copy, PartialEq)]
pub struct Times {
    pub accessed: FileTime,
    pub modified: FileTime,
    pub changed: Option<FileTime>,
}

impl From<Times> for AttributeChanges {
    fn from(Times { accessed, modified, changed }: Times) -> Self {
        Self {
            accessed: Some(SetTime::To(accessed)),
            modified: Some(SetTime::To(modified)),
            shown_changed: changed,
            ..Self::default()
        }
    }
}

#[derive(Default)]
pub struct UnsavedTimes {
    times: Option<Times>,
    is_scratch: bool,
    is_saving: bool,
    /// A write has come since the saving began.
    is_overtaken: bool,
}

impl UnsavedTimes {
    pub fn get(&self) -> Option<Times> {
        self.times
    }

    pub fn set(&mut self, times: Times) {
        self.times = Some(times);
    }

    pub(super) fn new(is_scratch: bool) -> Self {
        Self { is_scratch, ..Self::default() }
    }

    /// Committing the write will stamp the file anew, and the kernel sends its own times only if they have changed.
    pub(super) fn note_write(
        &mut self,
        &Attributes { accessed, modified, changed, shown_changed, .. }: &Attributes,
    ) {
        if self.is_scratch {
            self.times.get_or_insert(Times { accessed, modified, changed: shown_changed.or(Some(changed)) });
            self.is_overtaken = self.is_saving;
        }
    }

    pub fn is_saving(&self) -> bool {
        self.is_saving
    }

    /// Gives the times to save, unless there are none or some are being saved.
    pub fn begin_saving(&mut self) -> Option<Times> {
        self.times.filter(|_| !std::mem::replace(&mut self.is_saving, true))
    }

    pub fn end_saving(&mut self, saved: Times) {
        self.is_saving = false;
        let is_overtaken = std::mem::take(&mut self.is_overtaken);
        self.times.take_if(|times| *times == saved && !is_overtaken);
    }

    pub(super) fn discard(&mut self) {
        self.times = None;
    }
}
