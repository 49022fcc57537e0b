//! Lets forked processes copy on write at the kernel's speed, by counting their faults in place of hearing of each.
//!
//! A fault copies at most one page. Each of the job's CPUs has a real-time thread that the kernel wakes after every so
//! many faults there, and that charges them. When the cache is full these threads take a census, which write-protects
//! what is still shared. The job cannot run meanwhile, since they have its CPUs.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use sk_cache::policy::Heuristic;
use sk_sys::fault_counter::FaultCounter;

use crate::job::Job;

/// Faults that have not been charged yet may take this part of the cache.
const UNCHARGED_PART: u64 = 128;
/// A wake-up costs about as much as four faults, so a cache that allows fewer than the least is not metered.
const PERIODS: std::ops::RangeInclusive<u64> = 64..=1024;
/// Copies that are charged before metering starts stay charged, so it starts unless this many would fit.
const MOST_CHILDREN: i64 = 16;
/// No census is taken of a space that forks, and the fork may need this very CPU.
const LONGEST_STOP: Duration = Duration::from_millis(20);
const REVIEW: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Meter {
    /// Says whether the present threads go on.
    running: Mutex<Option<Arc<AtomicBool>>>,
    is_refused: AtomicBool,
}

impl Meter {
    /// Call it before a fork. Metering starts if the job is large for its cache, but the cache has room to spare.
    pub fn start_if_it_pays(self: &Arc<Self>, job: &Arc<Job>) {
        let (mut running, budget) = (self.running.lock(), job.cache.budget());
        let Some(cpus) = job.cpus.get().filter(|_| job.cache.policies().has(Heuristic::MeteredCopies)) else {
            return;
        };
        let period = (budget.geometry().limit / UNCHARGED_PART / cpus.len() as u64).min(*PERIODS.end());
        let is_tight = MOST_CHILDREN * budget.counts().cached as i64 > budget.spare_room();
        if running.is_some()
            || self.is_refused.load(SeqCst)
            || !PERIODS.contains(&period)
            || !is_tight
            || !budget.is_roomy()
        {
            return;
        }
        let (goes_on, (ready, answers)) = (Arc::new(AtomicBool::new(true)), mpsc::channel());
        for &cpu in cpus {
            let (meter, watched, goes_on, ready) =
                (self.clone(), job.clone(), goes_on.clone(), ready.clone());
            let _ = job.spawn("meter", move || meter.watch(&watched, cpu, period, &goes_on, ready));
        }
        drop(ready);
        if answers.iter().count() == cpus.len() {
            budget.start_metering(period * cpus.len() as u64);
            *running = Some(goes_on);
        } else {
            tracing::debug!("faults cannot be metered here");
            goes_on.store(false, SeqCst);
            self.is_refused.store(true, SeqCst);
        }
    }

    fn watch(&self, job: &Job, cpu: usize, period: u64, goes_on: &AtomicBool, ready: Sender<()>) {
        let prepare = || -> io::Result<FaultCounter> {
            sk_sys::cpus::confine_to([cpu])?;
            sk_sys::scheduling::set_real_time(0, true)?;
            FaultCounter::open(cpu, period)
        };
        let Ok(counter) = prepare() else { return };
        let (budget, mut charged) = (job.cache.budget(), 0);
        let _ = ready.send(());
        drop(ready);
        while goes_on.load(SeqCst) && !job.signals.is_closed() {
            let _ =
                poll(&mut [PollFd::new(&counter, PollFlags::IN)], Timespec::try_from(REVIEW).ok().as_ref());
            let count = counter.count().expect("a software event can be read");
            budget.charge_faults(count - std::mem::replace(&mut charged, count));
            let began = Instant::now();
            while !job.reclaimer.make_room_for_copies(&job.cache) && began.elapsed() < LONGEST_STOP {}
            // Nothing is charged less than in full, and that will not change soon.
            if let Some(mut running) = self.running.try_lock().filter(|_| goes_on.load(SeqCst))
                && (job.space_count() == 1 || !budget.is_roomy())
                && !sk_cache::control::fork::is_any_under_way(&job.cache)
                && budget.try_to_stop_metering()
            {
                running.take().inspect(|goes_on| goes_on.store(false, SeqCst));
            }
        }
    }
}
