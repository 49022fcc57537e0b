//! Every command that users and operators type, among them `node`, which runs a monitor.

mod commands;
mod cpus;
mod host;
mod interruptions;
mod job;
pub mod logging;
mod output;
mod rack;
mod storage;
mod trust;
mod users;

use std::ffi::OsString;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use clap::Parser;
use clap::error::ErrorKind;
use sk_protocol::compute::SLURM_COMMANDS;

use crate::commands::Command;
use crate::rack::Rack;

/// As with `env`, so that a failure of `run` itself can be told from the job's.
const COULD_NOT_RUN: u8 = 125;
const FAILURE: u8 = 1;
const BAD_USAGE: u8 = 2;

/// Runs unchanged Linux programs on a rack of separate compute, memory and storage machines.
#[derive(Parser)]
#[command(name = "splitkernel", version, after_help = "To see it work: splitkernel demo")]
struct Arguments {
    /// The folder with the rack's configuration and credentials [default: /etc/splitkernel if it
    /// describes a rack, else /var/lib/splitkernel/rack]
    #[arg(long, global = true, env = "SPLITKERNEL_RACK", value_name = "DIR", hide_env_values = true)]
    rack: Option<PathBuf>,
    /// Leave the caller's session and descriptors behind.
    #[arg(long, hide = true)]
    detach: bool,
    #[command(subcommand)]
    command: Command,
}

/// Does what this process's arguments say.
pub fn run() -> ExitCode {
    let arguments = match Arguments::try_parse_from(command_line()) {
        Ok(arguments) => arguments,
        Err(error) => return refuse_usage(&error),
    };
    let is_of_the_rack = matches!(arguments.command, Command::Node(_) | Command::Mount(_));
    if is_of_the_rack {
        sk_sys::launch::keep_ended_children();
    }
    if arguments.detach {
        // This fails only in a monitor that has restarted itself, and so has a session already.
        let is_new = rustix::process::setsid().is_ok();
        // Whoever started us writes a byte once it has recorded our pid. Without that, `down` would never find us.
        if is_new && is_of_the_rack && std::io::stdin().read_exact(&mut [0]).is_err() {
            return fail("the command that started this process has ended", FAILURE);
        }
        sk_sys::descriptors::close_inherited();
    }
    let outcome = Rack::locate(arguments.rack).and_then(|rack| arguments.command.execute(&rack));
    outcome.unwrap_or_else(|error| fail(&format!("{error:#}"), FAILURE))
}

/// Called by one of Slurm's names, as `sbatch`, this binary does what `splitkernel sbatch` does.
fn command_line() -> Vec<OsString> {
    let mut words: Vec<_> = std::env::args_os().collect();
    let name = words.first().and_then(|path| Path::new(path).file_name());
    if let Some(command) =
        SLURM_COMMANDS.into_iter().find(|command| name.is_some_and(|name| name == *command))
    {
        words.splice(..1, ["splitkernel".into(), command.into()]);
    }
    spell_out_immediate(&mut words);
    words
}

/// Slurm's `-I60` has an optional value with no `=`, which the parser cannot take. A program's own arguments stay as they are.
fn spell_out_immediate(words: &mut [OsString]) {
    let seconds = |word: &OsString| word.to_str()?.strip_prefix("-I")?.parse::<u64>().ok();
    let Some((place, seconds)) = words.iter().enumerate().find_map(|(place, it)| Some((place, seconds(it)?)))
    else {
        return;
    };
    let parsed = Arguments::try_parse_from(&words[..=place]);
    if parsed.is_err() && words[..place].iter().any(|word| word == "srun" || word == "salloc") {
        words[place] = format!("--immediate={seconds}").into();
    }
}

fn refuse_usage(error: &clap::Error) -> ExitCode {
    if !error.use_stderr() || error.kind() == ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand {
        error.exit();
    }
    fail(&format!("{} (see --help)", complaint_of(error)), BAD_USAGE)
}

/// In one line.
fn complaint_of(error: &clap::Error) -> String {
    let text = error.to_string();
    let complaint: Vec<_> = text.lines().take_while(|line| !line.is_empty()).map(str::trim).collect();
    complaint.join(" ").trim_start_matches("error: ").into()
}

fn fail(message: &str, code: u8) -> ExitCode {
    output::notice(message);
    let lenient = <Arguments as clap::CommandFactory>::command()
        .ignore_errors(true)
        .try_get_matches_from(command_line());
    let is_run = lenient.is_ok_and(|matches| matches.subcommand_name() == Some("run"));
    ExitCode::from(if is_run { COULD_NOT_RUN } else { code })
}
