//! The clients. They work against any rack, know nothing of its faults, and judge nothing.

mod batch;
mod client;
mod conversation;
mod file_snapshots;
mod mount;
mod movable;
mod second_user;
pub mod status;

use std::collections::HashSet;
use std::fs;
use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::Mutex;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use sk_testkit::TIMEOUT;

use self::client::{Client, Seat, Work};
pub use self::mount::Mount;
use self::status::Status;
use crate::command::{Rack, copy_stripped, output_of};
use crate::record::{EVENTS, Ending, Event, Listing, Recorder};
use crate::worker::files::{self, CLIENTS, Operation, Register};
use crate::worker::memory;

/// No worker lives so long, so one that reaches it was timed by a wall clock.
pub const TIME_LIMIT_MINUTES: u32 = 24 * 60;
/// The name of jobs that only lengthen the managers' log before the load begins.
pub const BALLAST_JOB: &str = "ballast";
/// How the names of the jobs of `--moves` begin.
pub const MOVABLE_JOB: &str = "movable";
const SAMPLE_PAUSE: Duration = Duration::from_millis(200);
const COUNT_LAG: Duration = Duration::from_secs(1);
const WORKER_RESERVATION_BYTES: u64 = 512 << 20;
/// Counting their parents, and room for batch jobs.
const WORKERS_AT_MOST: u64 = 14;
/// The CPUs that the workers take, and those left for short batch jobs and readers.
const CPUS_OF_OTHER_JOBS: usize = 12;

#[derive(Clone, Copy, clap::Args)]
#[group(id = "load")]
pub struct Options {
    // Gains a check that users are kept apart during faults (not measured). Off because the load may run where the
    // authority's key is not. Turn it on wherever it is. See journal/why-the-audits-missed-so-much.md.
    /// Add a user who keeps reaching for root's files and jobs. Needs the rack's authority, to make the credential
    #[arg(long)]
    second_user: bool,
    // Gains a check that no fault lifts a quota. Off because each refusal takes 3 s, so visits become rarer. Turn it on
    // for some runs after changing the names group. See journal/auditing-resumed-jobs.md.
    /// Give that user a quota, which the user keeps trying to exceed
    #[arg(long, requires = "second_user")]
    quota: bool,
    // Gains coverage of `srun` during faults (not measured). Off so that a plain run's batch jobs stay on one node
    // each. Turn it on for a full audit. See journal/why-the-audits-missed-so-much.md.
    /// Have every other batch job do its work in a step of `srun`
    #[arg(long)]
    steps: bool,
    // Gains coverage of sealed memfds (not measured). Off because it takes the place of the usual path. Turn it on
    // for some runs after changing shared memory. See journal/shared-memory-through-fuse.md.
    /// Seal the size of the memory jobs' memfds, so that their writes take another path
    #[arg(long)]
    seals: bool,
    // Gains coverage of moves and suspensions under faults. Off because these jobs need CPUs that a small rack lacks.
    // Turn it on for a full audit. See journal/auditing-resumed-jobs.md.
    /// Add batch jobs that are moved and suspended all the time, while others read their files
    #[arg(long)]
    moves: bool,
    /// How many of those jobs run at once, if there are CPUs for them
    #[arg(long, default_value_t = 6)]
    movable_jobs: usize,
    // Gains coverage of resuming after a crash. Off because earlier builds refuse it. Turn it on with `--moves`, but for
    // an upgrade from such a build. See journal/auditing-resumed-jobs.md.
    /// Give those jobs checkpoints too, and count how many resume after their node's failure
    #[arg(long, requires = "moves")]
    checkpoints: bool,
    // Gains a check of snapshots under faults. Off because each one ends all delegations, and voids the checkpoints of
    // jobs that write. Turn it on for some runs after changing the names group. See journal/auditing-resumed-jobs.md.
    /// Take snapshots of the files all the time, and read each one twice
    #[arg(long)]
    file_snapshots: bool,
}

/// What all clients need.
struct Shared {
    rack: Rack,
    options: Options,
    /// Of the load's folder among the rack's files.
    name: String,
    /// Each worker's `--mem`.
    reservation_bytes: u64,
    compute_nodes: Vec<String>,
    events: Recorder,
    latest_batch_job: AtomicU64,
    stopped: AtomicBool,
    /// The compute node that is being drained.
    leaving: Mutex<Option<String>>,
}

