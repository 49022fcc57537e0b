//! `process_vm_writev`, which pins pages and writes to them behind the page tables.
//!
//! Write protection does not stop that, so an eviction would lose the write. The call is therefore made in short pieces,
//! one at a time in a job. During each, its private targets stay cached, and no shared page is evicted.
//!
//! FUSE also drops all of a file's pages when `ftruncate` changes its size, so those calls take turns with the pieces.
//! Pages of `/rack` and `/tmp` can be dropped at any time, by others than this job, so their shared mappings are refused.

use std::io;
use std::ops::Range;
use std::rc::Rc;

use rangemap::RangeSet;
use sk_pager::{Pin, Space};
use sk_shared_memory::Pinned;
use sk_sys::ptrace::{Registers, Stop, Tracee};

use super::seals;
use super::tracees::{ExitAction, Reason, SpaceKey, Task, Tracees};
use crate::addresses::overlap;
use crate::call::Remap;
use crate::job::Job;
use crate::procfs;

/// No process has this id, and the kernel looks at the id last.
pub const NOBODY: u64 = 0;
/// The job's first process is not traced, and not paged.
const INIT: i32 = 1;

pub struct RemoteWrites {
    job: Rc<Job>,
    piece: Option<Piece>,
    /// The thread that is resizing a shared file.
    resizer: Option<Tracee>,
}

struct Piece {
    writer: Tracee,
    target: Option<Target>,
    _shared: Pinned,
}

struct Target {
    thread: Tracee,
    /// It may execute another program, in another space, before the kernel looks it up.
    process: Tracee,
    key: SpaceKey,
    /// `None` if it is light, which it then remains.
    space: Option<Space>,
    pinned: RangeSet<u64>,
    pins: Vec<Pin>,
}

impl Target {
    fn of(tracees: &Tracees, writer: Tracee, pid: i32) -> Option<Self> {
        let thread = Tracee(writer.resolve(pid).ok()?);
        let task = tracees.find(thread)?;
        let space = tracees.space(task.space).space().cloned();
        Some(Self {
            thread,
            process: task.process,
            key: task.space,
            space,
            pinned: RangeSet::new(),
            pins: Vec::new(),
        })
    }

    fn pin(&mut self, ranges: RangeSet<u64>) {
        let Some(space) = &self.space else { return };
        for range in ranges {
            self.pins.extend(self.pinned.gaps(&range).map(|gap| space.pin(gap)));
            self.pinned.insert(range);
        }
    }
}

impl RemoteWrites {
    pub fn new(job: Rc<Job>) -> Self {
        Self { job, piece: None, resizer: None }
    }

    pub fn is_under_way(&self) -> bool {
        self.piece.is_some()
    }

    /// For a call that we answer with a store, which pins its page too. Returns false if the thread must wait.
    pub fn admit_store(&self, tracees: &mut Tracees, tracee: Tracee, stop: Stop) -> bool {
        tracees.admit_unless(self.resizer.is_some(), tracee, stop, Reason::RemoteWrite)
    }

    pub fn is_taken(&self) -> bool {
        self.is_under_way() || self.resizer.is_some()
    }

    /// The thread no longer has a turn.
    pub fn forget(&mut self, tracee: Tracee) {
        self.piece.take_if(|piece| piece.writer == tracee);
        self.resizer.take_if(|resizer| *resizer == tracee);
    }

    /// A core dump keeps its victims from the stops at their exits until all are out of their calls, and one of those
    /// may be punching a hole, which waits for the piece.
    pub fn end_piece_of_the_dying(&mut self) {
        self.piece.take_if(|piece| procfs::is_dying(piece.writer.0));
    }

    /// The kernel's pins move with their pages. Call this before those can be evicted from their new place.
    pub fn follow_move(&mut self, key: SpaceKey, remap: &Remap, to: u64) {
        let Some(target) = self.target().filter(|target| target.key == key) else { return };
        let from = remap.kept();
        let shift = |part: Range<u64>| part.start - from.start + to..part.end - from.start + to;
        target.pin(target.pinned.iter().filter_map(|range| overlap(range, &from)).map(shift).collect());
    }

    fn target(&mut self) -> Option<&mut Target> {
        self.piece.as_mut()?.target.as_mut()
    }

    /// For a paged thread whose task has the call's vectors. Returns false if it must wait.
    pub fn begin_piece(
        &mut self,
        tracees: &mut Tracees,
        tracee: Tracee,
        entry: &Registers,
    ) -> io::Result<bool> {
        if !tracees.admit_unless(self.is_taken(), tracee, Stop::Trapped, Reason::RemoteWrite) {
            return Ok(false);
        }
        let mut target = Target::of(tracees, tracee, entry.rdi as i32);
        // Anybody else is an agent, or a child that we have yet to hear of.
        let pid = if target.is_some() || entry.rdi as i32 == INIT { entry.rdi } else { NOBODY };
        let scratch = tracees.space_of(tracee).paged().expect("it was adopted").agent().area().scratch();
        let files = target.as_ref().and_then(|target| procfs::RackFiles::of(target.thread.0));
        let first_refused = |range: &Range<u64>| files.as_ref()?.first_shared_within(range);
        let task = tracees.task_mut(tracee);
        let write = task.remote_write.as_mut().expect("it was taken over");
        let pages = write.begin_piece(tracee, pid, scratch, first_refused)?;
        task.exit_action = Some(ExitAction::EndPiece);
        self.job.memory.expect_copies(pages.iter().map(|range| range.end - range.start).sum());
        let shared = self.job.shared_files.pin();
        if let Some(target) = &mut target {
            target.pin(pages);
        }
        self.piece = Some(Piece { writer: tracee, target, _shared: shared });
        Ok(true)
    }

    pub fn end_piece(&mut self, task: &mut Task, tracee: Tracee, result: i64) -> io::Result<()> {
        self.piece.take_if(|piece| piece.writer == tracee);
        let write = task.remote_write.take().expect("a piece is part of one");
        task.remote_write = write.end_piece(tracee, result)?.map(Box::new);
        Ok(())
    }

    /// Returns false if the thread must wait. A file that is named by its path may be any.
    pub fn begin_resize(&mut self, tracees: &mut Tracees, tracee: Tracee, descriptor: Option<i32>) -> bool {
        if descriptor.is_some_and(|descriptor| seals::get(&self.job, tracee, descriptor).is_none()) {
            return true;
        }
        if !tracees.admit_unless(self.is_taken(), tracee, Stop::Trapped, Reason::RemoteWrite) {
            return false;
        }
        self.resizer = Some(tracee);
        tracees.task_mut(tracee).exit_action = Some(ExitAction::EndResize);
        true
    }

    /// Holds back a stop at which a light target could be adopted: we would not know where its pinned pages are by then.
    pub fn defer(&mut self, tracees: &mut Tracees, tracee: Tracee, stop: Stop) -> bool {
        let task = tracees.task(tracee);
        let must_wait = matches!(stop, Stop::Trapped | Stop::Paused { .. })
            && self.target().is_some_and(|target| {
                if target.key == task.space { target.space.is_none() } else { target.process == task.process }
            });
        !tracees.admit_unless(must_wait, tracee, stop, Reason::RemoteWrite)
    }
}
