//! Cuts a `process_vm_writev` into pieces. No shared page is evicted during one, so it must be short.
//!
//! Even a short call runs from our copy of its vectors, so that we know which pages the kernel pins.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;

use rangemap::RangeSet;
use sk_sys::ptrace::{Registers, Tracee};

use crate::addresses::{ADDRESS_LIMIT, pages_touched};
use crate::registers::{arguments, call_site, replaced};
use crate::thread_memory::ThreadMemory;

const PIECE_BYTES: u64 = 1 << 20;
const PIECE_PARTS: usize = 32;
/// The kernel's limit on any one transfer.
pub const MOST_BYTES: u64 = 0x7fff_f000;
/// The start of the scratch page is for layout calls, which other threads may be making.
const SCRATCH_OFFSET: u64 = 1024;

/// Bytes that are contiguous both here and in the other process.
struct Part {
    from: u64,
    to: u64,
    bytes: u64,
}

/// A call that is partly done. Its thread's signals are blocked meanwhile, as none would interrupt it on Linux.
pub struct RemoteWrite {
    entry: Registers,
    blocked_signals: u64,
    left: VecDeque<Part>,
    done_bytes: u64,
    piece: Vec<Part>,
}

impl RemoteWrite {
    /// Gives nothing if the call is empty, or the kernel will reject it.
    pub fn of(thread: &ThreadMemory, entry: &Registers) -> Option<Self> {
        let [_, sources, source_count, targets, target_count, _] = arguments(entry);
        let left = pair(vectors(thread, sources, source_count)?, vectors(thread, targets, target_count)?);
        let blocked_signals = thread.tracee.blocked_signals().ok().filter(|_| !left.is_empty())?;
        Some(Self { entry: *entry, blocked_signals, left, done_bytes: 0, piece: Vec::new() })
    }

    /// Makes the trapped call do only the next piece, to `pid`. Returns the pages that it writes to.
    ///
    /// It fails as at a hole from the address that `first_refused` gives for a range.
    pub fn begin_piece(
        &mut self,
        tracee: Tracee,
        pid: u64,
        scratch: u64,
        first_refused: impl Fn(&Range<u64>) -> Option<u64>,
    ) -> io::Result<RangeSet<u64>> {
        self.piece.clear();
        while self.piece.len() < PIECE_PARTS
            && self.piece_bytes() < PIECE_BYTES
            && let Some(part) = self.left.pop_front()
        {
            let most = part.bytes.min(PIECE_BYTES - self.piece_bytes());
            let (to, bytes) = match first_refused(&(part.to..part.to.saturating_add(most))) {
                Some(refused) if refused <= part.to => (ADDRESS_LIMIT, most),
                refused => (part.to, refused.map_or(most, |refused| refused - part.to)),
            };
            self.piece.push(Part { from: part.from, to, bytes });
            if bytes < part.bytes {
                let (from, to) = (part.from.saturating_add(bytes), part.to.saturating_add(bytes));
                self.left.push_front(Part { from, to, bytes: part.bytes - bytes });
            }
        }
        let (sources, targets): (Vec<_>, Vec<_>) =
            self.piece.iter().map(|part| ([part.from, part.bytes], [part.to, part.bytes])).unzip();
        let (start, count) = (scratch + SCRATCH_OFFSET, sources.len() as u64);
        let words = sources.iter().chain(&targets).flatten();
        tracee.write(start, &words.flat_map(|word| word.to_ne_bytes()).collect::<Vec<_>>())?;
        tracee.set_blocked_signals(u64::MAX)?;
        let piece = [pid, start, count, start + 16 * count, count];
        tracee.set_registers(&replaced(&self.entry, libc::SYS_process_vm_writev, &piece))?;
        Ok(targets.into_iter().filter_map(|[start, bytes]| pages_touched(start, bytes)).collect())
    }

    /// Sends the thread back into the call if there is more to do, and otherwise gives it the whole call's result.
    pub fn end_piece(mut self, tracee: Tracee, result: i64) -> io::Result<Option<Self>> {
        self.done_bytes += result.max(0) as u64;
        if result == self.piece_bytes() as i64 && !self.left.is_empty() {
            return self.go_on(tracee);
        }
        let rax = if self.done_bytes > 0 { self.done_bytes } else { result as u64 };
        tracee.set_registers(&Registers { rax, ..self.entry })?;
        tracee.set_blocked_signals(self.blocked_signals).map(|()| None)
    }

    fn go_on(self, tracee: Tracee) -> io::Result<Option<Self>> {
        let (rip, rax) = (call_site(&self.entry), self.entry.orig_rax);
        tracee.set_registers(&Registers { rip, rax, ..self.entry }).map(|()| Some(self))
    }

    fn piece_bytes(&self) -> u64 {
        self.piece.iter().map(|part| part.bytes).sum()
    }
}

/// The start and length of each vector that is not empty.
fn vectors(thread: &ThreadMemory, address: u64, count: u64) -> Option<VecDeque<[u64; 2]>> {
    let is_valid = |&[_, bytes]: &[u64; 2]| bytes as i64 >= 0;
    let read = |index: u64| thread.read_words(address.checked_add(16 * index)?).ok().filter(is_valid);
    let mut all: VecDeque<_> =
        (count <= libc::UIO_MAXIOV as u64).then(|| (0..count).map(read).collect::<Option<_>>())??;
    all.retain(|&[_, bytes]| bytes > 0);
    Some(all)
}

/// Matches the two lists up, until one ends.
fn pair(mut sources: VecDeque<[u64; 2]>, mut targets: VecDeque<[u64; 2]>) -> VecDeque<Part> {
    let (mut parts, mut allowed) = (VecDeque::new(), MOST_BYTES);
    while let (Some(&[from, offered]), Some(&[to, wanted]), 1..) = (sources.front(), targets.front(), allowed)
    {
        let bytes = offered.min(wanted).min(allowed);
        parts.push_back(Part { from, to, bytes });
        allowed -= bytes;
        for list in [&mut sources, &mut targets] {
            let [start, length] = list.pop_front().expect("it has a front");
            if bytes < length {
                list.push_front([start.saturating_add(bytes), length - bytes]);
            }
        }
    }
    parts
}
