//! What was seen, and what was done to the rack. A record is a folder with two files of JSON lines, so that
//! the faults can come from anywhere and the checker can run anywhere.

pub mod movable;

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Instant, UNIX_EPOCH};

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::movable::MovableJob;
use crate::worker::deposits::Deposit;
use crate::worker::files::{Answer, Operation, Register};
use crate::worker::memory::Round;

pub const EVENTS: &str = "events.jsonl";
pub const FAULTS: &str = "faults.jsonl";
/// The machine that the load runs on.
pub const LOGIN: &str = "login";

/// Seconds since 1970.
pub type Time = f64;

/// Never goes back, even if the machine's clock does.
pub fn now() -> Time {
    static START: LazyLock<(Time, Instant)> =
        LazyLock::new(|| (UNIX_EPOCH.elapsed().expect("it is after 1970").as_secs_f64(), Instant::now()));
    START.0 + START.1.elapsed().as_secs_f64()
}

pub fn role(node: &str) -> &str {
    node.split_once('-').map_or(node, |(role, _)| role)
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: Kind,
    pub nodes: Vec<String>,
    /// Those that the nodes are cut from, in [`Kind::CutFrom`].
    #[serde(default)]
    pub peers: Vec<String>,
    /// Whether the nodes are one failure domain, whose loss excuses no more than that of one node of each role.
    #[serde(default)]
    pub is_domain: bool,
    /// The longest outage in [`Kind::Flap`], in seconds.
    #[serde(default)]
    pub outage: f64,
    /// It had no effect before this.
    pub began: Time,
    /// It had its full effect by this.
    pub struck: Time,
    /// When the nodes were started, woken or connected again.
    pub ended: Time,
    /// When the first of them was, if that is earlier.
    #[serde(default)]
    pub easing: Option<Time>,
}

impl Fault {
    /// Until when it had its full effect.
    pub fn ending(&self) -> Time {
        self.easing.unwrap_or(self.ended)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Kind {
    Crash,
    /// A crash that closes no connection, and loses what was not synced.
    PowerLoss,
    /// A crash, and a return with an earlier copy of the disk.
    OldDisk,
    EmptyDisk,
    Freeze,
    /// No packet reaches or leaves the nodes.
    CutOff,
    /// Packets between two nodes are lost, in one direction or both.
    CutLink,
    /// The nodes' machine loses its links to some others, in one direction or both.
    CutFrom,
    /// By 500 ms, in one direction or both.
    Delay,
    /// To 5 Mbit/s.
    Throttle,
    /// One packet in twenty is lost, each way.
    Loss,
    /// Something else takes all that is free on the nodes' disks.
    FullDisk,
    /// The nodes' disks give only errors, and lose what was not synced. The nodes are restarted at the end.
    FailedDisk,
    /// Cut off again and again.
    Flap,
    /// The wall clock jumps past every job's time limit, then as far behind, and returns at the end.
    ClockStep,
    /// Some or all of the pager's tasks on a compute node.
    KillPagers,
    /// Bits flip in the pages that a memory node holds. It crashes at the end, so that none stays behind.
    Corruption,
    /// A restart with another build, after a drain if it is a compute node. Only `--upgrade-from` does this.
    #[value(skip)]
    Upgrade,
}

impl Kind {
    /// Whether the nodes are on one machine, which fails by halves.
    pub fn is_sickness(self) -> bool {
        matches!(self, Kind::CutFrom | Kind::Delay | Kind::Throttle | Kind::Flap | Kind::ClockStep)
    }

    /// Whether all that the node had in memory is gone.
    pub fn is_fatal(self) -> bool {
        matches!(
            self,
            Kind::Crash
                | Kind::PowerLoss
                | Kind::OldDisk
                | Kind::EmptyDisk
                | Kind::FailedDisk
                | Kind::Corruption
                | Kind::Upgrade
        )
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Event {
    Job(Job),
    Memory(MemoryRequest),
    File(FileRequest),
    FileSnapshot(FileSnapshot),
    Submission(Submission),
    MovableJob(MovableJob),
    Sample(Sample),
    Inspection(Inspection),
    PageInspection(PageInspection),
    Visit(Visit),
    Ending(Ending),
}

/// One `splitkernel run`, as its parent saw it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Job {
    pub name: String,
    /// Its compute node, and that of its parent if that is a job too.
    pub nodes: Vec<String>,
    pub submitted: Time,
    /// When it first spoke.
    pub started: Option<Time>,
    pub ended: Time,
    pub exit: Exit,
    pub stderr: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Exit {
    /// With status 0, after it was told to end.
    Done,
    Code(i32),
    Signal(i32),
    /// We gave up on it.
    Hung,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MemoryRequest {
    pub job: String,
    pub round: Round,
    pub began: Time,
    pub ended: Time,
    pub answer: Option<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileRequest {
    /// As in [`Job`]. None for a client on a mount.
    #[serde(default)]
    pub nodes: Vec<String>,
    pub operation: Operation,
    pub began: Time,
    /// With no answer, when the job's death was reported. It may have no effect after that.
    pub ended: Time,
    pub answer: Option<Answer>,
}

/// One `splitkernel snapshot create`. One that failed may still have had its effect, and has no reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FileSnapshot {
    pub began: Time,
    pub ended: Time,
    /// What the snapshot showed at once, and just before it was deleted.
    pub reads: Vec<(Register, [Answer; 2])>,
}

/// One `splitkernel submit`, and the `wait` for it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Submission {
    pub name: String,
    pub began: Time,
    pub answered: Time,
    /// Or what was said instead.
    pub id: Result<u64, String>,
    pub ended: Time,
    pub outcome: Result<Listing, String>,
    #[serde(default)]
    pub may_be_requeued: bool,
    /// Whether a file that it had closed and not synced was missing on a mount, right after the `wait`.
    #[serde(default)]
    pub lacks_result: bool,
}

/// An entry of `jobs --json`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Listing {
    pub id: u64,
    pub name: String,
    pub state: String,
    /// How often it was requeued.
    #[serde(default)]
    pub attempt: u64,
    pub node: Option<String>,
    pub reason: Option<String>,
}

/// One `splitkernel status`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub began: Time,
    pub ended: Time,
    pub fully_replicated: bool,
    /// Each node that is not up, and its state.
    pub absent: Vec<(String, String)>,
    pub problems: Vec<String>,
}

impl Sample {
    pub fn names(&self, node: &str) -> bool {
        self.absent.iter().any(|(name, _)| name == node)
            || self.problems.iter().any(|words| words.contains(node))
    }
}

/// A search of the storage nodes' disks, before and after which `status` said that all copies are present.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inspection {
    pub began: Time,
    pub ended: Time,
    pub copies: Vec<(Deposit, u32)>,
}

/// A search of the memory nodes' RAM, before and after which `status` said that all copies are present.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PageInspection {
    pub began: Time,
    pub ended: Time,
    pub jobs: Vec<PageCopies>,
}

