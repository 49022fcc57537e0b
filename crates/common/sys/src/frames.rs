//! Page frames from a pool of huge pages, which keeps freed memory for a while.
//!
//! The first touch of fresh memory costs several times as much as filling it from a socket.

use std::collections::BTreeSet;
use std::io;
use std::mem::ManuallyDrop;
use std::num::NonZeroUsize;
use std::ptr;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering};
use std::sync::{Mutex, MutexGuard, OnceLock};
use std::time::{Duration, Instant};

const FRAME_BYTES: usize = 4096;
const CHUNK_FRAMES: usize = 512;
const CHUNK_BYTES: usize = CHUNK_FRAMES * FRAME_BYTES;

/// A frame names its pool by an index in here, so that it takes one word. Only tests make more than one.
static POOLS: [OnceLock<&FramePool>; 1024] = [const { OnceLock::new() }; _];
static POOL_COUNT: AtomicUsize = AtomicUsize::new(0);

pub struct FramePool {
    index: usize,
    start: usize,
    /// For each frame, how many [`SharedFrame`]s it has beyond the first.
    extra_handles: &'static [AtomicU32],
    chunk_limit: usize,
    frames_in_use: AtomicUsize,
    chunks: Mutex<Chunks>,
    withheld: Mutex<Vec<Piece>>,
}

type FrameSet = [u64; CHUNK_FRAMES / 64];

/// Some frames of one chunk, which have been given back to the kernel.
struct Piece {
    index: usize,
    frames: FrameSet,
    count: usize,
}

/// A chunk is in one of the three lists, or full, or with a thread that is warming or trimming it. Withheld frames
/// count as used there.
#[derive(Default)]
struct Chunks {
    all: Vec<Chunk>,
    /// Filled lowest first, so that the others get a chance to empty.
    partial: BTreeSet<usize>,
    /// Empty but resident, the most recently used last.
    spare: Vec<(usize, Instant)>,
    /// Empty, and given back to the kernel.
    cold: Vec<usize>,
}

struct Chunk {
    free: FrameSet,
    used: usize,
}

