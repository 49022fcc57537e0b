//! The pipes in which evicted pages' frames wait to be read, and the check that this machine keeps every store to them.

use std::io;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::frame_pipe::{self, FramePipe};
use sk_time_budget::time;

/// The machine's settings for huge pages take a dozen files to read, so they are believed for this long.
const SETTINGS_LAST: Duration = Duration::from_millis(100);

/// One job's. It has none until it first evicts.
#[derive(Default)]
pub struct Pipes {
    /// Empty ones. There are never more than evictions' buffers.
    idle: Mutex<Vec<FramePipe>>,
    has_passed_test: OnceLock<bool>,
    settings_read: Mutex<Option<Instant>>,
    /// The machine has at some time been set up so that the cache cannot know which pages are exclusive.
    is_ruled_out: AtomicBool,
}

pub struct HeldFrames {
    pipe: Option<FramePipe>,
    pipes: Arc<Pipes>,
}

impl Pipes {
    /// Has `fill` put frames into an empty pipe, if that is safe on this machine.
    pub fn hold(self: &Arc<Self>, fill: impl FnOnce(&mut FramePipe) -> io::Result<()>) -> Option<HeldFrames> {
        if self.is_ruled_out.load(SeqCst) || !*self.has_passed_test.get_or_init(test_kernel) {
            return None;
        }
        let idle = self.idle.try_lock().and_then(|mut idle| idle.pop());
        let mut pipe = idle.map_or_else(FramePipe::new, Ok).ok()?;
        fill(&mut pipe).ok()?;
        // This comes last, since nothing that is switched on can harm a frame that is already held.
        self.are_settings_safe().then(|| HeldFrames { pipe: Some(pipe), pipes: self.clone() })
    }

    fn are_settings_safe(&self) -> bool {
        let now = Instant::now();
        let read = self.settings_read.try_lock().and_then(|read| *read);
        let is_due = read.is_none_or(|read| now > read + SETTINGS_LAST);
        if frame_pipe::has_swap() || (is_due && frame_pipe::has_small_huge_pages()) {
            tracing::info!("eviction is slower with swap or with huge pages of less than 2 MiB");
            self.is_ruled_out.store(true, SeqCst);
        } else if is_due && let Some(mut read) = self.settings_read.try_lock() {
            *read = Some(now);
        }
        !self.is_ruled_out.load(SeqCst)
    }
}

fn test_kernel() -> bool {
    let outcome = frame_pipe::keeps_stores();
    let has_passed = matches!(outcome, Ok(true));
    if !has_passed {
        tracing::info!(?outcome, "eviction is slower, as this kernel's pipes cannot hold a page's frame");
    }
    has_passed
}

impl sk_cache::HeldFrames for HeldFrames {
    fn read(&mut self, into: &mut [u8]) -> io::Result<()> {
        let _timer = time!("evict: read held frames", into.len() / PAGE_BYTES);
        self.pipe.as_mut().expect("only dropping takes it").read(into)
    }
}

impl Drop for HeldFrames {
    fn drop(&mut self) {
        if let Some(mut idle) = self.pipes.idle.try_lock() {
            idle.extend(self.pipe.take().filter(FramePipe::is_empty));
        }
    }
}
