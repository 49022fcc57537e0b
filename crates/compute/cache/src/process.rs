//! What the cache asks of the kernel, for one address space.

use std::io;
use std::ops::Range;

use crate::table::Page;

/// The kernel's side of one address space. No shard is locked during a call.
pub trait Process: Send + Sync {
    /// Puts copies of the contents at absent pages, and wakes nobody.
    fn install(&self, piece: &Piece) -> Result<(), Stopped>;

    /// Makes every access to an absent page fail, and wakes those who wait for it.
    fn poison(&self, page: Page) -> io::Result<()>;

    /// Whether an access beyond the end of a file may be failed yet. If not, its thread faults again.
    fn may_fail_past_end(&self) -> bool {
        true
    }

    /// Makes the threads that wait for `pages` try again.
    fn wake(&self, pages: &Range<Page>);

    /// When this returns, no thread can store to the pages that the process has there.
    fn protect(&self, pages: &Range<Page>) -> io::Result<()>;

    /// Allows stores again, and wakes nobody.
    fn unprotect(&self, pages: &Range<Page>) -> io::Result<()>;

    /// Copies resident pages, side by side.
    fn read(&self, runs: &[Range<Page>], into: &mut [u8]) -> io::Result<()>;

    /// Copies from within one page, unless that is absent. The caller must be [`Reading`](crate::Reading).
    fn peek(&self, address: u64, into: &mut [u8]) -> bool;

    /// Like [`Self::read`], which gives the process a copy of each frame that it shares. This is slower, but does not.
    fn read_shared(&self, runs: &[Range<Page>], into: &mut [u8]) -> io::Result<()> {
        self.read(runs, into)
    }

    /// Takes up to 512 runs away.
    fn drop_pages(&self, runs: &[Range<Page>]) -> Kept;

    /// Takes a reference to the frame of each `held` page, and then drops `leaving` if `may_drop` agrees. `None` means
    /// that it has done neither. The kernel leaves a held frame in place, unless a store has to copy it.
    fn hold_and_drop(
        &self,
        _held: &[Range<Page>],
        _leaving: &[Range<Page>],
        _may_drop: &dyn Fn() -> bool,
    ) -> Option<(Box<dyn HeldFrames>, Kept)> {
        None
    }

    /// Builds a whole region as a huge page where the program cannot see it. It is zeros outside `pieces`.
    fn stage(&self, pieces: &[Piece], is_prefetch: bool) -> Option<Slot>;

    /// Puts further pieces into a staged huge page, and says whether they are all there.
    fn stage_more(&self, slot: Slot, pieces: &[Piece]) -> bool;

    /// Says that a thread is likely to fault on the absent `page`, in a region that has no pages. It changes no page.
    fn expect_fault(&self, _page: Page) {}

    /// Gives up a staged huge page, and returns the pages of its `region` that the process does not have.
    fn unstage(&self, slot: Slot, region: &Range<Page>) -> Vec<Page>;

    /// Moves a staged huge page to `region`, which has no pages. Wakes nobody, and returns the pages that did not go in.
    fn land(&self, slot: Slot, region: &Range<Page>) -> Vec<Page>;

    /// The physical frame of each page that has one.
    fn frames(&self, pages: &Range<Page>) -> io::Result<Vec<Option<Frame>>>;
}

/// The pages that the kernel would not drop. After an error nobody knows which are gone.
pub type Kept = io::Result<Vec<Range<Page>>>;

/// Frames that outlive their pages.
pub trait HeldFrames: Send {
    /// Copies the next of them as they are now, and lets go of those.
    fn read(&mut self, into: &mut [u8]) -> io::Result<()>;
}

/// The contents of some neighbouring pages.
#[derive(Clone, Copy)]
pub struct Piece<'a> {
    pub first: Page,
    pub contents: &'a [u8],
    /// They go in write-protected.
    pub is_protected: bool,
}

/// How many pages an install put in, and why it did not get further.
#[derive(Debug)]
pub struct Stopped {
    pub pages: usize,
    pub why: Stop,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stop {
    /// The kernel has the next page already.
    Exists,
    /// The pages are not all in one of the kernel's mappings, as after `mprotect`.
    Split,
    /// It has an event to report first, or the process is gone.
    Refused,
}

/// Where a huge page has been staged.
#[derive(Clone, Copy, Debug)]
pub struct Slot(pub u8);

#[derive(Clone, Copy, Debug)]
pub struct Frame {
    pub number: u32,
    /// No other mapping has it.
    pub is_exclusive: bool,
}