impl FramePool {
    /// Reserves addresses only. The pool lasts as long as the process.
    pub fn reserve(limit_bytes: usize) -> io::Result<&'static Self> {
        let chunk_limit = limit_bytes.div_ceil(CHUNK_BYTES);
        let length = (chunk_limit + 1) * CHUNK_BYTES;
        let (start, index) = (map_zeros(length)?, POOL_COUNT.fetch_add(1, Ordering::Relaxed));
        let frames = chunk_limit * CHUNK_FRAMES;
        let counts = map_zeros(size_of::<AtomicU32>() * frames.max(1))?;
        // SAFETY: the mapping is this long and is never unmapped, and zeros are valid counts.
        let extra_handles = unsafe { std::slice::from_raw_parts(counts.cast(), frames) };
        for advice in [libc::MADV_HUGEPAGE, libc::MADV_DONTDUMP] {
            // SAFETY: advice about the mapping just made; it changes no contents.
            unsafe { libc::madvise(start, length, advice) };
        }
        let start = start.expose_provenance().next_multiple_of(CHUNK_BYTES);
        let pool = Self {
            index,
            start,
            extra_handles,
            chunk_limit,
            frames_in_use: AtomicUsize::new(0),
            chunks: Mutex::default(),
            withheld: Mutex::default(),
        };
        Ok(POOLS[index].get_or_init(|| Box::leak(Box::new(pool))))
    }

    /// The frames hold whatever was last in them. Gives `None` if more than `ceiling_bytes` would be in use, or the
    /// pool is exhausted.
    pub fn allocate(&'static self, count: usize, ceiling_bytes: u64) -> Option<Vec<Frame>> {
        // Declared first, so that on failure the frames are dropped after the lock.
        let mut frames = Vec::with_capacity(count);
        let mut chunks = self.lock();
        if self.used_bytes() + (count * FRAME_BYTES) as u64 > ceiling_bytes {
            return None;
        }
        while frames.len() < count {
            // A large request takes a chunk of its own, and is then likely to be freed together.
            let wants_whole = count - frames.len() >= CHUNK_FRAMES;
            let whole = if wants_whole { chunks.spare.pop().map(|(index, _)| index) } else { None };
            let index = whole
                .or_else(|| chunks.partial.pop_first())
                .or_else(|| chunks.spare.pop().map(|(index, _)| index))
                .or_else(|| chunks.take_cold(self.chunk_limit))?;
            let (chunk, before) = (&mut chunks.all[index], frames.len());
            for (word, bits) in chunk.free.iter_mut().enumerate() {
                while *bits != 0 && frames.len() < count {
                    let number = index * CHUNK_FRAMES + word * 64 + bits.trailing_zeros() as usize;
                    *bits &= *bits - 1;
                    let word = (self.start + number * FRAME_BYTES) | self.index;
                    frames.push(Frame(word.try_into().expect("no mapping is at address 0")));
                }
            }
            chunk.used += frames.len() - before;
            self.frames_in_use.fetch_add(frames.len() - before, Ordering::Relaxed);
            if chunk.used < CHUNK_FRAMES {
                chunks.partial.insert(index);
            }
        }
        Some(frames)
    }

    pub fn used_bytes(&self) -> u64 {
        (self.frames_in_use.load(Ordering::Relaxed) * FRAME_BYTES) as u64
    }

    pub fn spare_bytes(&self) -> usize {
        self.lock().spare.len() * CHUNK_BYTES
    }

    /// Makes one more chunk resident ahead of need. Returns whether there was one.
    pub fn warm(&self) -> bool {
        let Some(index) = self.lock().take_cold(self.chunk_limit) else { return false };
        // A virtual machine can take milliseconds over this, and `madvise` would keep our other threads from mapping.
        for offset in (0..CHUNK_BYTES).step_by(FRAME_BYTES) {
            // SAFETY: the chunk is empty and in no list, so no frame refers to it or can be made from it.
            unsafe { self.chunk(index).add(offset).write_volatile(0) };
        }
        self.lock().spare.push((index, Instant::now()));
        true
    }

    /// Gives the kernel back the chunks that have been empty for this long.
    pub fn trim(&self, idle: Duration) {
        let mut chunks = self.lock();
        let count = chunks.spare.partition_point(|(_, since)| since.elapsed() >= idle);
        let stale: Vec<_> = chunks.spare.drain(..count).collect();
        drop(chunks);
        for (index, _) in stale {
            // SAFETY: as in `warm`.
            unsafe { libc::madvise(self.chunk(index).cast(), CHUNK_BYTES, libc::MADV_DONTNEED) };
            self.lock().cold.push(index);
        }
    }

    /// Keeps up to this much of the pool out of use and out of memory, as a virtual machine's balloon does. It falls
    /// short by less than a chunk, if there are enough free frames.
    pub fn withhold(&self, bytes: u64) {
        let mut pieces = self.withheld.lock().expect("a panic ends the process");
        let (wanted, before) = (bytes as usize / FRAME_BYTES, lowest_split(&pieces));
        let mut count: usize = pieces.iter().map(|piece| piece.count).sum();
        while let Some(piece) = pieces.pop_if(|_| count > wanted) {
            count -= piece.count;
            self.lock().put_back(piece);
        }
        let kept = pieces.len();
        while count + CHUNK_FRAMES <= wanted
            && let Some(piece) = self.lock().take_piece(self.chunk_limit)
        {
            count += piece.count;
            pieces.push(piece);
        }
        // The kernel would make a huge page of a split chunk again. One boundary keeps the mappings few.
        let (end, after) = (self.chunk_limit, lowest_split(&pieces));
        if after != before {
            let boundary = after.unwrap_or(end);
            for (chunks, advice) in
                [(boundary..end, libc::MADV_NOHUGEPAGE), (0..boundary, libc::MADV_HUGEPAGE)]
            {
                // SAFETY: advice about our own mapping; it changes no contents.
                unsafe { libc::madvise(self.chunk(chunks.start).cast(), chunks.len() * CHUNK_BYTES, advice) };
            }
        }
        for piece in &pieces[kept..] {
            let places: Vec<_> =
                (0..CHUNK_FRAMES).filter(|at| piece.frames[at / 64] >> (at % 64) & 1 == 1).collect();
            for run in places.chunk_by(|one, next| one + 1 == *next) {
                let start = self.chunk(piece.index).wrapping_add(run[0] * FRAME_BYTES);
                // SAFETY: these frames were free and are now marked as used, so no `Frame` refers to them.
                unsafe { libc::madvise(start.cast(), run.len() * FRAME_BYTES, libc::MADV_DONTNEED) };
            }
        }
    }

    fn chunk(&self, index: usize) -> *mut u8 {
        ptr::with_exposed_provenance_mut(self.start + index * CHUNK_BYTES)
    }

    fn lock(&self) -> MutexGuard<'_, Chunks> {
        self.chunks.lock().expect("a panic ends the process")
    }
}

