//! The core file of a paged process. The kernel's own would show zeros for evicted pages, since it waits for no fault.
//!
//! It is written from front to back, so one that is cut short lacks pages but has no wrong ones.

mod destination;
mod elf;
mod writer;

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::time::Duration;

use sk_sys::ptrace::Tracee;

pub use self::destination::{Pattern, own_id};
use self::elf::{Notes, Segment};
use self::writer::{Order, Writer};
use crate::addresses::{PAGE, overlap};
use crate::procfs::{self, Details, Mapping};
use crate::thread_memory::ThreadMemory;

/// The tracer attends to other things after looking at so much.
const SKIPPED_BYTES_MAX: u64 = 256 << 20;

/// A process whose threads are all stopped: at their exits, or in a freeze.
pub struct CrashedProcess<'a> {
    /// The one that got the signal comes first.
    pub threads: &'a [Tracee],
    pub signal: i32,
    pub signal_information: Option<[u64; 16]>,
    /// Mappings to leave out.
    pub hidden: &'a [Range<u64>],
    pub limit_bytes: u64,
}

pub struct CoreFile {
    writer: Writer,
    is_finishing: bool,
    /// The memory that has yet to be copied.
    left: VecDeque<Range<u64>>,
    length: u64,
    limit_bytes: u64,
    buffer: Vec<u8>,
}

impl CoreFile {
    /// Writes all but the memory.
    pub fn begin(crashed: &CrashedProcess, file: File) -> io::Result<Self> {
        let pid = crashed.threads[0].0;
        let mut mappings = procfs::mappings_in_detail(pid)?;
        mappings.retain(|(mapping, _)| crashed.hidden.iter().all(|it| overlap(it, &mapping.range).is_none()));
        // We see the names from outside the job's root.
        let root = fs::read_link(format!("/proc/{pid}/root"))?.display().to_string();
        for (mapping, _) in &mut mappings {
            mapping.name =
                mapping.name.strip_prefix(root.trim_end_matches('/')).unwrap_or(&mapping.name).into();
        }
        let notes = Notes::of(crashed, mappings.iter().map(|(mapping, _)| mapping))?;
        let segments: Vec<_> =
            mappings.iter().filter_map(|(mapping, traits)| segment_of(mapping, traits)).collect();
        let mut front = elf::front(&notes, &segments)?;
        front.truncate(crashed.limit_bytes.try_into().unwrap_or(usize::MAX));

        let (mut writer, length) = (Writer::start(file)?, front.len() as u64);
        writer.give(Order::Write(vec![(0, front)]));
        let left = segments.into_iter().map(|segment| segment.range).collect();
        Ok(Self {
            writer,
            is_finishing: false,
            left,
            length,
            limit_bytes: crashed.limit_bytes,
            buffer: Vec::new(),
        })
    }

    /// Waits for what has been copied to be written. Until it is, no more may be copied.
    pub fn wait(&mut self, timeout: Duration) -> io::Result<bool> {
        self.writer.wait(timeout)
    }

    /// It ends with what has been copied.
    pub fn cut_short(&mut self) {
        self.left.clear();
    }

    /// Leaves a hole for the pages that come next and are known to be zeros. Gives how much to copy before the next such.
    pub fn skip_untouched(&mut self, most_bytes: u64, is_untouched: impl Fn(u64) -> bool) -> u64 {
        let Some(range) = self.left.front_mut() else { return most_bytes };
        let run_bytes = |range: &Range<u64>, most: u64, wanted: bool| {
            let pages = range.clone().step_by(PAGE as usize).take((most / PAGE) as usize);
            pages.take_while(|&page| is_untouched(page) == wanted).count() as u64 * PAGE
        };
        let skipped = run_bytes(range, SKIPPED_BYTES_MAX, true);
        range.start += skipped;
        self.length += skipped;
        run_bytes(range, most_bytes, false)
    }

    /// Copies up to `most_bytes` more, and gives those of its parts that held only zeros. `None` at the end.
    ///
    /// A page that even the program could not have read is a hole, as in the kernel's core files. Unless `is_lost`
    /// says that it may have had contents.
    pub fn copy_piece(
        &mut self,
        memory: &ThreadMemory,
        most_bytes: u64,
        is_lost: impl Fn() -> bool,
    ) -> io::Result<Option<Vec<Range<u64>>>> {
        let room = self.limit_bytes.saturating_sub(self.length) / PAGE * PAGE;
        let Some(range) = self.left.front_mut().filter(|_| room > 0) else {
            if std::mem::replace(&mut self.is_finishing, true) {
                return Ok(None);
            }
            self.writer.give(Order::Finish(self.length));
            return Ok(Some(Vec::new()));
        };
        let start = range.start;
        range.start = range.end.min(start + most_bytes.min(room));
        self.buffer.resize((range.start - start) as usize, 0);
        self.left.pop_front_if(|range| range.is_empty());

        if memory.read(start, &mut self.buffer).is_err() {
            for (address, page) in (start..).step_by(PAGE as usize).zip(self.buffer.chunks_mut(PAGE as usize))
            {
                match memory.read(address, page) {
                    Err(error) if error.raw_os_error() == Some(libc::EFAULT) && !is_lost() => page.fill(0),
                    read => read?,
                }
            }
        }
        let is_zero: Vec<_> =
            self.buffer.chunks(PAGE as usize).map(|page| page == [0; PAGE as usize]).collect();
        let (mut done, mut zeros, mut runs) = (0, Vec::new(), Vec::new());
        for run in is_zero.chunk_by(|a, b| a == b) {
            let end = done + run.len() as u64 * PAGE;
            match run[0] {
                true => zeros.push(start + done..start + end),
                false => runs.push((self.length + done, self.buffer[done as usize..end as usize].to_vec())),
            }
            done = end;
        }
        if !runs.is_empty() {
            self.writer.give(Order::Write(runs));
        }
        self.length += done;
        Ok(Some(zeros))
    }
}

/// Chooses as Linux does by default (core(5)). What we cannot read gets no segment, as a debugger would show zeros for
/// an empty one.
fn segment_of(mapping: &Mapping, traits: &Details) -> Option<Segment> {
    if traits.is_left_out_of_cores() || mapping.protection & libc::PROT_READ == 0 {
        return None;
    }
    let stored_bytes =
        if mapping.inode == 0 || traits.has_private_pages || mapping.name.ends_with(" (deleted)") {
            mapping.bytes()
        } else if mapping.offset == 0 && !mapping.shared {
            // A program's or library's header, by which a debugger knows its build.
            PAGE
        } else {
            // The debugger finds it in the file.
            return None;
        };
    Some(Segment {
        range: mapping.range.start..mapping.range.start + stored_bytes,
        protection: mapping.protection,
    })
}