/// What was found of one job's private pages.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct PageCopies {
    pub stamp: u64,
    /// Those that two nodes had at the first look.
    pub doubled: usize,
    /// Those that one node had then, and that reached no other within the time that a write-back may take.
    pub single: usize,
}

/// The second user's attempts on root's files and jobs.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Visit {
    pub began: Time,
    /// Whether the job that made them ran to its end.
    pub is_whole: bool,
    /// Those that succeeded.
    pub breaches: Vec<String>,
}

/// What was left when all jobs had ended.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ending {
    pub memory_bytes: u64,
    /// Beyond logs, the archive and those that were there before, once the load had deleted its own.
    pub inodes: u64,
    /// The log that all file clients append to.
    pub log: Vec<Option<(u32, u32)>>,
    /// Each batch job writes its name here when it starts.
    pub starts: Vec<String>,
    pub listings: Vec<Listing>,
}

pub struct Recorder(File);

impl Recorder {
    pub fn create(folder: &Path, name: &str) -> Result<Self> {
        fs::create_dir_all(folder)?;
        let file = File::options().append(true).create_new(true).open(folder.join(name));
        Ok(Self(file.with_context(|| format!("cannot start a record in {}", folder.display()))?))
    }

    pub fn note(&self, entry: &impl Serialize) {
        let line = serde_json::to_string(entry).expect("plain data") + "\n";
        (&self.0).write_all(line.as_bytes()).expect("the record can be written");
    }
}

#[derive(Clone, Default)]
pub struct Record {
    pub faults: Vec<Fault>,
    pub jobs: Vec<Job>,
    pub memory: Vec<MemoryRequest>,
    pub files: Vec<FileRequest>,
    pub file_snapshots: Vec<FileSnapshot>,
    pub submissions: Vec<Submission>,
    pub movable_jobs: Vec<MovableJob>,
    pub samples: Vec<Sample>,
    pub inspections: Vec<Inspection>,
    pub page_inspections: Vec<PageInspection>,
    pub visits: Vec<Visit>,
    pub ending: Option<Ending>,
}

impl Record {
    pub fn read(folder: &Path) -> Result<Self> {
        let mut record = Self { faults: read_lines(&folder.join(FAULTS))?, ..Self::default() };
        for event in read_lines(&folder.join(EVENTS))? {
            match event {
                Event::Job(job) => record.jobs.push(job),
                Event::Memory(request) => record.memory.push(request),
                Event::File(request) => record.files.push(request),
                Event::FileSnapshot(snapshot) => record.file_snapshots.push(snapshot),
                Event::Submission(submission) => record.submissions.push(submission),
                Event::MovableJob(job) => record.movable_jobs.push(job),
                Event::Sample(sample) => record.samples.push(sample),
                Event::Inspection(inspection) => record.inspections.push(inspection),
                Event::PageInspection(inspection) => record.page_inspections.push(inspection),
                Event::Visit(visit) => record.visits.push(visit),
                Event::Ending(ending) => record.ending = Some(ending),
            }
        }
        Ok(record)
    }
}

fn read_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    text.lines()
        .map(|line| serde_json::from_str(line).with_context(|| format!("cannot parse {line}")))
        .collect()
}