fn map_zeros(length: usize) -> io::Result<*mut libc::c_void> {
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: a new mapping at an address that the kernel chooses touches nothing of ours.
    let start =
        unsafe { libc::mmap(ptr::null_mut(), length, libc::PROT_READ | libc::PROT_WRITE, flags, -1, 0) };
    if start == libc::MAP_FAILED { Err(io::Error::last_os_error()) } else { Ok(start) }
}

fn lowest_split(pieces: &[Piece]) -> Option<usize> {
    pieces.iter().filter(|piece| piece.count < CHUNK_FRAMES).map(|piece| piece.index).min()
}

impl Chunks {
    /// All the free frames of some chunk, and a whole one if there is any.
    fn take_piece(&mut self, limit: usize) -> Option<Piece> {
        let index = self.take_cold(limit).or_else(|| self.spare.pop().map(|(index, _)| index));
        let index = index.or_else(|| self.partial.pop_last())?;
        let chunk = std::mem::replace(&mut self.all[index], Chunk { free: [0; _], used: CHUNK_FRAMES });
        Some(Piece { index, frames: chunk.free, count: CHUNK_FRAMES - chunk.used })
    }

    fn put_back(&mut self, Piece { index, frames, count }: Piece) {
        let chunk = &mut self.all[index];
        chunk.free.iter_mut().zip(frames).for_each(|(free, bits)| *free |= bits);
        chunk.used -= count;
        if chunk.used > 0 {
            self.partial.insert(index);
            return;
        }
        self.partial.remove(&index);
        if count == CHUNK_FRAMES { self.cold.push(index) } else { self.spare.push((index, Instant::now())) }
    }

    fn take_cold(&mut self, limit: usize) -> Option<usize> {
        self.cold.pop().or_else(|| {
            (self.all.len() < limit).then(|| {
                self.all.push(Chunk { free: [u64::MAX; _], used: 0 });
                self.all.len() - 1
            })
        })
    }
}

/// Sole access to one page of a pool. It is the page's address, plus the pool's index.
pub struct Frame(NonZeroUsize);

/// As an `Arc<Frame>`, but with no allocation, and no load from memory to find the page.
pub struct SharedFrame(ManuallyDrop<Frame>);

impl Frame {
    fn start(&self) -> *mut u8 {
        ptr::with_exposed_provenance_mut(self.0.get() / FRAME_BYTES * FRAME_BYTES)
    }

    fn pool(&self) -> &'static FramePool {
        POOLS[self.0.get() % FRAME_BYTES].get().expect("a frame comes from a pool")
    }

    fn number(&self) -> usize {
        (self.0.get() - self.pool().start) / FRAME_BYTES
    }

    fn extra_handles(&self) -> &'static AtomicU32 {
        &self.pool().extra_handles[self.number()]
    }
}

impl From<Frame> for SharedFrame {
    fn from(frame: Frame) -> Self {
        Self(ManuallyDrop::new(frame))
    }
}

impl Clone for SharedFrame {
    fn clone(&self) -> Self {
        if self.extra_handles().fetch_add(1, Ordering::Relaxed) > u32::MAX / 2 {
            std::process::abort();
        }
        Frame(self.0.0).into()
    }
}

impl std::ops::Deref for SharedFrame {
    type Target = Frame;

    fn deref(&self) -> &Frame {
        &self.0
    }
}

