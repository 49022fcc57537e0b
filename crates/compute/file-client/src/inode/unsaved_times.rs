//! A scratch file's access and modification times, which the kernel sets at each close, and which are saved later.

use sk_protocol::storage::FileTime;

type Times = (FileTime, FileTime);

#[derive(Default)]
pub struct UnsavedTimes {
    times: Option<Times>,
    is_saving: bool,
}

impl UnsavedTimes {
    pub fn get(&self) -> Option<Times> {
        self.times
    }

    pub fn set(&mut self, accessed: FileTime, modified: FileTime) {
        self.times = Some((accessed, modified));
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
        self.times.take_if(|times| *times == saved);
    }

    pub(super) fn discard(&mut self) {
        self.times = None;
    }
}
