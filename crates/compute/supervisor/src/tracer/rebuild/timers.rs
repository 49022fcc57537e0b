//! Makes a process's POSIX timers again. One whose signal was pending queues that itself, so that it can also withdraw it.

use std::time::Duration;

use libc::*;
use sk_manifest::{Clocks, Live, Timer, timer_of};

use crate::batch::Batch;

const PR_TIMER_CREATE_RESTORE_IDS: i32 = 77;
/// A time of zero would stop the timer.
const AT_ONCE: Duration = Duration::from_nanos(1);

pub fn create_all(batch: &mut Batch, live: &Live, clocks: Clocks) {
    // The kernel numbers later timers on from the last of these.
    let mut timers = Vec::from_iter(&live.timers);
    timers.sort_by_key(|timer| timer.id);
    let deleted =
        live.noted.last_timer.filter(|&last| timers.iter().all(|timer| timer.id < last)).map(|id| Timer {
            id,
            clock: CLOCK_MONOTONIC,
            signal: 0,
            value: 0,
            notify: SIGEV_NONE,
            thread: 0,
            setting: [0; 4],
        });
    timers.extend(&deleted);
    for timer @ &Timer { id, clock, signal, value, notify, thread, setting } in timers {
        let mut pending = live.threads.iter().flat_map(|thread| &thread.pending).chain(&live.pending);
        let (flags, expiry) = first_expiry(timer, pending.any(|it| timer_of(it) == Some(id)), clocks);
        let event = batch.put_words(&[
            value,
            signal as u32 as u64 | (notify as u64) << 32,
            thread as u64,
            0,
            0,
            0,
            0,
            0,
        ]);
        let wanted = batch.put_words(&[id as u64]);
        let setting =
            batch.put_words(&[setting[0], setting[1], expiry.as_secs(), expiry.subsec_nanos().into()]);
        batch.prctl(PR_TIMER_CREATE_RESTORE_IDS, &[1]);
        batch.call(SYS_timer_create, &[clock as u64, event, wanted]);
        batch.prctl(PR_TIMER_CREATE_RESTORE_IDS, &[0]);
        batch.call(SYS_timer_settime, &[id as u64, flags as u64, setting]);
    }
    if let Some(Timer { id, .. }) = deleted {
        batch.call(SYS_timer_delete, &[id as u64]);
    }
}

/// With the flags for `timer_settime`.
fn first_expiry(timer: &Timer, is_pending: bool, clocks: Clocks) -> (i32, Duration) {
    let [interval, left] = [0, 2].map(|at| {
        Duration::from_secs(timer.setting[at]).saturating_add(Duration::from_nanos(timer.setting[at + 1]))
    });
    // A one-shot timer that runs has been set again, and that has withdrawn its signal.
    let is_due = is_pending && (left.is_zero() || !interval.is_zero());
    // These clocks have been running since the rebuild began.
    let saved_at = match timer.clock {
        _ if left.is_zero() && !is_due => None,
        CLOCK_MONOTONIC => Some(clocks.monotonic),
        CLOCK_BOOTTIME => Some(clocks.boot),
        _ => None,
    };
    match saved_at.map(|then| then.saturating_add(left)) {
        Some(next) if is_due => (TIMER_ABSTIME, next.saturating_sub(interval).max(AT_ONCE)),
        Some(next) => (TIMER_ABSTIME, next),
        None => (0, if is_due { AT_ONCE } else { left }),
    }
}
