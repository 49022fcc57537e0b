//! How many bytes of closed files a holder may keep in memory, unsaved.

use std::time::Duration;

use sk_protocol::storage::{CREDIT_BYTES, INLINE_BYTES_MAX};

/// A recall waits for these bytes, so they are held to what the link carries in this time.
pub const SENDING_TIME: Duration = Duration::from_millis(250);
const FIRST_ALLOWANCE_BYTES: u64 = 512 << 10;

pub struct Credit {
    /// The names group has at least this much set aside, less what the update under way spends.
    granted_bytes: u64,
    link_bytes: u64,
    is_wanted: bool,
    /// The update under way has taken longer than [`SENDING_TIME`].
    is_late: bool,
}

impl Default for Credit {
    fn default() -> Self {
        Self { granted_bytes: 0, link_bytes: FIRST_ALLOWANCE_BYTES, is_wanted: false, is_late: false }
    }
}

impl Credit {
    /// The most that the unsaved steps' inline chunks may weigh.
    pub fn limit(&self) -> u64 {
        if self.is_late { 0 } else { self.granted_bytes.min(self.link_bytes) }
    }

    /// The link may just have become slow, so nothing more is taken until the update has shown its speed.
    pub fn note_late(&mut self) {
        self.is_late = true;
    }

    /// Whether storing so many bytes on disks would take more than twice [`SENDING_TIME`], at the link's last speed.
    pub fn is_too_slow_for(&self, bytes: u64) -> bool {
        bytes > 2 * self.link_bytes
    }

    pub fn is_wanted(&self) -> bool {
        self.is_wanted
    }

    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    /// No step may be unsaved. Says whether there was any credit, which the next update then gives back.
    pub fn give_up(&mut self) -> bool {
        self.is_wanted = false;
        std::mem::take(&mut self.granted_bytes) > 0
    }

    pub fn note_granted(&mut self, bytes: u64) {
        (self.granted_bytes, self.is_late) = (bytes, false);
    }

    /// An update with so many bytes took this long. A small, quick one tells nothing of the link's speed.
    pub fn note_sent(&mut self, bytes: u64, time: Duration) {
        let carried = (bytes as f64 * SENDING_TIME.div_duration_f64(time)) as u64;
        if bytes > 0 && (time > SENDING_TIME || carried > self.link_bytes) {
            self.link_bytes = carried.clamp(INLINE_BYTES_MAX as u64, CREDIT_BYTES);
        }
    }
}
