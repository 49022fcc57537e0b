//! Gives a script its user's login environment, as Slurm does for a list in `--export`.

use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, Read, Seek, Write};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::Context;
use rustix::fs::MemfdFlags;
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::job::Program;
use sk_sandbox::program::{LOGIN_VARIABLE, LOGIN_WITH_PATH, path_with_our_commands};

use super::environment::settle;

/// Parts what a profile has printed from the variables that follow it.
const MARK: &[u8] = b"\0the login environment\0";

/// `splitkernel job-login SCRIPT...` becomes the script, with the variables of a login beneath those that it was given.
///
/// With no script it prints its variables, which is how the login shell passes them back.
pub fn job_login() -> ! {
    let arguments: Vec<_> = std::env::args_os().skip(2).collect();
    if arguments.is_empty() {
        std::process::exit(print_variables().is_err().into());
    }
    let given = Program { environment: std::env::vars_os().collect(), ..Program::default() };
    let environment = log_in(&given).unwrap_or_else(|error| {
        eprintln!(
            "splitkernel: the job could not start: cannot load your login environment, which --export asks for \
             unless it has ALL or is NIL: {error:#}"
        );
        std::process::exit(125)
    });
    let mut program = Program { arguments, environment, ..Program::default() };
    let has_own_path = given.variable(LOGIN_VARIABLE) != Some(LOGIN_WITH_PATH.as_ref());
    let kept = given.environment.iter().filter(|(key, _)| key != "PATH" || has_own_path);
    kept.for_each(|(key, value)| {
        program.environment.retain(|(other, _)| other != key);
        program.environment.push((key.clone(), value.clone()));
    });
    program.set_variable("PATH", Some(path_with_our_commands(program.variable("PATH"))));
    program.set_variable(LOGIN_VARIABLE, None::<&str>);
    settle(&mut program, true);
    sk_sys::launch::reset_signals(0);
    super::program::execute_or_exit(&program, true)
}

fn print_variables() -> io::Result<()> {
    let mut text = MARK.to_vec();
    for (key, value) in std::env::vars_os() {
        text.extend([key.as_bytes(), b"=", value.as_bytes(), b"\0"].concat());
    }
    io::stdout().write_all(&text).and_then(|()| io::stdout().flush())
}

/// The variables that a login shell has once it has read its profiles.
fn log_in(given: &Program) -> anyhow::Result<Vec<(OsString, OsString)>> {
    let shell = given.variable("SHELL").map(Path::new).filter(|shell| shell.is_file());
    let shell = shell.unwrap_or("/bin/sh".as_ref());
    // A pipe would stay open in any daemon that a profile starts.
    let mut output = File::from(rustix::fs::memfd_create("login", MemfdFlags::CLOEXEC)?);
    let mut command = Command::new(shell);
    // Every shell takes a name that begins with a dash for a login, whereas csh refuses `-l` beside `-c`.
    command.arg0([OsStr::new("-"), shell.file_name().unwrap_or_default()].join(OsStr::new("")));
    command.args(["-c", &format!("exec {JOB_COMMANDS_DIR}/splitkernel job-login")]);
    command.env_clear().env("ENVIRONMENT", "BATCH");
    let of_login = ["HOME", "LOGNAME", "PATH", "SHELL", "USER"];
    command.envs(of_login.into_iter().filter_map(|key| Some((key, given.variable(key)?))));
    command.stdin(Stdio::null()).stdout(output.try_clone()?).stderr(Stdio::null());
    let status = command.status().with_context(|| format!("cannot run {}", shell.display()))?;
    let mut text = Vec::new();
    output.rewind().and_then(|()| output.read_to_end(&mut text))?;
    variables_in(&text).with_context(|| format!("{} ended in a profile ({status})", shell.display()))
}

fn variables_in(text: &[u8]) -> Option<Vec<(OsString, OsString)>> {
    let start = text.windows(MARK.len()).position(|window| window == MARK)? + MARK.len();
    let variable = |entry: &[u8]| {
        let (key, value) = entry.strip_suffix(b"\0")?.split_at(entry.iter().position(|&byte| byte == b'=')?);
        Some((OsStr::from_bytes(key).into(), OsStr::from_bytes(&value[1..]).into()))
    };
    Some(text[start..].split_inclusive(|&byte| byte == 0).filter_map(variable).collect())
}
