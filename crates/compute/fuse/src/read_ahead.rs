//! A thread that runs ahead of a sequential reader, and has the kernel make the cache pages that it will want.
//!
//! The kernel's own read-ahead makes them in the reader's thread, which is then what limits the reader. The
//! read-ahead thread opens the file like any other program and only gives advice, so it cannot change what anybody reads.
//!
//! It leaves a gap at the start of each of the reader's requests to come. The kernel's read-ahead still asks for
//! those, which tells us where the reader is, and marks the first as the place to go on from (mm/readahead.c).

use std::fs::File;
use std::io;
use std::num::NonZeroU64;
use std::ops::Range;
use std::os::fd::AsFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};

use rustix::fs::{Advice, fadvise};
use sk_sys::descriptors::spawn_apart;
use sk_sys::file_handle::open_fuse_inode;

/// The kernel's largest request.
const STRIDE_BYTES: u64 = 1 << 20;
const GAP_BYTES: u64 = 16 << 10;
/// By then the kernel's window has stopped growing, so its requests stay in step.
const STREAK_MIN: u32 = 12;
const WINDOWS_AHEAD: u64 = 3;
const ORDERS_MAX: usize = 16;
/// A file whose reader pauses for this long is closed, and another gets its turn.
const IDLE_TIMEOUT: Duration = Duration::from_millis(100);

/// Serves one file at a time. Its thread ends when it is dropped.
pub struct ReadAheadThread(SyncSender<Order>);

struct Order {
    inode: u64,
    range: Range<u64>,
}

/// What one open file's read requests have looked like.
#[derive(Default)]
pub struct ReadPattern {
    last_offset: u64,
    streak: u32,
    ordered_until: u64,
}

impl ReadPattern {
    /// Takes in a request of the kernel's read-ahead, and gives what is worth fetching beyond its window.
    pub fn advance(&mut self, request: Range<u64>, window_bytes: u64) -> Option<Range<u64>> {
        // The read-ahead thread's own requests are neither.
        if ![STRIDE_BYTES, GAP_BYTES].contains(&(request.end - request.start)) {
            return None;
        }
        let offset = request.start;
        // Requests may pass each other.
        let step = offset.abs_diff(std::mem::replace(&mut self.last_offset, offset));
        if step > 2 * window_bytes || !step.is_multiple_of(STRIDE_BYTES) {
            (self.streak, self.ordered_until) = (0, 0);
            return None;
        }
        self.streak = self.streak.saturating_add(1);
        let ahead = self.ordered_until.max(offset + window_bytes)..offset + WINDOWS_AHEAD * window_bytes;
        (self.streak >= STREAK_MIN && !ahead.is_empty()).then(|| {
            self.ordered_until = ahead.end;
            ahead
        })
    }
}

impl ReadAheadThread {
    /// For the file system that is, or will be, at `mount` in the calling thread's namespace.
    pub fn start(mount: PathBuf) -> io::Result<Self> {
        let (sender, orders) = sync_channel(ORDERS_MAX);
        spawn_apart("fuse-read-ahead", move || {
            while let Ok(first) = orders.recv() {
                if let Err(error) = run_ahead(&mount, first, &orders) {
                    tracing::debug!(%error, "a reader is left to the kernel's read-ahead");
                }
            }
        })?;
        Ok(Self(sender))
    }

    /// Never waits. What it does not fetch, the kernel's read-ahead will.
    pub fn fetch(&self, inode: u64, range: Range<u64>) {
        _ = self.0.try_send(Order { inode, range });
    }
}

fn run_ahead(mount: &Path, first: Order, orders: &Receiver<Order>) -> io::Result<()> {
    let inode = first.inode;
    let file = open_fuse_inode(File::open(mount)?.as_fd(), inode)?;
    let later = std::iter::from_fn(|| next_order_for(inode, orders));
    for order in std::iter::once(first).chain(later) {
        for start in order.range.step_by(STRIDE_BYTES as usize) {
            fadvise(&file, start + GAP_BYTES, NonZeroU64::new(STRIDE_BYTES - GAP_BYTES), Advice::WillNeed)?;
        }
    }
    Ok(())
}

/// Drops the orders for other files meanwhile.
fn next_order_for(inode: u64, orders: &Receiver<Order>) -> Option<Order> {
    let deadline = Instant::now() + IDLE_TIMEOUT;
    std::iter::from_fn(|| orders.recv_timeout(deadline.checked_duration_since(Instant::now())?).ok())
        .find(|order| order.inode == inode)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW_BYTES: u64 = 4 * STRIDE_BYTES;

    fn orders(strides: impl Iterator<Item = u64>, length: u64) -> Vec<Range<u64>> {
        let mut pattern = ReadPattern::default();
        let offsets = strides.map(|stride| stride * STRIDE_BYTES);
        offsets.filter_map(|offset| pattern.advance(offset..offset + length, WINDOW_BYTES)).collect()
    }

    #[test]
    fn what_lies_ahead_of_a_stream_is_ordered_once_even_if_its_requests_pass_each_other() {
        let orders = orders((0..100).map(|stride| stride ^ 1), GAP_BYTES);
        assert!(orders.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert_eq!(orders.last().unwrap().end, 99 * STRIDE_BYTES + WINDOWS_AHEAD * WINDOW_BYTES);
    }

    #[test]
    fn nothing_is_ordered_for_short_or_scattered_reading_nor_for_the_read_ahead_thread_itself() {
        assert_eq!(orders(0..8, STRIDE_BYTES), []);
        assert_eq!(orders((0..100).map(|stride| stride * 37 % 100), STRIDE_BYTES), []);
        assert_eq!(orders(0..100, STRIDE_BYTES - GAP_BYTES), []);
    }
}