impl Drop for SharedFrame {
    fn drop(&mut self) {
        let extra = self.extra_handles();
        if extra.load(Ordering::Acquire) == 0 || extra.fetch_sub(1, Ordering::AcqRel) == 0 {
            extra.store(0, Ordering::Relaxed);
            // SAFETY: this was the frame's last handle, and it is not used again.
            unsafe { ManuallyDrop::drop(&mut self.0) };
        }
    }
}

impl std::ops::Deref for Frame {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        // SAFETY: the pool's mapping is never unmapped, and gives each page to one frame at a time.
        unsafe { std::slice::from_raw_parts(self.start(), FRAME_BYTES) }
    }
}

impl std::ops::DerefMut for Frame {
    fn deref_mut(&mut self) -> &mut [u8] {
        // SAFETY: as in `deref`, and the borrow of `self` is exclusive.
        unsafe { std::slice::from_raw_parts_mut(self.start(), FRAME_BYTES) }
    }
}

impl Drop for Frame {
    fn drop(&mut self) {
        let (index, place) = (self.number() / CHUNK_FRAMES, self.number() % CHUNK_FRAMES);
        let mut chunks = self.pool().lock();
        let chunk = &mut chunks.all[index];
        chunk.free[place / 64] |= 1 << (place % 64);
        chunk.used -= 1;
        if chunk.used == 0 {
            chunks.partial.remove(&index);
            chunks.spare.push((index, Instant::now()));
        } else if chunk.used == CHUNK_FRAMES - 1 {
            chunks.partial.insert(index);
        }
        self.pool().frames_in_use.fetch_sub(1, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_never_overlap_and_freed_ones_are_used_again() {
        let pool = FramePool::reserve(2 * CHUNK_BYTES).unwrap();
        let mut frames = pool.allocate(1000, u64::MAX).unwrap();
        assert!(pool.allocate(25, u64::MAX).is_none());
        frames.retain(|frame| frame.number() % 3 != 0);
        frames.extend(pool.allocate(1024 - frames.len(), u64::MAX).unwrap());
        let numbers: BTreeSet<_> = frames.iter().map(|frame| frame.number()).collect();
        assert_eq!((numbers.len(), pool.used_bytes()), (1024, 2 * CHUNK_BYTES as u64));
    }

    #[test]
    fn withheld_frames_leave_memory_and_those_between_them_keep_their_contents() {
        let pool = FramePool::reserve(4 * CHUNK_BYTES).unwrap();
        let mut frames = pool.allocate(2048, u64::MAX).unwrap();
        frames.iter_mut().for_each(|frame| frame.fill(7));
        frames.retain(|frame| frame.number() % 4 == 0);
        pool.withhold(4 * CHUNK_BYTES as u64);
        assert!(pool.allocate(1, u64::MAX).is_none());
        pool.withhold(0);
        let again = pool.allocate(1536, u64::MAX).unwrap();
        assert!(again.iter().all(|frame| frame[0] == 0) && frames.iter().all(|frame| frame[..] == [7; 4096]));
    }

    #[test]
    fn a_shared_frame_is_freed_once_and_only_with_its_last_handle() {
        let pool = FramePool::reserve(CHUNK_BYTES).unwrap();
        for _ in 0..100 {
            let frames = Vec::from_iter(
                pool.allocate(CHUNK_FRAMES, u64::MAX).unwrap().into_iter().map(SharedFrame::from),
            );
            let copies = [frames.clone(), frames.clone()];
            drop(frames);
            assert_eq!(pool.used_bytes(), CHUNK_BYTES as u64);
            std::thread::scope(|scope| drop(copies.map(|copies| scope.spawn(|| drop(copies)))));
            assert_eq!(pool.used_bytes(), 0);
        }
    }

    #[test]
    fn trimming_spares_the_frames_in_use() {
        let pool = FramePool::reserve(4 * CHUNK_BYTES).unwrap();
        let mut frames = pool.allocate(1024, u64::MAX).unwrap();
        frames.iter_mut().for_each(|frame| frame.fill(7));
        frames.truncate(1);
        assert_eq!(pool.spare_bytes(), CHUNK_BYTES);
        pool.trim(Duration::ZERO);
        assert_eq!((pool.spare_bytes(), frames[0][0]), (0, 7));
    }
}
