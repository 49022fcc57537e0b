//! Tells a job's owner how it went, and what to ask for next time.

use std::fs::File;
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use sk_protocol::compute::LiveJob;
use sk_protocol::ids::Role;
use sk_protocol::job::{
    Exit, JobInfo, JobReport, JobState, LockHolder, OVER_ITS_TIME, Resources, TimeSpent, Timestamp,
};
use sk_protocol::size::{ByteSize, MIB};
use sk_protocol::view::RackView;

use super::syntax::JobName;
use crate::output::harmless;

const SMALLEST_ADVICE_BYTES: u64 = 32 * MIB;
/// A wait deserves advice once it has reached both of these.
const LONG_WAIT_SECONDS: f64 = 1.0;
const LONG_WAIT_PERCENT: f64 = 20.0;

#[derive(Debug, PartialEq, Serialize)]
pub struct Advice {
    pub mem: ByteSize,
    pub cache: ByteSize,
    /// What it should have, if no compute node that it may use has so much.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub needed_cache: Option<ByteSize>,
}

impl Advice {
    pub fn of(job: &JobInfo, rack: &RackView) -> Option<Self> {
        let advice = Self::after(job.state, &job.resources, job.report.as_ref()?);
        Some(match largest_cache_for(&job.resources, rack).filter(|&most| most < advice.cache) {
            Some(cache) => Self { cache, needed_cache: Some(advice.cache), ..advice },
            None => advice,
        })
    }

    fn after(state: JobState, asked: &Resources, report: &JobReport) -> Self {
        // A job that was killed for its size never showed its peak.
        let needed = if state == JobState::OutOfMemory {
            asked.memory.0 * 2
        } else {
            report.peak_memory_bytes * 5 / 4
        };
        let cache = report.needed_cache_bytes().max(SMALLEST_ADVICE_BYTES);
        Self { mem: round_up(needed), cache: ByteSize(cache.next_multiple_of(MIB)), needed_cache: None }
    }
}

/// The largest `--cache` with which such a job would be accepted, in whole megabytes.
fn largest_cache_for(job: &Resources, rack: &RackView) -> Option<ByteSize> {
    let nodes =
        rack.members.iter().filter(|(name, _)| name.role == Role::Compute && job.may_begin_on(**name));
    let caches = nodes.filter(|(_, node)| node.cpus >= job.cpus).map(|(_, node)| node.capacity_bytes);
    caches.max().map(|bytes| ByteSize(bytes / MIB * MIB))
}

/// To a size that prints exactly, and is at most a quarter larger.
fn round_up(bytes: u64) -> ByteSize {
    let bytes = bytes.max(SMALLEST_ADVICE_BYTES);
    let step = bytes.next_power_of_two() / 8;
    ByteSize(bytes.next_multiple_of(if bytes > 1024 * MIB { step.max(512 * MIB) } else { step }))
}

/// The state, and after it the reason or how the program ended.
pub fn verdict(job: &JobInfo) -> String {
    match remark(job) {
        Some(explanation) => format!("{}: {explanation}", job.state),
        None => job.state.to_string(),
    }
}

/// The explanation, or else how the job stands with its checkpoints.
pub fn remark(job: &JobInfo) -> Option<String> {
    let protection = lack_of_checkpoint(job).or_else(|| {
        let taken = job.protection.clone()?.ok()?;
        Some(format!("its checkpoint is {} s old", Timestamp::now().0.saturating_sub(taken.0) / 1000))
    });
    let restart = job.why_begun_again.as_deref().map(|why| format!("it began again: {}", harmless(why)));
    explanation(job)
        .or_else(|| protection.into_iter().chain(restart).reduce(|now, then| format!("{now}; {then}")))
}

pub fn lack_of_checkpoint(job: &JobInfo) -> Option<String> {
    Some(format!("it has no fresh checkpoint: {}", harmless(job.protection.as_ref()?.as_ref().err()?)))
}

