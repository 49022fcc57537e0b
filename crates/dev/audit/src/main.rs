//! Records what a rack's clients send and get back while its nodes fail, and checks the record against the
//! promises in `docs/promise-list.md`. It knows the rack only through the command line.

mod check;
mod command;
mod host;
mod load;
mod record;
mod worker;

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use clap::Parser;

use crate::command::Rack;
use crate::load::Load;

/// Checks a rack's promises while its nodes fail
#[derive(Parser)]
enum Command {
    /// Start a rack on this host, load it, inflict faults on it, and check the record. Needs root
    Run(host::Options),
    /// Load a rack whose faults come from elsewhere, and record what the clients see. Needs root, to mount
    Load {
        /// A folder for the record. Add faults.jsonl to it before the check
        record: PathBuf,
        /// The folder with the rack's configuration and the administrator's credential
        #[arg(long, env = "SPLITKERNEL_RACK")]
        rack: PathBuf,
        /// The last fault should be over well before the end
        #[arg(long)]
        seconds: u64,
        #[command(flatten)]
        options: load::Options,
    },
    /// Check records against the promises, and sum them up
    Check {
        #[arg(required = true)]
        records: Vec<PathBuf>,
        #[command(flatten)]
        options: check::Options,
    },
    #[command(hide = true)]
    FileWorker(worker::files::Worker),
    #[command(hide = true)]
    MovableWorker(worker::movable::Worker),
}

/// The reason for a failure comes last, and with no backtrace: the end of the output is often all that is kept.
fn main() -> ExitCode {
    sk_sys::panics::make_fatal();
    let outcome = run(Command::parse()).inspect_err(|error| eprintln!("FAILED: {error:#}"));
    if outcome.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn run(command: Command) -> Result<()> {
    match command {
        Command::Run(options) => host::run(&options),
        Command::Load { record, rack, seconds, options } => {
            let load = Load::prepare(&Rack(std::path::absolute(rack)?), &record, rand::random(), options)?;
            let meanwhile = || {
                load.follow_drains(Duration::from_secs(seconds));
                Ok(())
            };
            load.run(meanwhile, || Ok(()))
        }
        Command::Check { records, options } => check::run(&records, &options),
        Command::FileWorker(worker) => worker.run(),
        Command::MovableWorker(worker) => worker.run(),
    }
}
