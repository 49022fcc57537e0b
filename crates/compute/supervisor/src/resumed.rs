//! Keeps a resumed job from noticing that its mounts and its threads are new.
//!
//! Programs compare `st_dev` with what they saw before, as `find` does for each folder, and take CPU time never to go
//! back. So in a resumed job the calls that give those are trapped, and their results corrected.

use std::collections::HashMap;
use std::io;
use std::time::Duration;

use libc::*;
use sk_manifest::{CpuTimes, PeerCredentials, Pid};
use sk_sys::ptrace::{Registers, Tracee};

use crate::registers::arguments;
use crate::subreapers::waited_for;
use crate::thread_memory::ThreadMemory;

const STATX_NUMBER_OFFSET: u64 = 32;
const STATX_DEVICE_OFFSET: u64 = 136;
pub const TICK: Duration = Duration::from_millis(10);
/// In the id of a CPU clock, below the inverted pid. See `linux/posix-timers_types.h`.
const CLOCK_OF_THREAD: i32 = 4;
const CLOCK_OF_USER_TIME: i32 = 1;

/// All pids are as the job sees them.
#[derive(Default)]
pub struct Resumed {
    /// How often the job has been rebuilt.
    pub generation: u32,
    /// The number to show for each of this node's devices, where that differs.
    pub devices: HashMap<u64, u64>,
    /// The inode number to show for each rebuilt pipe and socket. This and the next are by device and number on this node.
    pub numbers: HashMap<[u64; 2], u64>,
    /// Who had made the other end of each Unix connection.
    pub peers: HashMap<[u64; 2], PeerCredentials>,
    /// The time that each had used when it was rebuilt.
    pub threads: HashMap<Pid, CpuTimes>,
    pub processes: HashMap<Pid, EarlierTimes>,
    /// It is added to the result of times(2). The sum wraps.
    pub tick_offset: u64,
}

#[derive(Clone, Copy, Default)]
pub struct EarlierTimes {
    pub own: CpuTimes,
    pub children: CpuTimes,
    /// The process that is to be credited with both, until this one exits.
    pub heir: Option<Pid>,
}

/// Words that are to be stored at an address.
pub type Correction = (u64, Vec<u64>);

impl Resumed {
    pub fn shown_device(&self, device: u64) -> u64 {
        self.devices.get(&device).copied().unwrap_or(device)
    }

    /// For a device and an inode number.
    pub fn shown_identity(&self, found @ [device, number]: [u64; 2]) -> [u64; 2] {
        [self.shown_device(device), self.numbers.get(&found).copied().unwrap_or(number)]
    }

    pub fn of_thread(&self, thread: Pid) -> CpuTimes {
        self.threads.get(&thread).copied().unwrap_or_default()
    }

    pub fn of_process(&self, process: Pid) -> EarlierTimes {
        self.processes.get(&process).copied().unwrap_or_default()
    }

    /// The pid may have been that of a rebuilt thread.
    pub fn note_birth(&mut self, pid: Pid) {
        self.threads.remove(&pid);
        self.processes.remove(&pid);
    }

    /// Credits the parent, and returns it. Linux does so only when that has waited for the child, as nearly every parent does.
    pub fn note_exit(&mut self, process: Pid) -> Option<Pid> {
        let EarlierTimes { own, children, heir } = self.processes.get_mut(&process)?;
        let (times, heir) = (*own + *children, heir.take()?);
        let parent = self.processes.get_mut(&heir)?;
        parent.children = parent.children + times;
        Some(heir)
    }

