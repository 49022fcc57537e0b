//! A job's first process, from its `fork` to its `exec`.

use std::ffi::{CStr, CString, OsStr};
use std::io::{self, PipeReader, Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::errno::Errno;
use rustix::process::Rlimit;
use sk_protocol::job::{Program, unseen_directory_warning};

use super::{environment, privileges};
use crate::control::Launch;
use crate::program::{DEFAULT_PATH, LIMITS};

/// Returns a warning if the job has to start elsewhere.
pub fn enter_directory(program: &Program) -> anyhow::Result<Option<String>> {
    let directory = program.directory.display();
    match std::env::set_current_dir(&program.directory) {
        Ok(()) => Ok(None),
        Err(_) if !program.directory_is_required => {
            std::env::set_current_dir("/tmp")?;
            Ok(Some(unseen_directory_warning(&program.directory)))
        }
        Err(error) => Err(error)
            .with_context(|| format!("cannot enter {directory} (jobs see the rack's files at /rack)")),
    }
}

/// For an alias whose place is in one of the job's own folders, such as `/tmp`.
pub fn link_files_alias(program: &Program) {
    if let Some(alias) = program.files_alias.as_ref().filter(|alias| !alias.exists()) {
        _ = alias.parent().map(std::fs::create_dir_all);
        _ = std::os::unix::fs::symlink("/rack", alias);
    }
}

/// If that fails, it exits as `env` does: 125 for our own fault, 126 or 127 for the program's.
pub fn become_program(launch: &Launch, streams: [OwnedFd; 3], go: PipeReader, warnings: &[String]) -> ! {
    if let Err(error) = prepare(launch, streams, go) {
        eprintln!("splitkernel: the job could not start: {error:#}");
        std::process::exit(125);
    }
    if launch.resumes {
        // At this call the supervisor takes the process over, and rebuilds the job from it.
        _ = nix::unistd::execve::<&CStr, &CStr>(c"", &[], &[]);
        std::process::exit(125);
    }
    warnings.iter().for_each(|warning| _ = writeln!(io::stderr(), "splitkernel: {warning}"));
    let (mut program, is_script) = (launch.program.clone(), launch.script.is_some());
    if !(is_script && environment::begin_with_login(&mut program)) {
        environment::settle(&mut program, is_script);
    }
    execute_or_exit(&program, is_script)
}

pub fn execute_or_exit(program: &Program, is_script: bool) -> ! {
    let name = Path::new(&program.arguments[0]).display();
    match execute(program) {
        Errno::ENOENT if is_script => {
            eprintln!("splitkernel: the compute node lacks the program that the script's #! line names");
            std::process::exit(127)
        }
        Errno::ENOENT => {
            eprintln!(
                "splitkernel: {name}: no such program; a job sees the compute node's system image, and the \
                 rack's files at /rack"
            );
            std::process::exit(127)
        }
        error => {
            eprintln!("splitkernel: {name}: cannot be run: {}", error.desc());
            std::process::exit(126)
        }
    }
}

fn prepare(launch: &Launch, [input, output, error]: [OwnedFd; 3], mut go: PipeReader) -> anyhow::Result<()> {
    rustix::stdio::dup2_stdin(input)?;
    rustix::stdio::dup2_stdout(output)?;
    rustix::stdio::dup2_stderr(error)?;
    anyhow::ensure!(!launch.program.arguments.is_empty(), "no command was given");
    if launch.terminal.is_some() {
        rustix::process::setsid()?;
        rustix::process::ioctl_tiocsctty(io::stdin())?;
    } else {
        rustix::process::setpgid(None, None)?;
    }
    sk_sys::cpus::confine_to(launch.cpus.iter().copied()).context("cannot move to the job's CPUs")?;
    sk_sys::launch::reset_signals(launch.program.ignored_signals);

    go.read_exact(&mut [0])?;
    // Before the user changes, since a user's quota of keys is small.
    sk_sys::launch::join_new_session_keyring().context("cannot leave the node's keyring")?;
    let extras = sk_supervisor::Extras { is_resumed: launch.resumes, has_standbys: launch.has_standbys };
    sk_supervisor::enter(extras).context("cannot put the job under supervision")?;
    privileges::become_user(&launch.user).context("cannot become the job's user")?;
    Ok(set_soft_limits(&launch.program)?)
}

/// The node's hard limits stay, and bound the caller's.
fn set_soft_limits(program: &Program) -> io::Result<()> {
    for (limit, resource) in LIMITS {
        let Some(&(_, value)) = program.limits.iter().find(|(given, _)| *given == limit) else { continue };
        let maximum = rustix::process::getrlimit(resource).maximum;
        let current = Some(value.min(maximum.unwrap_or(u64::MAX)));
        rustix::process::setrlimit(resource, Rlimit { current, maximum })?;
    }
    Ok(())
}

/// As `execvp`, but along the job's `PATH` and not ours. Returns only if no candidate could be run.
fn execute(program: &Program) -> Errno {
    let Some((arguments, environment)) = c_strings(program) else { return Errno::EINVAL };
    let mut verdict = Errno::ENOENT;
    for candidate in candidates(program) {
        let Some(path) = c_string(candidate.as_os_str()) else { return Errno::EINVAL };
        // Every `execve` costs a stop in the supervisor, and looking first doesn't.
        if matches!(candidate.try_exists(), Ok(false)) {
            continue;
        }
        match nix::unistd::execve(&path, &arguments, &environment).unwrap_err() {
            Errno::ENOEXEC => {
                let with_shell = [&[c"/bin/sh".to_owned(), path], &arguments[1..]].concat();
                return nix::unistd::execve(c"/bin/sh", &with_shell, &environment).unwrap_err();
            }
            Errno::ENOENT | Errno::ENOTDIR => {}
            // A folder of the caller's PATH that the user may not search holds no program for them.
            Errno::EACCES if candidate.as_os_str() != program.arguments[0] && !candidate.exists() => {}
            Errno::EACCES => verdict = Errno::EACCES,
            other => return other,
        }
    }
    verdict
}

fn candidates(program: &Program) -> Vec<PathBuf> {
    let name = &program.arguments[0];
    if name.is_empty() || name.as_bytes().contains(&b'/') {
        return vec![name.into()];
    }
    let path = program.variable("PATH");
    std::env::split_paths(path.unwrap_or(DEFAULT_PATH.as_ref())).map(|folder| folder.join(name)).collect()
}

fn c_strings(program: &Program) -> Option<(Vec<CString>, Vec<CString>)> {
    let arguments = program.arguments.iter().map(|argument| c_string(argument));
    let variables =
        program.environment.iter().map(|(key, value)| c_string(&[&**key, value].join("=".as_ref())));
    Some((arguments.collect::<Option<_>>()?, variables.collect::<Option<_>>()?))
}

fn c_string(text: &OsStr) -> Option<CString> {
    CString::new(text.as_bytes()).ok()
}