impl Shared {
    fn goes_on(&self) -> bool {
        !self.stopped.load(Ordering::Relaxed)
    }

    fn folder_in_jobs(&self) -> String {
        format!("/rack/{}", self.name)
    }
}

pub struct Load {
    shared: Shared,
    seed: u64,
    clients: Vec<Client>,
    /// How many movable jobs run at once.
    movable_jobs: usize,
    inodes_before: u64,
    mounts: [Mount; 2],
}

impl Load {
    /// The rack must be whole, and run nothing else.
    pub fn prepare(rack: &Rack, record: &Path, seed: u64, options: Options) -> Result<Self> {
        // The count in `status` lags behind files that were made just before.
        let mut counted = (None, Instant::now());
        let status = Status::wait_for(rack, "the rack is whole, and its count of inodes steady", |status| {
            if counted.0 != status.inodes() {
                counted = (status.inodes(), Instant::now());
            }
            (status.is_whole() && counted.0.is_some() && counted.1.elapsed() > COUNT_LAG)
                .then(|| status.clone())
        })?;
        let name = format!("audit-{seed}");
        let mounts = [Mount::new(rack)?, Mount::new(rack)?];
        install_workers(&mounts[0].path().join(&name))?;
        let mut seats = job_seats(&status)?;
        let on_mounts = (CLIENTS / 2..CLIENTS).zip(mounts.iter().cycle());
        seats.extend(on_mounts.map(|(id, mount)| (Work::Files(id), Seat::Mount(mount.path().join(&name)))));
        // The first job makes these, and they stay.
        let mut homes = vec![".home".to_owned(), ".home/root".into()];
        if options.second_user {
            second_user::prepare(rack, &mounts[0].path().join(&name))?;
            if options.quota {
                second_user::set_quota(rack)?;
            }
            homes.push(format!(".home/{}", second_user::UID));
        }
        let homes = homes.iter().filter(|home| !mounts[0].path().join(home).exists()).count();
        let clients = seats.into_iter().enumerate();
        Ok(Self {
            clients: clients
                .map(|(index, (work, seat))| Client::new(format!("client-{index}"), work, seat))
                .collect(),
            shared: Shared {
                rack: rack.clone(),
                options,
                name,
                reservation_bytes: WORKER_RESERVATION_BYTES.min(status.reservable_bytes / WORKERS_AT_MOST),
                compute_nodes: status.nodes_of("compute").map(|node| node.name.clone()).collect(),
                events: Recorder::create(record, EVENTS)?,
                latest_batch_job: 0.into(),
                stopped: false.into(),
                leaving: None.into(),
            },
            seed,
            movable_jobs: if options.moves {
                room_for_movable_jobs(&status)?.min(options.movable_jobs)
            } else {
                0
            },
            inodes_before: status.inodes().unwrap_or(0) + homes as u64,
            mounts,
        })
    }

    /// Works for as long as `meanwhile` takes. Then the jobs end, `afterwards` is called, and all files are
    /// read once more with nothing cached, on a mount and in a job.
    pub fn run(
        &self,
        meanwhile: impl FnOnce() -> Result<()>,
        afterwards: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let Shared { rack, events, .. } = &self.shared;
        let finished = AtomicBool::new(false);
        scope(|scope| {
            scope.spawn(|| {
                while !finished.load(Ordering::Relaxed) {
                    events.note(&Event::Sample(status::sample(rack)));
                    sleep(SAMPLE_PAUSE);
                }
                events.note(&Event::Sample(status::sample(rack)));
            });
            let outcome = self.work(meanwhile).and_then(|submissions| self.end(submissions, afterwards));
            finished.store(true, Ordering::Relaxed);
            outcome
        })
    }