    /// For a call that has succeeded, in the thread `tid` of the process `pid`.
    #[expect(non_upper_case_globals)]
    pub fn correction(
        &self,
        memory: &ThreadMemory,
        [pid, tid]: [Pid; 2],
        exit: &Registers,
    ) -> Option<Correction> {
        let ([a, b, c, d, e, _], earlier) = (arguments(exit), self.of_process(pid));
        let device_at = |address| {
            let found = memory.read_words(address).ok()?;
            Some((address, Some(self.shown_identity(found)).filter(|&shown| shown != found)?.into()))
        };
        match i64::from(exit.orig_rax as i32) {
            SYS_stat | SYS_lstat | SYS_fstat => device_at(b),
            SYS_newfstatat => device_at(c),
            SYS_statx => {
                const WORDS: usize = (STATX_DEVICE_OFFSET - STATX_NUMBER_OFFSET) as usize / 8 + 1;
                let found @ [number, .., halves] =
                    memory.read_words::<WORDS>(e + STATX_NUMBER_OFFSET).ok()?;
                let [device, number] =
                    self.shown_identity([makedev(halves as u32, (halves >> 32) as u32), number]);
                let mut shown = found;
                (shown[0], shown[WORDS - 1]) =
                    (number, u64::from(major(device)) | u64::from(minor(device)) << 32);
                (shown != found).then(|| (e + STATX_NUMBER_OFFSET, shown.into()))
            }
            SYS_clock_gettime => {
                let [seconds, nanoseconds] = memory.read_words(b).ok()?;
                let sum =
                    sum(seconds, Duration::from_nanos(nanoseconds), self.on_clock(a as i32, pid, tid)?)?;
                Some((b, vec![sum.as_secs(), sum.subsec_nanos().into()]))
            }
            SYS_times => {
                let times =
                    [earlier.own.user, earlier.own.system, earlier.children.user, earlier.children.system];
                let ticks = memory.read_words::<4>(a).ok()?.into_iter().zip(times);
                Some((
                    a,
                    ticks.map(|(new, old)| new.wrapping_add(old.div_duration_f64(TICK) as u64)).collect(),
                ))
            }
            SYS_getrusage => match a as i32 {
                RUSAGE_SELF => add_to_usage(memory, b, earlier.own),
                RUSAGE_CHILDREN => add_to_usage(memory, b, earlier.children),
                _ => add_to_usage(memory, b, self.of_thread(tid)),
            },
            number @ (SYS_wait4 | SYS_waitid) => {
                let child = self.processes.get(&waited_for(memory, exit, exit.rax as i64)?)?;
                add_to_usage(memory, if number == SYS_wait4 { d } else { e }, child.own + child.children)
            }
            _ => None,
        }
    }

    /// What a CPU clock had counted before the rebuild.
    pub fn on_clock(&self, clock: i32, pid: Pid, tid: Pid) -> Option<Duration> {
        let named = |own| Some(!(clock >> 3)).filter(|&other| other != 0).unwrap_or(own);
        let times = match clock {
            CLOCK_PROCESS_CPUTIME_ID => return Some(self.of_process(pid).own.total()),
            CLOCK_THREAD_CPUTIME_ID => return Some(self.of_thread(tid).total()),
            0.. => return None,
            _ if clock & CLOCK_OF_THREAD != 0 => self.of_thread(named(tid)),
            _ => self.of_process(named(pid)).own,
        };
        Some(if clock & 3 == CLOCK_OF_USER_TIME { times.user } else { times.total() })
    }
}

/// The CPU time that this kernel has counted.
pub fn time_on_this_node(process: Tracee) -> io::Result<Duration> {
    Ok(nix::time::clock_getcpuclockid(nix::unistd::Pid::from_raw(process.0))?.now()?.into())
}

fn add_to_usage(memory: &ThreadMemory, address: u64, earlier: CpuTimes) -> Option<Correction> {
    let mut words @ [a, b, c, d, ..] = memory.read_words::<18>(Some(address).filter(|&it| it != 0)?).ok()?;
    let (user, system) =
        (sum(a, Duration::from_micros(b), earlier.user)?, sum(c, Duration::from_micros(d), earlier.system)?);
    words[..4]
        .copy_from_slice([user, system].map(|it| [it.as_secs(), it.subsec_micros().into()]).as_flattened());
    words[8..].iter_mut().zip(earlier.counts).for_each(|(count, before)| *count = count.wrapping_add(before));
    Some((address, words.into()))
}

/// The first two come from the program's memory, where another thread may have changed them.
fn sum(seconds: u64, fraction: Duration, earlier: Duration) -> Option<Duration> {
    Duration::from_secs(seconds).checked_add(fraction)?.checked_add(earlier)
}
