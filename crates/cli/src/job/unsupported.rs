//! Slurm's options that the rack cannot honour. One that could change a result is refused, and the rest get a warning.
//!
//! Every option in the manuals of `sbatch`, `salloc` and `srun` is either implemented or listed here. An option that was missing
//! could be taken for an abbreviation of another, as `--wait` would be for `--wait-all-nodes`.

use std::marker::PhantomData;

use anyhow::{Result, bail, ensure};
use clap::{Arg, ArgAction, ArgMatches};

use super::TaskOptions;
use crate::output;

#[derive(Clone, Copy)]
pub enum Treatment {
    Warn(&'static str),
    Refuse(&'static str),
    /// The option is refused unless it has one of these values, with which it asks for nothing.
    RefuseUnless(&'static [&'static str], &'static str),
    /// The option asks for what is so anyway.
    Accept,
}

use Treatment::{Accept, Refuse, RefuseUnless, Warn};

/// The options are parted by spaces. Each is written as `long`, or `long/s` if it has a short form, followed by `=` if
/// it takes a value or by `?` if it may.
type Table = &'static [(Treatment, &'static str)];

const NO_AMOUNT: &[&str] = &["", "0", "none", "gpu:0"];
const NOT_SUPPORTED: Treatment = Refuse("the rack has no such feature");
const MEANINGLESS: Treatment = Warn("it means nothing on a rack");
/// With `--nodes` and no number of tasks, Slurm starts the product of these on each node.
const TASK_FACTORS: [&str; 3] = ["sockets-per-node", "cores-per-socket", "threads-per-core"];

const OF_ALL_COMMANDS: Table = &[
    (
        Warn("jobs start by fair share, --qos and --nice"),
        "priority= reservation= time-min= oversubscribe/s switches= wait-all-nodes=",
    ),
    (
        Warn("the rack chooses where tasks run"),
        "hint= threads-per-core= ntasks-per-core= ntasks-per-socket= cores-per-socket= sockets-per-node= \
         distribution/m= mem-bind= prefer= contiguous spread-job segment= spread-segments \
         consolidate-segments",
    ),
    (Warn("the rack keeps no such accounts"), "wckey= profile= acctg-freq= extra= kv="),
    (
        MEANINGLESS,
        "clusters/M= tmp= get-user-env? propagate? no-kill/k? kill-on-invalid-dep= cpu-freq= delay-boot= stepmgr",
    ),
    (Accept, "verbose/v"),
    (
        RefuseUnless(NO_AMOUNT, "the rack has no GPUs or other such resources"),
        "gres= gres-flags= gpus/G= gpus-per-node= gpus-per-socket= gpus-per-task= cpus-per-gpu= mem-per-gpu= \
         ntasks-per-gpu= gpu-bind= gpu-freq= tres-bind= tres-per-task= resources= bb= bbf=",
    ),
    (
        RefuseUnless(&["", "0", "none"], "nodes have no features, and the rack counts no licences"),
        "constraint/C= cluster-constraint= licenses/L=",
    ),
    (Refuse("the rack cancels no job for being late"), "deadline="),
    (RefuseUnless(&["none"], "the rack offers MPI no way to find its peers"), "mpi="),
    (Refuse("ask for CPUs with -c and -n"), "extra-node-info/B= core-spec/S= thread-spec="),
    (Refuse("name the nodes with -w"), "nodefile/F="),
    (
        NOT_SUPPORTED,
        "container= container-id= runtime= layout= max-pids= mcs-label= mem-update= network= oom-kill-step? reboot \
         relay-io= resv-ports? usage",
    ),
];

/// The options that not all of these commands have.
pub trait OwnOptions {
    const TABLE: Table;
}

pub struct Sbatch;
pub struct Srun;
pub struct Salloc;

impl OwnOptions for Salloc {
    const TABLE: Table = &[
        (Accept, "bell no-bell kill-command/K?"),
        (Refuse("a job runs as the user who submits it"), "uid= gid="),
        (NOT_SUPPORTED, "overcommit/O x11?"),
    ];
}