    pub fn wait_until_all_are_served(&self) -> Result<()> {
        let before: Vec<_> = self.clients.iter().map(Client::progress).collect();
        let unserved = || {
            let behind =
                self.clients.iter().zip(&before).filter(|(client, had)| client.progress() <= *had + 1);
            behind.map(|(client, _)| client.to_string()).collect::<Vec<_>>()
        };
        poll(|| unserved().is_empty().then_some(())).with_context(|| {
            let (clients, status) = (unserved().join(", "), Status::of(&self.shared.rack));
            format!("gave up waiting until these clients are served: {clients}\nlast status: {status}")
        })
    }

    /// However soon the faults are over, the record should have a deposit that was read back.
    pub fn wait_for_a_withdrawal(&self) -> Result<()> {
        let withdrawn = poll(|| self.clients.iter().any(Client::has_withdrawn).then_some(()));
        withdrawn.context("gave up waiting until a deposit is read back")
    }

    /// Meanwhile the workers on this compute node come to their ends, as jobs do in time. Their successors queue for it.
    pub fn while_leaving<T>(&self, node: &str, drain: impl FnOnce() -> T) -> T {
        *self.shared.leaving.lock() = Some(node.into());
        let outcome = drain();
        *self.shared.leaving.lock() = None;
        outcome
    }

    /// Returns after `time`. Meanwhile the workers leave any compute node that somebody else drains.
    pub fn follow_drains(&self, time: Duration) {
        let deadline = Instant::now() + time;
        let draining = || {
            let status = Status::of(&self.shared.rack);
            status.nodes_of("compute").find(|node| node.state == "draining").map(|node| node.name.clone())
        };
        while Instant::now() < deadline {
            sleep(SAMPLE_PAUSE);
            if let Some(node) = draining() {
                self.while_leaving(&node, || poll(|| (draining().as_ref() != Some(&node)).then_some(())));
            }
        }
    }

    pub fn note(&self, event: &Event) {
        self.shared.events.note(event);
    }

    /// Of the requests that running workers have not yet answered.
    pub fn longest_wait_seconds(&self) -> f64 {
        self.clients.iter().map(Client::seconds_waited).fold(0.0, f64::max)
    }

