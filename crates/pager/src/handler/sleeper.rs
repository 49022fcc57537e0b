//! Handlers that sleep until a fault comes. They call in the pollers, and watch over them.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_memory_client::Urgency;

use super::{Inbox, Mail, process_of, serve};
use crate::fill::Filler;
use crate::job::Job;

/// Polling starts when this many faults come with no gap as long as [`QUIET`].
const BUSY_FAULTS: u32 = 16;
const QUIET: Duration = Duration::from_millis(2);
/// How often the pollers are checked, and so the longest that a preempted one holds up a fault.
const WATCH_INTERVAL: Duration = Duration::from_millis(1);
/// Polling ends after this many checks with no fault.
const QUIET_CHECKS: u32 = 8;
/// After finding the CPUs too busy to poll on, we stay with sleepers for longer each time that it happens soon.
const SHORTEST_PAUSE: Duration = Duration::from_millis(4);
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

/// Holding this is what makes a sleeper the watcher. The others wait for it, out of the pollers' way.
struct Pace {
    recent_faults: u32,
    last_fault: Instant,
    crowded_until: Instant,
    pause: Duration,
}

pub fn start(job: &Arc<Job>, inbox: &Arc<Inbox>) -> io::Result<()> {
    let now = Instant::now();
    let pace = Arc::new(Mutex::new(Pace {
        recent_faults: 0,
        last_fault: now,
        crowded_until: now,
        pause: SHORTEST_PAUSE,
    }));
    for _ in 0..job.cpu_count.max(2) {
        let (inbox, pace) = (inbox.clone(), pace.clone());
        job.spawn("faults", move |job| {
            job.node.with_reader(Urgency::Demand, |reader| {
                run(&job, &inbox, &pace, &mut Filler::new(&job, reader))
            });
        })?;
    }
    Ok(())
}

fn run(job: &Arc<Job>, inbox: &Arc<Inbox>, pace: &Mutex<Pace>, filler: &mut Filler) {
    loop {
        let mail = inbox.check(true);
        let came = Instant::now();
        match mail {
            Some(Mail::Stop) => return,
            Some(Mail::From(id))
                if process_of(job, id).is_some_and(|process| serve(job, &process, filler, |_| false)) =>
            {
                filler.wake_served()
            }
            _ if inbox.pollers.are_on() => {}
            _ => continue,
        }
        let mut pace = pace.lock();
        let now = Instant::now();
        pace.recent_faults = if came - pace.last_fault < QUIET { pace.recent_faults + 1 } else { 0 };
        pace.last_fault = now;
        if pace.recent_faults >= BUSY_FAULTS && now >= pace.crowded_until {
            pace.recent_faults = 0;
            if inbox.pollers.turn_on(job, inbox).is_err() || !watch(job, inbox) {
                let lasted = now.elapsed() > 10 * SHORTEST_PAUSE;
                pace.pause = if lasted { SHORTEST_PAUSE } else { LONGEST_PAUSE.min(2 * pace.pause) };
                pace.crowded_until = Instant::now() + pace.pause;
            }
            inbox.pollers.turn_off();
            job.chores.set_taken(false);
            job.chores.set_quiet_cpus(Vec::new());
            job.settle(job.lock_urgently());
        }
    }
}

/// Returns when the faults have died down (true), or when the pollers cannot get the CPU time (false).
fn watch(job: &Job, inbox: &Inbox) -> bool {
    let (mut quiet_checks, mut trouble, mut owes_a_worker) = (0, 0u32, false);
    while quiet_checks < QUIET_CHECKS {
        std::thread::sleep(WATCH_INTERVAL);
        let round = inbox.pollers.inspect();
        owes_a_worker |= job.chores.set_taken(round.resting.is_empty()) && !round.resting.is_empty();
        // The lock's holder may be a poller that only we can rescue, so we must not wait for it.
        if let Some(state) = owes_a_worker.then(|| job.state.try_lock()).flatten() {
            job.settle(state);
            owes_a_worker = false;
        }
        let are_most = 2 * round.resting.len() >= job.cpu_count as usize;
        job.chores.set_quiet_cpus(if are_most { round.resting } else { Vec::new() });
        let is_neglected = round.served == 0 && inbox.check(false).is_some();
        quiet_checks = if round.served == 0 && !round.busy { quiet_checks + 1 } else { 0 };
        // Many faults served make up for one that was held up.
        trouble += 8 * u32::from(is_neglected) + 2 * round.rescued;
        trouble = trouble.saturating_sub(round.served.div_ceil(4));
        if trouble >= 24 {
            return false;
        }
    }
    true
}