impl OwnOptions for Sbatch {
    const TABLE: Table = &[
        (Accept, "cpu-bind= cpu_bind="),
        (Refuse("a job runs as the user who submits it"), "uid= gid= user="),
        (NOT_SUPPORTED, "batch= export-file= overcommit/O"),
    ];
}

impl OwnOptions for Srun {
    const TABLE: Table = &[
        (Accept, "quit-on-interrupt disable-status/X"),
        (MEANINGLESS, "threads/T= treewidth= msg-timeout= slurmd-debug= compress?"),
        (Refuse("name the nodes with -w"), "relative/r="),
        (
            NOT_SUPPORTED,
            "async bcast? bcast-exclude= send-libs? prolog= epilog= task-prolog= task-epilog= \
             het-group= ignore-signals= multi-prog no-allocate/Z parsable preserve-env/E \
             step-dependency= wait-for-children x11?",
        ),
    ];
}

/// The unsupported options that were given to the command `C`, with their values.
pub struct Unsupported<C>(Vec<(&'static str, Option<String>, Treatment)>, PhantomData<C>);

impl<C> Unsupported<C> {
    /// Fails if an option must be refused, and otherwise prints the warnings.
    pub fn check(&self, tasks: &TaskOptions) -> Result<()> {
        let count_is_implied = tasks.nodes.is_some() && tasks.ntasks.or(tasks.ntasks_per_node).is_none();
        for (name, value, treatment) in &self.0 {
            let value = value.as_deref();
            match treatment {
                RefuseUnless(harmless, _) if value.is_some_and(|value| harmless.contains(&value)) => {}
                Refuse(why) | RefuseUnless(_, why) => bail!("--{name} cannot be honoured: {why}"),
                Warn(_) | Accept => {}
            }
            ensure!(
                !(count_is_implied && TASK_FACTORS.contains(name) && value != Some("1")),
                "--{name} cannot be honoured: under Slurm it would set the number of tasks; give that with -n"
            );
            ensure!(
                !(*name == "distribution"
                    && value.is_some_and(|it| it.to_lowercase().starts_with("arbitrary"))),
                "--distribution=arbitrary cannot be honoured: the rack chooses where tasks run"
            );
        }
        for (name, _, treatment) in &self.0 {
            if let Warn(why) = treatment {
                output::notice(format_args!("warning: --{name} is ignored: {why}"));
            }
        }
        Ok(())
    }
}

/// Each option's long name, its description for the parser, and its treatment.
fn options_of<C: OwnOptions>() -> impl Iterator<Item = (&'static str, Arg, Treatment)> {
    let describe = |written: &'static str, treatment: Treatment| {
        let names = written.trim_end_matches(['=', '?']);
        let (long, short) = names.split_once('/').unwrap_or((names, ""));
        let option =
            Arg::new(long).long(long).short(short.chars().next()).hide(true).action(ArgAction::Append);
        let option = match written.chars().last() {
            Some('=') => option,
            Some('?') => option.num_args(0..=1).require_equals(true),
            _ => option.num_args(0),
        };
        (long, option, treatment)
    };
    let rows = OF_ALL_COMMANDS.iter().chain(C::TABLE);
    rows.flat_map(move |&(treatment, options)| options.split(' ').map(move |it| describe(it, treatment)))
}

impl<C: OwnOptions> clap::Args for Unsupported<C> {
    fn augment_args(command: clap::Command) -> clap::Command {
        command.args(options_of::<C>().map(|(_, option, _)| option))
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl<C: OwnOptions> clap::FromArgMatches for Unsupported<C> {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let value = |name| matches.get_many::<String>(name).into_iter().flatten().next_back().cloned();
        let given = options_of::<C>().filter(|(name, ..)| matches.contains_id(name));
        Ok(Self(given.map(|(name, _, treatment)| (name, value(name), treatment)).collect(), PhantomData))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}