    /// Gives the number of submissions.
    fn work(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<u64> {
        scope(|scope| {
            for (client, index) in self.clients.iter().zip(1..) {
                let random = SmallRng::seed_from_u64(self.seed ^ index << 56);
                scope.spawn(move || client.work(&self.shared, random));
            }
            let [folder, other] = self.mounts.each_ref().map(|mount| mount.path().join(&self.shared.name));
            let mover = scope.spawn(move || {
                movable::run_until_stopped(&self.shared, &other, self.movable_jobs, self.seed)
            });
            let submitter = scope.spawn(move || batch::submit_until_stopped(&self.shared, &folder));
            if self.shared.options.file_snapshots {
                scope.spawn(|| {
                    file_snapshots::take_until_stopped(&self.shared, self.mounts[0].path(), self.seed)
                });
            }
            if self.shared.options.second_user {
                scope.spawn(|| second_user::visit_until_stopped(&self.shared));
            }
            let outcome = meanwhile();
            self.shared.stopped.store(true, Ordering::Relaxed);
            outcome.map(|()| {
                [submitter, mover].map(|thread| thread.join().expect("it does not panic")).iter().sum()
            })
        })
    }

    fn end(&self, submissions: u64, afterwards: impl FnOnce() -> Result<()>) -> Result<()> {
        let Shared { rack, name, events, .. } = &self.shared;
        let memory_bytes =
            dwindle(rack, |status| Some(status.nodes_of("memory").map(|node| node.used_bytes).sum()));
        afterwards()?;
        let cold = Mount::new(rack)?;
        let folder = cold.path().join(name);
        let node = Status::wait_for(rack, "a compute node is up", |status| {
            status.nodes_of("compute").find(|node| node.state == "up").map(|node| node.name.clone())
        })?;
        for seat in [Seat::Mount(folder.clone()), Seat::Job(vec![node])] {
            let reads = Register::all().map(Operation::Read).chain((0..CLIENTS).map(Operation::Survey));
            Client::new("last".into(), Work::Files(0), seat)
                .perform(&self.shared, reads.chain([Operation::Count]));
        }
        let log = files::read_log(&folder).context("cannot read the clients' log")?;
        let starts =
            fs::read_to_string(folder.join(batch::STARTS)).context("cannot read the jobs' starts")?;
        let starts = starts.lines().map(String::from).collect();
        fs::remove_dir_all(folder).context("cannot remove the load's folder")?;
        let listings: Vec<Listing> = rack.json("jobs")?;
        let is_the_loads = |listing: &&Listing| listing.name != BALLAST_JOB;
        // Each attempt of a batch job may keep its log, and there is a folder for each thousand that the ids reach into.
        let thousands: HashSet<_> =
            listings.iter().filter(is_the_loads).map(|listing| listing.id / 1000).collect();
        let requeues: u64 = listings.iter().map(|listing| listing.attempt).sum();
        // Empty logs are removed meanwhile, and must leave no slack in which a leak could hide.
        let logs = || Some(count_logs(rack).ok()?.min(submissions + requeues));
        let others = self.inodes_before + thousands.len() as u64;
        let inodes = dwindle(rack, |status| Some(status.inodes()?.saturating_sub(others + logs()?)));
        events.note(&Event::Ending(Ending { memory_bytes, inodes, log, starts, listings }));
        Ok(())
    }
}

/// Each job takes a CPU. Dealing them out in this order leaves one for the batch jobs, even with two a node.
fn job_seats(status: &Status) -> Result<Vec<(Work, Seat)>> {
    let nodes: Vec<_> = status.nodes_of("compute").collect();
    let cpus = nodes.iter().map(|node| node.cpus).min().unwrap_or(0) * nodes.len();
    ensure!(cpus >= 8 && nodes.len() > 1, "the load needs 8 CPUs, on two or more compute nodes");
    let mut next = nodes.iter().map(|node| node.name.clone()).cycle();
    let mut seat = |depth| Seat::Job(next.by_ref().take(depth).collect());
    let works =
        [Work::Churn, Work::Browse, Work::Browse].into_iter().chain((0..CLIENTS / 2).map(Work::Files));
    let mut seats: Vec<_> = works.map(|work| (work, seat(1))).collect();
    if cpus >= 10 {
        seats.push((Work::Churn, seat(2)));
    }
    Ok(seats)
}

fn room_for_movable_jobs(status: &Status) -> Result<usize> {
    let cpus: usize = status.nodes_of("compute").map(|node| node.cpus).sum();
    ensure!(cpus > CPUS_OF_OTHER_JOBS, "--moves needs over {CPUS_OF_OTHER_JOBS} CPUs on the compute nodes");
    Ok(cpus - CPUS_OF_OTHER_JOBS)
}

fn install_workers(folder: &Path) -> Result<()> {
    let built = tempfile::tempdir()?;
    memory::compile(&built.path().join("memory-worker"))?;
    copy_stripped(&std::env::current_exe()?, &built.path().join("sk-audit"))?;
    copy_stripped(&sk_testkit::binary(), &built.path().join("splitkernel"))?;
    fs::create_dir(folder)?;
    for program in ["memory-worker", "sk-audit", "splitkernel"] {
        fs::copy(built.path().join(program), folder.join(program))?;
    }
    Ok(())
}

fn count_logs(rack: &Rack) -> Result<u64> {
    let table = output_of(&mut rack.command_with_timeout("logs --usage"))?;
    let count =
        |row: &str| Ok(row.split_whitespace().nth(1).context("a row has no count")?.parse::<u64>()?);
    table.lines().skip(1).map(count).sum()
}

/// Waits for something to fall to nothing, and gives what is left of it.
fn dwindle(rack: &Rack, measure: impl Fn(&Status) -> Option<u64>) -> u64 {
    let mut left = u64::MAX;
    poll(|| {
        left = measure(&Some(Status::of(rack)).filter(Status::is_whole)?)?;
        (left == 0).then_some(())
    });
    left
}

/// Gives up after [`TIMEOUT`]. It does not panic, since the record must still be checked.
pub fn poll<T>(mut probe: impl FnMut() -> Option<T>) -> Option<T> {
    let deadline = Instant::now() + TIMEOUT;
    loop {
        match probe() {
            None if Instant::now() < deadline => sleep(Duration::from_millis(100)),
            found => return found,
        }
    }
}
