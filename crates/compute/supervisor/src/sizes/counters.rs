//! Lets the faults, CPU times and start times in a resumed job's `/proc/PID/stat` go on from its checkpoint.
//!
//! Java and psutil take a process whose start time has changed for another one, and will no longer signal it.

use std::collections::HashMap;
use std::io;

use sk_manifest::{COUNTED_FIELDS, Counters, CpuTimes};
use sk_sys::ptrace::Tracee;

use crate::procfs::{self, Fields};

const TICKS_A_SECOND: u64 = 100;

/// Holds what is to be added to the kernel's figures. The sums wrap.
#[derive(Default)]
pub struct CounterOffsets {
    rebuilt: HashMap<Tracee, Counters>,
    /// For all other tasks. The kernel gives us their start times by our clock, and not by the job's.
    others: Counters,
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

    /// `times` are its own and its children's. Whole ticks alone would lose a part of one at each move.
    pub fn carry_over(
        &mut self,
        process: Tracee,
        mut saved: Counters,
        times: [CpuTimes; 2],
    ) -> io::Result<()> {
        let [_, _, _, _, ticks @ .., _] = &mut saved;
        for (ticks, time) in ticks.iter_mut().zip(times.iter().flat_map(|it| [it.user, it.system])) {
            *ticks = (*ticks).max(time.as_millis() as u64 / (1000 / TICKS_A_SECOND));
        }
        let ([.., start], [.., new_start]) = (&mut saved, of_kernel(process)?);
        *start = start.wrapping_sub(new_start);
        self.rebuilt.insert(process, saved);
        Ok(())
    }

    pub fn forget(&mut self, task: Tracee) {
        self.rebuilt.remove(&task);
    }

    /// With no process, it is for the file of a single thread.
    pub fn of(&self, process: Option<Tracee>) -> Counters {
        *process.and_then(|process| self.rebuilt.get(&process)).unwrap_or(&self.others)
    }

    pub fn shown(&self, process: Tracee) -> io::Result<Counters> {
        let (found, offsets) = (of_kernel(process)?, self.of(Some(process)));
        Ok(std::array::from_fn(|place| found[place].wrapping_add(offsets[place])))
    }
}

fn of_kernel(process: Tracee) -> io::Result<Counters> {
    procfs::stat(process.0).map(|fields| COUNTED_FIELDS.map(|number| fields[number]))
}
