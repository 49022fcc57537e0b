//! Carries out one fill: loads its pages, and installs them or stages them as a huge page.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::MutexGuard;

use super::claim::Fill;
use super::finish::conclude;
use super::landing::land;
use super::load::{Loaded, load};
use super::staging::{Parked, Slot};
use super::{Filler, install};
use crate::process::Process;
use crate::state::{JobState, Waiter};
use crate::table::Page;

enum Delivery {
    Staged(Slot),
    Installed { missing: Vec<Page> },
}

impl Filler<'_> {
    /// There is no `waiter` for a prefetch.
    pub(super) fn fill(&mut self, process: &Arc<Process>, mut fill: Fill, waiter: Option<Waiter>) {
        let (job, began) = (self.job, Instant::now());
        let mut buffer = fill.buffer.take();
        let into = buffer.as_deref_mut().unwrap_or(&mut self.small);
        let (fetched, delivery) = match load(job, self.reader, std::slice::from_ref(&fill), into) {
            Ok(loaded) => (loaded.fetched, deliver(process, &fill, loaded, waiter.as_ref())),
            Err(reason) => {
                job.kill(reason);
                (0, Delivery::Installed { missing: fill.pages.clone() })
            }
        };

        let mut state = job.lock_urgently();
        fill.loan.take().into_iter().for_each(|loan| loan.end(job, &mut state));
        state.statistics.record_fetch(fetched, waiter.as_ref().map(|waiter| waiter.thread), began.elapsed());
        if buffer.is_some() {
            let now = state.ledger.now;
            state.fill_buffers.take_back(buffer, now);
        }
        match delivery {
            Delivery::Staged(slot) => {
                let parked = Parked { operation: fill.operation, slot, since: state.ledger.now };
                self.park_or_land(state, process, parked, waiter);
            }
            Delivery::Installed { missing } => {
                let staging = &mut state.space(process.id).0.staging;
                fill.slot.into_iter().for_each(|slot| staging.give_back(slot, false));
                if missing.len() < fill.pages.len() {
                    self.served = Some((process.clone(), fill.operation.pages.clone()));
                }
                conclude(job, state, process, &fill.operation, &fill.pages, &missing, waiter);
            }
        }
    }

    fn park_or_land(
        &mut self,
        mut state: MutexGuard<JobState>,
        process: &Arc<Process>,
        parked: Parked,
        waiter: Option<Waiter>,
    ) {
        let (space, pages) = (state.space(process.id).0, &parked.operation.pages);
        let is_awaited = waiter.is_some() || space.waiting.iter().any(|waiter| pages.contains(&waiter.page));
        if !is_awaited && space.takes_background_work() && !space.is_changing(pages) {
            space.staging.parked.push(parked);
            self.job.progress.notify_all();
            return self.job.settle(state);
        }
        self.land(state, process, parked, waiter);
    }

    pub(super) fn land(
        &mut self,
        state: MutexGuard<JobState>,
        process: &Arc<Process>,
        parked: Parked,
        waiter: Option<Waiter>,
    ) {
        self.job.settle(state);
        self.served = Some((process.clone(), parked.operation.pages.clone()));
        land(self.job, process, parked, waiter);
    }
}

fn deliver(process: &Process, fill: &Fill, loaded: Loaded, waiter: Option<&Waiter>) -> Delivery {
    if !loaded.past_end.is_empty() {
        let awaited = waiter.map(|waiter| waiter.page);
        return Delivery::Installed {
            missing: install::install_within_file(process, &fill.pages, loaded, awaited),
        };
    }
    let contents = (!fill.is_blank()).then_some(loaded.contents);
    match fill.slot.filter(|slot| slot.fill(process.inside().expect("it has slots"), contents)) {
        Some(slot) => Delivery::Staged(slot),
        None => Delivery::Installed { missing: install::install(process, &fill.pages, loaded.contents) },
    }
}
