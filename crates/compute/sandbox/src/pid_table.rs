//! Which of a compute node's jobs may use which pids.
//!
//! The table is one file for each node, and a job holds a pid by locking the byte at that offset. So no job waits for
//! another or for the monitor, and the kernel frees a job's pids however it ends.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use nix::errno::Errno;
use nix::fcntl::{FcntlArg, fcntl};
use sk_protocol::ids::AttemptId;

/// A job begins in the slot that its id names, so this many consecutive jobs begin with different pids on any nodes.
const SLOTS: u64 = 8192;
/// It is a prime, so that the first pids of jobs also differ modulo small numbers.
const SLOT_PIDS: u32 = 251;
/// Successive users of a slot begin at this many different places in it.
const SLOT_OFFSETS: u64 = 64;
const FIRST_SLOT_START: u32 = 1 << 15;
/// Each node gives these out in a circle, to jobs that have outgrown their slots. They end at a new namespace's `pid_max`.
const POOL: Range<u32> = 1 << 21..1 << 22;

/// One job's access to the table. Dropping it frees all of that job's pids.
pub struct PidTable {
    holder: File,
    /// A lock never conflicts with those of its own open file, so the job's own pids show only through another.
    observer: File,
}

/// The pids that a job begins with if its node has them free. Later attempts must not take the first one's files for their own.
pub fn slot_of(AttemptId { job, attempt }: AttemptId) -> Option<Range<u32>> {
    let start = FIRST_SLOT_START + (job.0 % SLOTS) as u32 * SLOT_PIDS;
    (attempt == 0).then_some(start + (job.0 / SLOTS % SLOT_OFFSETS) as u32..start + SLOT_PIDS)
}

impl PidTable {
    /// The file's contents say where in the pool the next search begins. At first that is random, so that nodes differ.
    pub fn create(path: &Path) -> io::Result<()> {
        std::fs::write(path, rand::random_range(POOL).to_ne_bytes())
    }

    /// Takes the table's file, opened twice.
    pub fn new(holder: File, observer: File) -> Self {
        Self { holder, observer }
    }

    /// Returns false if another job holds any of them.
    pub fn take(&self, pids: &Range<u32>) -> io::Result<bool> {
        match fcntl(&self.holder, FcntlArg::F_OFD_SETLK(&lock(libc::F_WRLCK, pids))) {
            Err(Errno::EAGAIN) => Ok(false),
            taken => Ok(taken.map(|_| true)?),
        }
    }

    /// Takes the pool's next `count` consecutive pids that no job holds, if it has so many.
    pub fn take_next(&self, count: u32) -> io::Result<Option<Range<u32>>> {
        let mut cursor = [0; 4];
        self.holder.read_exact_at(&mut cursor, 0)?;
        for mut start in [u32::from_ne_bytes(cursor).clamp(POOL.start, POOL.end), POOL.start] {
            while count <= POOL.end - start {
                let pids = start..start + count;
                let mut obstacle = lock(libc::F_WRLCK, &pids);
                fcntl(&self.observer, FcntlArg::F_OFD_GETLK(&mut obstacle))?;
                if i32::from(obstacle.l_type) != libc::F_UNLCK {
                    start = (obstacle.l_start + obstacle.l_len) as u32;
                } else if self.take(&pids)? {
                    self.holder.write_all_at(&pids.end.to_ne_bytes(), 0)?;
                    return Ok(Some(pids));
                }
            }
        }
        Ok(None)
    }

    pub fn is_anothers(&self, pid: u32) -> io::Result<bool> {
        let mut obstacle = lock(libc::F_WRLCK, &(pid..pid + 1));
        fcntl(&self.holder, FcntlArg::F_OFD_GETLK(&mut obstacle))?;
        Ok(i32::from(obstacle.l_type) != libc::F_UNLCK)
    }

    pub fn give_back(&self, pids: &Range<u32>) -> io::Result<()> {
        // To the kernel, a length of zero means all that follows.
        if !pids.is_empty() {
            fcntl(&self.holder, FcntlArg::F_OFD_SETLK(&lock(libc::F_UNLCK, pids)))?;
        }
        Ok(())
    }
}

fn lock(kind: i32, pids: &Range<u32>) -> libc::flock {
    let (l_start, l_len) = (pids.start.into(), (pids.end - pids.start).into());
    libc::flock { l_type: kind as i16, l_whence: libc::SEEK_SET as i16, l_start, l_len, l_pid: 0 }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use sk_protocol::ids::JobId;

    use super::*;

    fn slot(job: u64) -> Range<u32> {
        slot_of(AttemptId { job: JobId(job), attempt: 0 }).unwrap()
    }

    #[test]
    fn the_jobs_of_64_full_nodes_begin_with_different_pids() {
        let mut slots: Vec<_> = (1_000_000..).take(64 * 128).map(slot).collect();
        slots.sort_by_key(|slot| slot.start);
        assert!(slots.windows(2).all(|pair| pair[0].end <= pair[1].start));
        assert!(slots.last().unwrap().end <= POOL.start);
        assert_eq!((0..500_000).map(|job| slot(job).start).collect::<BTreeSet<_>>().len(), 500_000);
    }

    #[test]
    fn a_pid_is_given_again_only_when_it_is_free_and_the_pool_has_gone_round() {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, POOL.start.to_ne_bytes()).unwrap();
        let [first, second] = [(); 2].map(|()| PidTable::new(file.reopen().unwrap(), file.reopen().unwrap()));
        let quarter = POOL.len() as u32 / 4;
        let kept = first.take_next(quarter).unwrap().unwrap();
        assert!(!second.take(&(kept.end - 1..kept.end)).unwrap());
        first.give_back(&(kept.start + 1..kept.end)).unwrap();
        assert_eq!(second.take_next(quarter).unwrap().unwrap().start, kept.end);
        assert_eq!(first.take_next(2 * quarter).unwrap().unwrap().end, POOL.end);
        assert_eq!(first.take_next(quarter).unwrap(), None);
        assert_eq!(second.take_next(quarter - 1).unwrap(), Some(kept.start + 1..kept.end));
        drop(first);
        assert_eq!(second.take_next(2 * quarter).unwrap().unwrap().end, POOL.end);
    }
}