pub fn explanation(job: &JobInfo) -> Option<String> {
    // The managers word a time limit's reason before they have the job's figures.
    let overdue = job.report.as_ref().filter(|_| job.reason.as_deref() == Some(OVER_ITS_TIME));
    overdue.map(JobReport::why_overdue).or(job.reason.as_deref().map(harmless)).or(match job.exit {
        None | Some(Exit::Code(0)) => None,
        Some(Exit::Code(code)) => Some(format!("it exited with code {code}")),
        Some(Exit::Signal(signal)) => Some(format!("it died of signal {signal}")),
    })
}

pub fn describe(job: &JobInfo, rack: &RackView) -> String {
    let headline = format!("job {} ({}) {}", JobName::of(job), harmless(&job.name), verdict(job));
    let Some((report, advice)) = job.report.as_ref().zip(Advice::of(job, rack)) else { return headline };
    let why = match (advice.needed_cache, report.had_enough_cache()) {
        (Some(needed), false) => {
            let at_most = report.miss_curve.iter().rfind(|point| point.cache_bytes <= advice.cache.0);
            &format!(
                "the most that a compute node has; paging would delay it by about {:.1} s, and cost under 20% only with {}M",
                at_most.map_or(report.delay_seconds, |point| point.delay_seconds),
                needed.0 / MIB
            )
        }
        (Some(_), true) => "the most that a compute node has",
        (None, true) => {
            "with which it waited little for pages; a run with less would show whether less is enough"
        }
        (None, false) => "the least with which paging should cost it under 20%",
    };
    format!(
        "{headline}\n  ran for {:.1} s, and its threads together stalled on faults for {:.1} s{}\n  peak memory {}, peak cache {}{}\n  \
         next time ask for --mem {} --cache {}M, {why}",
        report.wall_seconds,
        report.stall_seconds,
        time_lines(job, report),
        ByteSize(report.peak_memory_bytes),
        ByteSize(report.peak_cache_bytes),
        usage_line(report),
        advice.mem,
        advice.cache.0 / MIB
    )
}

/// For a job that runs, with what its node has just told.
pub fn describe_live(
    job: &JobInfo,
    rack: &RackView,
    LiveJob { used_bytes, cached_bytes, report, .. }: &LiveJob,
) -> String {
    format!(
        "{}\n  has run for {:.1} s, and its threads together have stalled on faults for {:.1} s{}\n  \
         memory {} of {} (peak {}), cache {}{}",
        describe(job, rack),
        report.wall_seconds,
        report.stall_seconds,
        time_lines(job, report),
        ByteSize(*used_bytes),
        job.resources.memory,
        ByteSize(report.peak_memory_bytes),
        ByteSize(*cached_bytes),
        usage_line(report),
    )
}

/// Where the job's time has gone, and if it has mostly waited for something other than pages, what to do.
fn time_lines(job: &JobInfo, report: &JobReport) -> String {
    let TimeSpent { running, paging, files, locks, awaiting_cpu } = report.time_spent();
    let parts = [
        ("running", running),
        ("paging", paging),
        ("files", files),
        ("locks", locks),
        ("waiting for a CPU", awaiting_cpu),
    ];
    let share = |seconds: f64| 100.0 * seconds / report.wall_seconds.max(f64::MIN_POSITIVE);
    let parts = parts.map(|(name, seconds)| format!("{name} {seconds:.1} s ({:.0}%)", share(seconds)));
    let mut lines = format!("\n  its time: {}", parts.join(", "));
    if let Some(&LockHolder { inode, node, job: holder }) = report.lock_holder.as_deref() {
        let holder = match (holder, node) {
            (Some((id, _)), _) if id == job.attempt.job => "another of its own processes".into(),
            (Some((id, uid)), _) => format!("job {id} of user {}", harmless(&crate::users::name_of(uid))),
            (None, Some(node)) => format!("a job on {node}"),
            (None, None) => "a program on a login machine".into(),
        };
        lines += &format!(
            "\n  its last long wait for a lock was for {holder}; `find /rack -inum {inode}` names the file"
        );
    }
    if lacks_cpus(report.time_spent(), report.wall_seconds) {
        lines += "\n  it had more busy threads than CPUs, or other work took those; raise -c, or start fewer threads";
    }
    lines
}

