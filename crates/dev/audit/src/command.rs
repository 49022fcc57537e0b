//! The audit's only way to the rack is its command line.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;
use sk_testkit::TIMEOUT;

/// Set once we are in namespaces of our own.
pub const INSIDE: &str = "SK_AUDIT_INSIDE";

/// A rack, known by the folder that holds its configuration and credentials.
#[derive(Clone)]
pub struct Rack(pub PathBuf);

impl Rack {
    /// `splitkernel ARGUMENTS`, split at blanks.
    pub fn command(&self, arguments: &str) -> Command {
        self.configure(in_own_session(&sk_testkit::binary()), arguments)
    }

    /// The same, but ended if it hangs.
    pub fn command_with_timeout(&self, arguments: &str) -> Command {
        let mut command = in_own_session("timeout".as_ref());
        command
            .args(["--foreground", "--signal=KILL", &TIMEOUT.as_secs().to_string()])
            .arg(sk_testkit::binary());
        self.configure(command, arguments)
    }

    /// The output of `splitkernel ARGUMENTS --json`, whatever its exit status.
    pub fn json<T: DeserializeOwned>(&self, arguments: &str) -> Result<T> {
        let output = self.command_with_timeout(arguments).arg("--json").output()?;
        let complaint =
            || format!("{arguments}: {}: {}", output.status, String::from_utf8_lossy(&output.stderr));
        serde_json::from_slice(&output.stdout).with_context(complaint)
    }

    fn configure(&self, mut command: Command, arguments: &str) -> Command {
        command.env("SPLITKERNEL_RACK", &self.0).current_dir("/").stdin(Stdio::null());
        command.args(arguments.split_whitespace());
        command
    }
}

/// The scheduler shares CPUs out by session, and ours may hold every other test too. Outside our namespaces the
/// program stays in ours, since only the terminal's signals would end it with us.
pub fn in_own_session(program: &Path) -> Command {
    if std::env::var_os(INSIDE).is_none() {
        return Command::new(program);
    }
    let mut command = Command::new("setsid");
    command.arg(program);
    command
}

pub fn output_of(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?} failed: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

/// Runs a script that stops at its first error.
pub fn shell(script: &str) -> Result<String> {
    output_of(Command::new("sh").args(["-ec", script]))
}

pub fn copy_stripped(program: &Path, to: &Path) -> Result<()> {
    output_of(Command::new("strip").arg("-o").args([to, program])).map(drop)
}
