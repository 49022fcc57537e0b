//! How many bytes a node copies from others at a time.
//!
//! Clients' chunks and the metadata service's log wait behind those bytes, on the link and at the disk. So the window holds
//! about as much as the node copies in a quarter of a second.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::Semaphore;

const BYTES_MAX: u32 = 16 << 20;
const BYTES_MIN: u32 = 1 << 20;
/// A small chunk counts as this much, which bounds how many are copied at once.
const CHUNK_BYTES_MIN: u32 = 64 << 10;
const TARGET: Duration = Duration::from_millis(250);
/// The window begins small again after so long without a copy, since the load will have changed.
const FORGET_AFTER: Duration = Duration::from_secs(5);

pub struct CopyWindow {
    /// It has [`BYTES_MAX`] permits. With a smaller window, each byte takes more than one.
    permits: Semaphore,
    /// Only the next copy is priced, so that those which wait get the window of their own time.
    turn: tokio::sync::Mutex<()>,
    size: Mutex<Size>,
}

#[derive(Default)]
struct Size {
    bytes: u32,
    last_copy: Option<Instant>,
}

impl Default for CopyWindow {
    fn default() -> Self {
        Self { permits: Semaphore::new(BYTES_MAX as usize), turn: Default::default(), size: Mutex::default() }
    }
}

impl CopyWindow {
    /// Runs `copy` once there is room for it. A chunk that is larger than the window is copied alone.
    pub async fn admit<T>(&self, length: u32, copy: impl Future<Output = T>) -> T {
        let length = length.max(CHUNK_BYTES_MIN);
        let turn = self.turn.lock().await;
        let window = self.size.lock().at(Instant::now());
        let price = (u64::from(length) * u64::from(BYTES_MAX) / u64::from(window)).min(BYTES_MAX.into());
        let _room = self.permits.acquire_many(price as u32).await;
        drop(turn);
        let began = Instant::now();
        let outcome = copy.await;
        self.size.lock().note(length, window, began.elapsed(), Instant::now());
        outcome
    }
}

impl Size {
    fn at(&mut self, now: Instant) -> u32 {
        if self.last_copy.is_none_or(|last| now.duration_since(last) > FORGET_AFTER) {
            *self = Self { bytes: BYTES_MIN, last_copy: Some(now) };
        }
        self.bytes
    }

    /// A copy that began under `window` has taken `time`.
    fn note(&mut self, length: u32, window: u32, time: Duration, now: Instant) {
        let in_time = (f64::from(window.max(length)) * TARGET.div_duration_f64(time)) as u32;
        let next = if time > TARGET {
            self.bytes.min(in_time)
        } else {
            in_time.min(self.bytes + length).max(self.bytes)
        };
        *self = Self { bytes: next.clamp(BYTES_MIN, BYTES_MAX), last_copy: Some(now) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_window_holds_a_quarter_of_a_second_of_a_slow_link_and_opens_fully_on_a_fast_one() {
        let (mut size, mut now) = (Size::default(), Instant::now());
        for (mib_a_second, mib) in [(1000, 16), (12, 3), (1, 1), (1000, 16)] {
            for _ in 0..100 {
                let window = size.at(now);
                now += Duration::from_millis(10);
                size.note(
                    1 << 20,
                    window,
                    Duration::from_secs(1) * (window >> 10) / (mib_a_second << 10),
                    now,
                );
            }
            assert!(size.at(now).abs_diff(mib << 20) < 64 << 10, "{} at {mib_a_second}", size.bytes);
        }
        assert_eq!(size.at(now + 2 * FORGET_AFTER), BYTES_MIN);
    }
}
