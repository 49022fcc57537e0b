//! The whole audit on one host: a rack of its own, the load, the faults and the check.

mod clock;
mod corruption;
mod delay;
mod disk;
mod inspection;
mod machines;
mod nemesis;
mod network;
mod page_copies;
mod scenario;
mod snapshots;
mod upgrade;

use std::cell::RefCell;
use std::num::NonZero;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, anyhow};
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use self::machines::Machines;
use self::nemesis::Nemesis;
use self::scenario::{EVERY_KIND, Scenario};
use crate::check;
use crate::command::INSIDE;
use crate::load::status::Status;
use crate::load::{self, Load};
use crate::record::{FAULTS, Recorder};

#[derive(clap::Args)]
pub struct Options {
    /// A new folder for the nodes' logs, and a record of each round
    folder: PathBuf,
    /// Each round has all the faults in a random order, then the last fault, then a check
    #[arg(long, default_value = "1")]
    rounds: NonZero<u32>,
    /// Each is KIND:TARGET[+TARGET][:LENGTH]
    #[arg(long, value_delimiter = ',', default_value = EVERY_KIND)]
    faults: Vec<Scenario>,
    /// How many faults follow each other before the rack may become whole. Two lost disks may lose files
    #[arg(long, default_value = "1")]
    burst: NonZero<usize>,
    /// What strikes the idle rack, before all files are read once more
    #[arg(long, default_value = "power-loss:all")]
    last_fault: Scenario,
    // Gains coverage of installing snapshots, which earlier audits never did (not measured further). Off because the
    // logs must first be filled. Turn it on with empty or old disks. See journal/why-the-audits-missed-so-much.md.
    /// First make both groups' logs so long that a member with an empty or old disk needs a snapshot
    #[arg(long)]
    snapshots: bool,
    // Gains time in long runs (not measured). Off because a rack should heal with no operator. Turn it on when the
    // same nodes fail many times. See journal/sick-machines.md.
    /// Restart a node that has failed so often that it is kept out for long, as `status` advises
    #[arg(long)]
    end_probations: bool,
    /// Start the nodes with this earlier binary, and in place of the faults upgrade them one by one
    #[arg(long, value_name = "BINARY", conflicts_with_all = ["faults", "rounds"])]
    upgrade_from: Option<PathBuf>,
    /// Chooses the faults and the requests, but not their timing [default: random]
    #[arg(long)]
    seed: Option<u64>,
    #[command(flatten)]
    machines: machines::Options,
    #[command(flatten)]
    load: load::Options,
    #[command(flatten)]
    check: check::Options,
}

pub fn run(options: &Options) -> Result<()> {
    if std::env::var_os(INSIDE).is_none() {
        return Err(in_namespaces()?.exec().into());
    }
    let seed = options.seed.unwrap_or_else(rand::random);
    println!("seed {seed}");
    let mut random = SmallRng::seed_from_u64(seed);
    let build = options.upgrade_from.clone().unwrap_or_else(sk_testkit::binary);
    let mut machines = Machines::boot(&options.folder.join("logs"), &build, &options.machines)?;
    if options.snapshots {
        snapshots::age_logs(&machines)?;
    }
    let mut verdict = Ok(());
    for round in 0..options.rounds.get() {
        let record = options.folder.join(format!("round-{round}"));
        let outcome = play(&mut machines, &record, options, SmallRng::from_rng(&mut random));
        let checked = check::run(&[record], &options.check);
        if outcome.is_err() || checked.is_err() {
            eprintln!("The nodes' last complaints:\n{}", machines.last_complaints());
        }
        let label = format!("round {round} of seed {seed}");
        match (outcome, checked) {
            (Err(stuck), Err(broken)) => return Err(anyhow!("{label}: {broken:#}\n{stuck:#}")),
            (Err(stuck), Ok(())) => return Err(stuck.context(label)),
            (Ok(()), checked) => verdict = verdict.and(checked.context(label)),
        }
    }
    verdict
}

/// This command again. However it ends, the kernel then removes its processes, mounts and links.
fn in_namespaces() -> Result<Command> {
    let mut command = Command::new("unshare");
    command.args(["--net", "--pid", "--mount-proc", "--kill-child"]).env(INSIDE, "1");
    // The shell is there to reap orphans.
    command
        .args(["sh", "-c", r#""$0" "$@"; exit"#])
        .arg(std::env::current_exe()?)
        .args(std::env::args_os().skip(1));
    Ok(command)
}

fn play(machines: &mut Machines, record: &Path, options: &Options, mut random: SmallRng) -> Result<()> {
    let mut scenarios = if options.upgrade_from.is_some() { Vec::new() } else { options.faults.clone() };
    scenarios.shuffle(&mut random);
    let load = &Load::prepare(&machines.rack, record, random.random(), options.load)?;
    let faults = Recorder::create(record, FAULTS)?;
    let nemesis = RefCell::new(Nemesis {
        machines,
        load,
        faults,
        random,
        history: Vec::new(),
        doubts_disks: false,
        doubts_pages: false,
    });
    let meanwhile = || {
        let mut nemesis = nemesis.borrow_mut();
        load.wait_until_all_are_served()?;
        if options.machines.short_of_dram {
            let what = "memory nodes have compressed, spilled and recalled pages";
            Status::wait_until(&nemesis.machines.rack, what, Status::has_every_form)?;
        }
        if !options.snapshots {
            nemesis.machines.back_up_disks()?;
        }
        if let Some(earlier) = &options.upgrade_from {
            nemesis.upgrade_from(earlier)?;
        }
        for burst in scenarios.chunks(options.burst.get()) {
            load.wait_until_all_are_served()?;
            burst.iter().try_for_each(|scenario| nemesis.inflict(scenario))?;
            if options.end_probations {
                nemesis.end_long_probations()?;
            }
            nemesis.wait_until_whole()?;
        }
        load.wait_until_all_are_served().and_then(|()| load.wait_for_a_withdrawal())
    };
    // The last word is the disks'.
    let outcome = load.run(meanwhile, || {
        let mut nemesis = nemesis.borrow_mut();
        nemesis.inflict(&options.last_fault)?;
        nemesis.wait_until_whole()
    });
    let history = &nemesis.borrow().history;
    outcome.with_context(|| format!("after {:?}", &history[history.len().saturating_sub(3)..]))
}
