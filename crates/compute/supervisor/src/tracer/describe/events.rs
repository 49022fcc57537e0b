//! Open files that have no inode of their own: eventfd, timerfd, signalfd and epoll.

use std::io;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime, timerfd_gettime};
use sk_manifest::{FileIndex, FileKind, Manifest};
use sk_sys::ptrace::Tracee;

use super::{Result, lasting, not_now};
use crate::procfs::Fields;

/// A timer shows no time left a moment before it shows its tick.
const TICK_DELAY: Duration = Duration::from_millis(1);

/// `kind` is what its link in `/proc` says.
pub fn describe(process: Tracee, number: i32, kind: &str, details: &Fields) -> Result<FileKind> {
    Ok(match kind.trim_matches(['[', ']']) {
        "eventfd" => FileKind::Event {
            count: details.number("eventfd-count:", 16)?,
            is_semaphore: details.number("eventfd-semaphore:", 10)? != 0,
        },
        "timerfd" => timer(process, number)?,
        "signalfd" => FileKind::Signals { mask: details.number("sigmask:", 16)? },
        "eventpoll" => FileKind::Epoll { watches: Vec::new() },
        other => return lasting(format!("has a descriptor of the kind {other}")),
    })
}

/// An epoll entry for a signalfd hears only of the signals of the process that has added it, and nothing shows which that was.
pub fn refuse_shared_signal_watches(manifest: &Manifest) -> Result<()> {
    for (index, file) in manifest.files.iter().enumerate() {
        if let FileKind::Epoll { watches } = &file.kind
            && watches.iter().any(|watch| manifest.signal_listeners(FileIndex(index), watch).count() > 1)
        {
            return not_now("several of its processes share a signalfd and an epoll set that watches it");
        }
    }
    Ok(())
}

fn timer(process: Tracee, number: i32) -> io::Result<FileKind> {
    // This call also brings a periodic timer's count of ticks up to date.
    let setting = timerfd_gettime(process.descriptor(number)?)?;
    let (interval, mut value, never) = (setting.it_interval, setting.it_value, Default::default());
    if value == never {
        std::thread::sleep(TICK_DELAY);
    }
    let details = Fields::of(process.0, &format!("fdinfo/{number}"))?;
    let (clock, ticks) = (details.number("clockid:", 10)? as i32, details.number("ticks:", 10)?);
    if ticks > 0 && (value == never || interval == never) {
        value = interval;
    }
    // Only the wall clock goes on while the job is saved, so only there does an absolute time differ from a relative one.
    let is_dated = clock == libc::CLOCK_REALTIME && value != never;
    let flags = if is_dated { details.number("settime flags:", 8)? as i32 } else { 0 };
    if flags & libc::TFD_TIMER_ABSTIME != 0 {
        value = value.checked_add(clock_gettime(ClockId::Realtime)).unwrap_or(value);
    }
    let setting = [interval.tv_sec, interval.tv_nsec, value.tv_sec, value.tv_nsec].map(|part| part as u64);
    Ok(FileKind::Timer { clock, flags, setting, ticks })
}
