//! `job-visit`: starts a *visitor*, which is one more program in a running job, and is its parent.
//!
//! Pid 1 has given up the privileges that this takes, and no process of the job's can be asked to fork. So the monitor starts
//! this process, which enters the job's namespaces. It has no pid in the job, and so is out of the job's reach.
//! A part of one of the job's own steps gets [a parent inside the job](super::step_keeper) instead.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;

use anyhow::Context;
use nix::sched::{CloneFlags, setns};
use rustix::event::{PollFd, PollFlags};
use rustix::process::{Pid, PidfdFlags, WaitOptions, pidfd_open};
use sk_protocol::job::{Exit, Program};
use sk_sys::launch::{close_others_on_exec, fork_single_threaded, send_signal};
use sk_sys::ptrace::Tracee;

use super::step_keeper::{self, Forked, Keeper};
use super::terminal::Terminal;
use super::{exit_of, home, privileges, program};
use crate::bounds::{cgroup, limits, priority, procfs};
use crate::control::{self, Launch, ToInit, Visit};
use crate::sandbox::pid_namespace_of;

/// What this process is to the visitor.
enum Parent {
    Outside(Visitor),
    Keeper(Keeper),
}

struct Visitor {
    pid: Pid,
    /// It waits for a byte here.
    go: io::PipeWriter,
    terminal: Option<Terminal>,
}

/// `splitkernel job-visit`, whose standard input is a socket to the monitor. Must be called before any thread is started.
pub fn job_visit() -> ! {
    let serve = || {
        let monitor = UnixStream::from(io::stdin().as_fd().try_clone_to_owned()?);
        let Some(started) = start(&monitor).transpose() else { return Ok(()) };
        control::send(&monitor, &started.as_ref().map(|(_, pid)| pid).map_err(|error| format!("{error:#}")))?;
        let exit = match started?.0 {
            Parent::Outside(visitor) => visitor.follow(&monitor)?,
            Parent::Keeper(keeper) => keeper.follow(&monitor)?,
        };
        anyhow::Ok(control::send(&monitor, &exit)?)
    };
    std::process::exit(serve().is_err().into())
}

/// Also gives the visitor's pid in the job. Gives `None` to a process that has left the visitor to a keeper.
fn start(monitor: &UnixStream) -> anyhow::Result<Option<(Parent, i32)>> {
    close_others_on_exec()?;
    let streams = control::receive_descriptors(monitor)?.context("no streams were sent")?;
    let Visit { pid_namespace, job, program, terminal, step_user } = control::receive(monitor)?;
    let (mut job, is_step) = (Arc::into_inner(job).expect("it was just decoded"), step_user.is_some());
    job.user = step_user.unwrap_or(job.user);
    let name = home::EarlyName::for_job(&job);
    let program = if is_step { program } else { with_variables_of(&job.program, program) };
    let launch = Launch { program, terminal, script: None, batch: None, resumes: false, ..job };
    rustix::process::setsid()?;
    priority::return_to_normal()?;
    limits::limit_processes(launch.bounds)?;
    // The job's `/proc` does not know our pids.
    let own_root = File::open("/")?;
    enter(pid_namespace)?;
    if is_step {
        drop(own_root);
        return Ok(match step_keeper::fork()? {
            Forked::Caller => None,
            Forked::Keeper(keeper) => Some(keeper.visitor()).map(|pid| (Parent::Keeper(keeper), pid)),
            Forked::Visitor { go } => become_visitor(launch, name, streams, go),
        });
    }
    let (streams, terminal) = privileges::as_user(&launch.user, || match terminal {
        Some(size) => Ok(Terminal::open(streams, size).map(|(streams, terminal)| (streams, Some(terminal)))?),
        None => Ok((streams, None)),
    })?;
    let (wait_for_go, go) = io::pipe()?;
    let Some(pid) = fork_single_threaded()? else {
        drop((go, terminal, own_root));
        become_visitor(launch, name, streams, wait_for_go)
    };
    change_root(own_root)?;
    let pid_in_job = Tracee(pid).pid_namespace()?.id_of(pid)?;
    let visitor = Visitor { pid: Pid::from_raw(pid).expect("a child has a pid"), go, terminal };
    Ok(Some((Parent::Outside(visitor), pid_in_job)))
}

