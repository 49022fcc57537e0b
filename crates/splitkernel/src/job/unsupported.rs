//! Slurm's options that the rack cannot honour. One that could change a result is refused, and the rest get a warning.

use anyhow::{Result, bail};
use clap::{Arg, ArgAction, ArgMatches};

use crate::output;

#[derive(Clone, Copy)]
enum Treatment {
    Warn(&'static str),
    Refuse(&'static str),
    /// It asks for what is so anyway.
    Accept,
}

use Treatment::{Accept, Refuse, Warn};

/// An option is written as `long`, `long/s` with a short form, and with `=` if it takes a value or `?` if it may.
const OPTIONS: [(Treatment, &[&str]); 10] = [
    (Warn("the rack sends no mail"), &["mail-user=", "mail-type="]),
    (
        Warn("jobs start in the order of their submission"),
        &[
            "qos/q=",
            "nice?",
            "priority=",
            "reservation=",
            "time-min=",
            "oversubscribe/s",
            "switches=",
            "wait-all-nodes=",
        ],
    ),
    (
        Warn("the rack chooses where tasks run"),
        &[
            "hint=",
            "threads-per-core=",
            "ntasks-per-core=",
            "ntasks-per-socket=",
            "cores-per-socket=",
            "sockets-per-node=",
            "distribution/m=",
            "mem-bind=",
            "prefer=",
            "contiguous",
            "spread-job",
            "use-min-nodes",
        ],
    ),
    (Warn("the rack keeps no such accounts"), &["wckey=", "profile=", "acctg-freq="]),
    (
        Warn("it means nothing on a rack"),
        &["clusters/M=", "tmp=", "get-user-env?", "propagate?", "no-kill/k?", "kill-on-invalid-dep="],
    ),
    (Accept, &["cpu-bind=", "cpu_bind=", "verbose/v"]),
    (
        Refuse("the rack has no GPUs or other such resources"),
        &[
            "gres=",
            "gpus/G=",
            "gpus-per-node=",
            "gpus-per-task=",
            "cpus-per-gpu=",
            "mem-per-gpu=",
            "ntasks-per-gpu=",
        ],
    ),
    (Refuse("nodes have no features, and the rack counts no licences"), &["constraint/C=", "licenses/L="]),
    (Refuse("a job can wait only for room and for other jobs"), &["begin/b=", "hold/H", "deadline="]),
    (Refuse("the rack offers MPI no way to find its peers"), &["mpi="]),
];
/// With one of these, even a refused option asks for nothing.
const NOTHING: [&str; 5] = ["", "0", "none", "now", "gpu:0"];

/// Those that were given, with their values.
pub struct Ignored(Vec<(&'static str, Option<String>, Treatment)>);

impl Ignored {
    pub fn check(&self) -> Result<()> {
        for (name, value, treatment) in &self.0 {
            match treatment {
                Refuse(why) if !value.as_deref().is_some_and(|value| NOTHING.contains(&value)) => {
                    bail!("--{name} cannot be honoured: {why}")
                }
                _ => {}
            }
        }
        for (name, _, treatment) in &self.0 {
            if let Warn(why) = treatment {
                output::notice(format_args!("warning: --{name} is ignored: {why}"));
            }
        }
        Ok(())
    }
}

fn all() -> impl Iterator<Item = (&'static str, Arg, Treatment)> {
    let describe = |(written, treatment): (&'static str, Treatment)| {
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
    OPTIONS
        .into_iter()
        .flat_map(|(treatment, options)| options.iter().map(move |&it| (it, treatment)))
        .map(describe)
}

impl clap::Args for Ignored {
    fn augment_args(command: clap::Command) -> clap::Command {
        command.args(all().map(|(_, option, _)| option))
    }

    fn augment_args_for_update(command: clap::Command) -> clap::Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Ignored {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        let value = |name| matches.get_many::<String>(name).into_iter().flatten().next_back().cloned();
        let given = all().filter(|(name, ..)| matches.contains_id(name));
        Ok(Self(given.map(|(name, _, treatment)| (name, value(name), treatment)).collect()))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}
