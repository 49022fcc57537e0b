//! Lets the counts, CPU times and start times in a resumed job's `/proc` go on from its checkpoint.
//!
//! Java and psutil take a process whose start time has changed for another one, and will no longer signal it.

use std::collections::HashMap;
use std::io;

use sk_manifest::{COUNTED_FIELDS, Counters, CpuTimes};
use sk_sys::ptrace::Tracee;

use super::texts::{self, Kind};
use crate::procfs::{self, Fields};

const TICKS_A_SECOND: u64 = 100;

/// Whom a file in `/proc` describes: a whole process, or one of its threads.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subject {
    pub process: Tracee,
    pub thread: Option<Tracee>,
}

impl Subject {
    pub fn whole(process: Tracee) -> Self {
        Self { process, thread: None }
    }
}

/// Holds what is to be added to the kernel's figures. The sums wrap.
#[derive(Default)]
pub struct CounterOffsets {
    rebuilt: HashMap<Subject, Counters>,
    /// For all other tasks. The kernel gives us their start times by our clock, and not by the job's.
    others: Counters,
    /// For files other than `stat`, by the task that they describe.
    by_file: HashMap<(Tracee, Kind), Counters>,
}

impl CounterOffsets {
    pub fn note_clock_of(&mut self, process: Tracee) -> io::Result<()> {
        let [seconds, nanoseconds] = Fields::of(process.0, "timens_offsets")?.numbers("boottime", 10)?[..]
        else {
            return Err(io::ErrorKind::InvalidData.into());
        };
        let [.., start] = &mut self.others;
        *start =
            seconds.wrapping_mul(TICKS_A_SECOND).wrapping_add(nanoseconds * TICKS_A_SECOND / 1_000_000_000);
        Ok(())
    }

    /// `own` are its exact times. Whole ticks alone would lose a part of one at each move.
    pub fn carry_over(&mut self, subject: Subject, mut saved: Counters, own: CpuTimes) -> io::Result<()> {
        let ([_, _, _, _, user, system, .., start], [.., new_start]) = (&mut saved, of_kernel(subject)?);
        raise([user, system], own);
        *start = start.wrapping_sub(new_start);
        self.rebuilt.insert(subject, saved);
        Ok(())
    }

    pub fn carry_over_switches(
        &mut self,
        thread: Tracee,
        CpuTimes { counts: [.., voluntary, forced], .. }: CpuTimes,
    ) {
        self.set_for_file(thread, Kind::Status, [voluntary, forced, 0, 0, 0, 0, 0, 0, 0]);
    }

    pub(super) fn set_for_file(&mut self, task: Tracee, kind: Kind, offsets: Counters) {
        self.by_file.insert((task, kind), offsets);
    }

    pub(super) fn for_file(&self, subject: Subject, kind: Kind) -> Counters {
        match kind {
            Kind::Stat => self.of(subject),
            _ => self
                .by_file
                .get(&(subject.thread.unwrap_or(subject.process), kind))
                .copied()
                .unwrap_or_default(),
        }
    }

    /// Gives zeros for a file that this kernel lacks.
    pub fn shown_tallies(&self, process: Tracee) -> [Counters; 2] {
        Kind::TALLIES.map(|kind| {
            let text = sk_sys::procfs::read(process.0 as u32, kind.name()).unwrap_or_default();
            let mut found = texts::numbers(text.as_bytes());
            self.for_file(Subject::whole(process), kind)
                .map(|offset| offset.wrapping_add(found.next().unwrap_or(0)))
        })
    }

    /// `times` are those of the subject's children that this node's kernel has not counted.
    pub(super) fn credit(&mut self, subject: Subject, times: CpuTimes) {
        if let Some([.., user, system, _]) = self.rebuilt.get_mut(&subject) {
            raise([user, system], times);
        }
    }

    /// Its id may have been a rebuilt task's.
    pub fn note_birth(&mut self, process: Tracee, task: Tracee) {
        self.rebuilt.remove(&Subject::whole(task));
        Kind::TALLIES.iter().chain(&[Kind::Status]).for_each(|&kind| _ = self.by_file.remove(&(task, kind)));
        self.rebuilt.remove(&Subject { process, thread: Some(task) });
    }

    pub(super) fn was_rebuilt(&self, subject: Subject) -> bool {
        self.rebuilt.contains_key(&subject)
    }

    pub(super) fn of(&self, subject: Subject) -> Counters {
        *self.rebuilt.get(&subject).unwrap_or(&self.others)
    }

    pub fn shown(&self, subject: Subject) -> io::Result<Counters> {
        let (found, offsets) = (of_kernel(subject)?, self.of(subject));
        Ok(std::array::from_fn(|place| found[place].wrapping_add(offsets[place])))
    }
}

fn raise(ticks: [&mut u64; 2], CpuTimes { user, system, .. }: CpuTimes) {
    for (ticks, time) in ticks.into_iter().zip([user, system]) {
        *ticks = (*ticks).max(time.as_millis() as u64 / (1000 / TICKS_A_SECOND));
    }
}

fn of_kernel(Subject { process, thread }: Subject) -> io::Result<Counters> {
    let fields = thread.map_or_else(|| procfs::stat(process.0), |thread| procfs::stat_of_thread(thread.0))?;
    Ok(COUNTED_FIELDS.map(|number| fields[number]))
}
