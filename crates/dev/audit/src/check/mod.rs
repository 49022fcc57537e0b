//! Holds a record against the promises. It knows nothing of how the rack works.

mod copies;
mod coverage;
mod deaths;
mod files;
mod memory;
mod progress;
mod queue;
mod resumes;
mod sickness;
mod summary;
#[cfg(test)]
mod tests;
mod timeline;

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Result, ensure};

pub use self::progress::HANG_SECONDS;
pub use self::sickness::OUTAGE_SECONDS;
pub use self::timeline::NEWS_SECONDS;
use self::timeline::Timeline;
use crate::record::{Record, Time};

/// Of each promise, so that a flood of late answers cannot hide a wrong one.
const VIOLATIONS_SHOWN: usize = 15;
/// A request that waits for a lasting fault to end is still caught.
const SLACK_ON_A_BUSY_HOST_SECONDS: f64 = 5.0;

#[derive(clap::Args)]
pub struct Options {
    // Gains an audit that can share its machine; how many false alarms that saves was not measured. Off because it
    // hides late answers. Turn it on only beside other work, as the short audits do. See journal/auditing.md.
    /// Allow five seconds more for stalls, elections and news in `status`. A death must still be reported in five
    #[arg(long)]
    busy_host: bool,
}

/// As they are named in `docs/internals/checking-promises.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Promise {
    LatestStore,
    SyncedData,
    OnlyItsJobsDie,
    FiveSeconds,
    Reclaimed,
    ClearError,
    RunsOnce,
    ThreeSeconds,
    OneSickMachine,
    NoHang,
    WholeAgain,
    TrueStatus,
    OthersKeptOut,
    OneHistory,
    KeptCheckpoint,
    /// The audit's own.
    SomethingChecked,
}

#[derive(Debug)]
pub struct Violation {
    promise: Promise,
    at: Time,
    evidence: String,
}

#[derive(Default)]
pub struct Findings(Vec<Violation>);

impl Findings {
    fn add(&mut self, promise: Promise, at: Time, evidence: String) {
        self.0.push(Violation { promise, at, evidence });
    }
}

pub fn run(folders: &[PathBuf], options: &Options) -> Result<()> {
    let records = folders.iter().map(|folder| Record::read(folder)).collect::<Result<Vec<_>>>()?;
    // How often each promise was broken, and how it was first.
    let mut broken = BTreeMap::<Promise, (usize, String)>::new();
    for (record, folder) in records.iter().zip(folders) {
        let mut found = Findings(violations(record, options.busy_host));
        coverage::check(record, &mut found);
        let timeline = Timeline::of(record);
        for Violation { promise, at, evidence } in &found.0 {
            let (count, _) = broken.entry(*promise).or_insert_with(|| {
                let status = record.samples.iter().rfind(|sample| sample.began <= *at);
                let status = status.map(|sample| (sample.fully_replicated, &sample.absent, &sample.problems));
                let status = format!("{status:?}");
                (0, format!("{}: {evidence:.450}\n  status then: {status:.300}", timeline.describe(*at)))
            });
            *count += 1;
            if *count > VIOLATIONS_SHOWN {
                continue;
            }
            println!(
                "VIOLATION of {promise:?} in {} at {at:.3}, {}: {evidence}",
                folder.display(),
                timeline.describe(*at)
            );
        }
    }
    summary::print(&records);
    let lines =
        broken.iter().map(|(promise, (count, first))| format!("\n{promise:?} ({count}), first {first}"));
    ensure!(broken.is_empty(), "promises were broken:{}", lines.collect::<String>());
    println!("no violations");
    Ok(())
}

fn violations(record: &Record, is_busy_host: bool) -> Vec<Violation> {
    let (timeline, mut found) = (Timeline::of(record), Findings::default());
    memory::check(&record.memory, &mut found);
    files::check(record, &mut found);
    deaths::check(record, &timeline, &mut found);
    queue::check(record, &timeline, &mut found);
    resumes::check(record, &timeline, &mut found);
    let slack = if is_busy_host { SLACK_ON_A_BUSY_HOST_SECONDS } else { 0.0 };
    progress::check(record, &timeline, slack, &mut found);
    sickness::check(record, &timeline, slack, &mut found);
    copies::check(record, slack, &mut found);
    for visit in record.visits.iter().filter(|visit| !visit.breaches.is_empty()) {
        found.add(Promise::OthersKeptOut, visit.began, format!("the second user could {:?}", visit.breaches));
    }
    found.0.sort_by(|one, other| one.at.total_cmp(&other.at));
    found.0
}
