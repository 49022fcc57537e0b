//! Lets a resumed job's monotonic clocks go on from its checkpoint, though this machine has been up for another time.

use std::io;
use std::time::Duration;

use nix::sched::CloneFlags;
use nix::time::ClockId;
use sk_manifest::Clocks;

const NANOSECONDS: i128 = 1_000_000_000;
/// The unit of start times in `/proc`. The supervisor can add only whole ones exactly.
const TICK: i128 = NANOSECONDS / 100;

/// It holds for the processes that are forked afterwards. See time_namespaces(7).
pub fn continue_from(Clocks { monotonic, boot }: Clocks) -> io::Result<()> {
    nix::sched::unshare(CloneFlags::from_bits_retain(libc::CLONE_NEWTIME))?;
    let line = |clock: ClockId, then: Duration, unit: i128| {
        let offset = then.as_nanos() as i128 - Duration::from(clock.now()?).as_nanos() as i128;
        let offset = offset + (-offset).rem_euclid(unit);
        io::Result::Ok(format!(
            "{clock} {} {}\n",
            offset.div_euclid(NANOSECONDS),
            offset.rem_euclid(NANOSECONDS)
        ))
    };
    let lines = line(ClockId::CLOCK_MONOTONIC, monotonic, 1)? + &line(ClockId::CLOCK_BOOTTIME, boot, TICK)?;
    std::fs::write("/proc/self/timens_offsets", lines)
}