/// The pager works on the job's CPUs, so a job that mostly pages also waits for those, however few threads it has.
fn lacks_cpus(TimeSpent { paging, awaiting_cpu, .. }: TimeSpent, wall_seconds: f64) -> bool {
    awaiting_cpu >= LONG_WAIT_SECONDS.max(paging).max(wall_seconds * LONG_WAIT_PERCENT / 100.0)
}

fn usage_line(report: &JobReport) -> String {
    let Some(usage) = report.usage else { return String::new() };
    format!(
        "\n  CPU time {:.1} s user and {:.1} s system; files {} read and {} written",
        usage.user_cpu_seconds,
        usage.system_cpu_seconds,
        ByteSize(usage.file_read_bytes),
        ByteSize(usage.file_written_bytes),
    )
}

/// The `--report` file. It is made before the job runs, so that a bad path costs no hours of work.
pub struct ReportFile(File);

impl ReportFile {
    pub fn create(path: &Path) -> Result<Self> {
        File::create(path).map(Self).with_context(|| format!("cannot create the report {}", path.display()))
    }

    /// Writes zeros if the job's node took the figures with it.
    pub fn write(mut self, report: Option<&JobReport>) -> Result<()> {
        let json = serde_json::to_string_pretty(report.unwrap_or(&JobReport::default()))? + "\n";
        self.0
            .write_all(json.as_bytes())
            .and_then(|()| crate::output::flush(&self.0))
            .context("cannot write the report")
    }
}

#[cfg(test)]
mod tests {
    use sk_protocol::miss_curve::MissPoint;

    use super::*;

    /// After a run with 256M, whose delay would have fallen evenly to nothing at 1G.
    fn advice(state: JobState, delay_seconds: f64) -> String {
        let asked = Resources { cpus: 1, memory: ByteSize(4096 * MIB), ..Resources::default() };
        let point = |step: u32| MissPoint {
            cache_bytes: u64::from(4 + step) * 64 * MIB,
            delay_seconds: delay_seconds * f64::from(12 - step) / 12.0,
        };
        let report = JobReport {
            wall_seconds: 10.0 + delay_seconds,
            peak_memory_bytes: 1000 * MIB,
            peak_cache_bytes: 250 * MIB,
            delay_seconds,
            miss_curve: (0..=12).map(point).collect(),
            ..JobReport::default()
        };
        let Advice { mem, cache, .. } = Advice::after(state, &asked, &report);
        format!("{mem} {cache}")
    }

    #[test]
    fn a_job_that_mostly_pages_is_not_told_to_ask_for_more_cpus() {
        let spent =
            |paging| TimeSpent { running: 7.0 - paging, paging, files: 0.0, locks: 0.0, awaiting_cpu: 3.0 };
        assert_eq!([1.0, 7.0].map(|paging| lacks_cpus(spent(paging), 10.0)), [true, false]);
    }

    #[test]
    fn advice_leaves_headroom_and_grows_what_was_too_small() {
        assert_eq!(advice(JobState::Completed, 0.1), "1.5G 256M");
        assert_eq!(advice(JobState::Completed, 1.15), "1.5G 512M");
        assert_eq!(advice(JobState::Completed, 9.0), "1.5G 960M");
        assert_eq!(advice(JobState::OutOfMemory, 0.1), "8G 256M");
    }

    #[test]
    fn a_job_that_did_nothing_but_wait_is_advised_a_cache_that_fits() {
        let miss_curve = [(32 * MIB, 11.0), (256 * MIB, 0.0)]
            .map(|(cache_bytes, delay_seconds)| MissPoint { cache_bytes, delay_seconds })
            .into();
        let report =
            JobReport { wall_seconds: 10.0, delay_seconds: 11.0, miss_curve, ..JobReport::default() };
        assert_eq!(report.needed_cache_bytes(), 256 * MIB);
    }
}