/// The visitor has its caller's environment, but what describes a job is this job's.
fn with_variables_of(job: &Program, mut visitor: Program) -> Program {
    let is_about_a_job = |(key, _): &(std::ffi::OsString, _)| {
        ["SLURM", "SPLITKERNEL_"].iter().any(|start| key.as_encoded_bytes().starts_with(start.as_bytes()))
    };
    visitor.environment.retain(|variable| !is_about_a_job(variable));
    visitor.environment.extend(job.environment.iter().filter(|it| is_about_a_job(it)).cloned());
    visitor.set_variable("TMPDIR", job.variable("TMPDIR"));
    visitor
}

fn enter(pid_namespace: u64) -> anyhow::Result<()> {
    let is_init = |&pid: &u32| {
        pid_namespace_of(pid as i32).is_ok_and(|namespace| namespace == pid_namespace)
            && procfs::read(pid, "status")
                .lines()
                .any(|line| line.starts_with("NSpid:") && line.ends_with("\t1"))
    };
    let init = procfs::numbers_in("/proc").find(is_init).context("it has ended")?;
    cgroup::join_that_of(init).context("cannot join its cgroup")?;
    let open = |name: &str| File::open(format!("/proc/{init}/{name}"));
    let root = open("root")?;
    for namespace in
        ["ns/pid", "ns/ipc", "ns/uts", "ns/net", "ns/cgroup", "ns/time_for_children", "ns/mnt"].map(open)
    {
        setns(namespace?, CloneFlags::empty()).context("cannot enter its namespaces")?;
    }
    Ok(change_root(root)?)
}

fn change_root(root: File) -> rustix::io::Result<()> {
    rustix::process::fchdir(root).and_then(|()| rustix::process::chroot("."))
}

fn become_visitor(mut launch: Launch, name: home::EarlyName, streams: [OwnedFd; 3], go: io::PipeReader) -> ! {
    // It does nothing in the job before it has been admitted.
    _ = rustix::io::retry_on_intr(|| rustix::event::poll(&mut [PollFd::new(&go, PollFlags::IN)], None));
    let home = home::find(&launch, name).unwrap_or_else(|_| "/tmp".into());
    launch.program.set_variable("HOME", Some(home));
    rustix::process::umask(rustix::fs::Mode::from_bits_truncate(launch.program.umask));
    match privileges::as_user(&launch.user, || program::enter_directory(&launch.program)) {
        Ok(warning) => program::become_program(&launch, streams, go, warning.as_slice()),
        Err(error) => {
            _ = rustix::io::write(&streams[2], format!("splitkernel: {error:#}\n").as_bytes());
            std::process::exit(125)
        }
    }
}

impl Visitor {
    /// Returns once it has ended, or has been killed because the monitor has given it up.
    fn follow(mut self, monitor: &UnixStream) -> anyhow::Result<Exit> {
        let served = self.serve(monitor);
        // As under Slurm, what it leaves behind in its process group ends with it.
        [-self.pid.as_raw_pid(), self.pid.as_raw_pid()]
            .into_iter()
            .for_each(|it| _ = send_signal(it, libc::SIGKILL));
        let ended =
            rustix::io::retry_on_intr(|| rustix::process::waitpid(Some(self.pid), WaitOptions::empty()))?;
        served?;
        self.terminal.into_iter().for_each(Terminal::finish);
        let (_, status) = ended.context("it has no status")?;
        Ok(exit_of(status).unwrap_or(Exit::KILLED))
    }

    fn serve(&mut self, monitor: &UnixStream) -> io::Result<()> {
        let end = pidfd_open(self.pid, PidfdFlags::empty())?;
        loop {
            let mut sources = vec![PollFd::new(&end, PollFlags::IN), PollFd::new(monitor, PollFlags::IN)];
            sources.extend(self.terminal.iter().flat_map(Terminal::awaited));
            rustix::io::retry_on_intr(|| rustix::event::poll(&mut sources, None))?;
            let [has_ended, has_message] = [0, 1].map(|place| !sources[place].revents().is_empty());
            if has_ended {
                return Ok(());
            }
            match has_message.then(|| control::receive(monitor)).transpose()? {
                Some(ToInit::Go) => self.go.write_all(&[0])?,
                Some(ToInit::Resize(size)) => self.terminal.iter().for_each(|terminal| terminal.resize(size)),
                _ => {}
            }
            self.terminal.take_if(|terminal| !terminal.copy());
        }
    }
}
