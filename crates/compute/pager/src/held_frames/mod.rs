//! The pipes in which evicted pages' frames wait to be read, and the check that this machine keeps every store to them.

mod hazards;

use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::page::PAGE_BYTES;
use sk_sys::frame_pipe::{self, FramePipe};
use sk_time_budget::time;

use self::hazards::{HUGE_PAGE_SIZES, SmallCollapses, SwapWatch};

/// One job's. It has none until it first evicts.
pub struct Pipes {
    /// Empty ones. There are never more than evictions' buffers.
    idle: Mutex<Vec<FramePipe>>,
    machine: Mutex<Machine>,
}

/// Whether the cache can know on this machine which pages are exclusive.
enum Machine {
    Untested(SwapWatch),
    SafeSoFar(SwapWatch, SmallCollapses),
    RuledOut,
}

pub struct HeldFrames {
    pipe: Option<FramePipe>,
    pipes: Arc<Pipes>,
}

impl Pipes {
    /// Call it before the job's first page is installed.
    pub fn new() -> Arc<Self> {
        let machine = SwapWatch::start().map_or(Machine::RuledOut, Machine::Untested);
        Arc::new(Self { idle: Mutex::default(), machine: Mutex::new(machine) })
    }

    /// Has `fill` put frames into an empty pipe, if that is safe on this machine.
    pub fn hold(self: &Arc<Self>, fill: impl FnOnce(&mut FramePipe) -> io::Result<()>) -> Option<HeldFrames> {
        if let Machine::RuledOut = *self.machine.lock() {
            return None;
        }
        let idle = self.idle.try_lock().and_then(|mut idle| idle.pop());
        let mut pipe = idle.map_or_else(FramePipe::new, Ok).ok()?;
        fill(&mut pipe).ok()?;
        // This comes last, since nothing that is switched on can harm a frame that is already held.
        self.check_machine().then(|| HeldFrames { pipe: Some(pipe), pipes: self.clone() })
    }

    fn check_machine(&self) -> bool {
        let mut machine = self.machine.lock();
        let checked = std::mem::replace(&mut *machine, Machine::RuledOut).check();
        checked
            .map(|checked| *machine = checked)
            .inspect_err(|why| tracing::info!("eviction is slower, as it must write-protect pages: {why}"))
            .is_ok()
    }
}

impl Machine {
    fn check(self) -> io::Result<Self> {
        let ruled_out = |why| Err(io::Error::other(why));
        let (mut swap, collapses) = match self {
            Self::RuledOut => return ruled_out("an earlier check failed"),
            Self::Untested(_) if !frame_pipe::keeps_stores()? => {
                return ruled_out("this kernel's pipes cannot hold a page's frame");
            }
            Self::Untested(_) if frame_pipe::has_small_huge_pages() => {
                return ruled_out("huge pages of less than 2 MiB are switched on");
            }
            Self::Untested(swap) => (swap, SmallCollapses::open(HUGE_PAGE_SIZES.as_ref())?),
            Self::SafeSoFar(swap, collapses) => (swap, collapses),
        };
        if !(swap.has_seen_none() && collapses.are_none()) {
            return ruled_out("the machine has had swap, or huge pages of less than 2 MiB");
        }
        Ok(Self::SafeSoFar(swap, collapses))
    }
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
