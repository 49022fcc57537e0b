//! `sk-step`: the parent of a step's part in a job that outlasts the step, as `slurmstepd` is under Slurm.
//!
//! It is a subreaper, so the step's processes are exactly its descendants. That is how pid 1 finds them for a signal, and
//! how they all end with the step. Its own parent is pid 1, which thus gets their CPU time.

use std::io::{self, Write};
use std::os::unix::net::UnixStream;

use nix::sys::signal::{SIGCHLD, SigSet};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags, Timespec};
use rustix::process::{Pid, WaitOptions};
use sk_protocol::job::Exit;
use sk_sandbox::termination::is_job_terminating;
use sk_sys::launch::{fork_single_threaded, send_signal};

use super::{any_child, exit_of, keep_job_out, privileges};
use crate::bounds::process_table::{STEP_KEEPER_NAME, processes};
use crate::control::{self, ToInit};

/// No signal tells that we have inherited a process, if its parent was not our child.
const KILL_PERIOD: Timespec = Timespec { tv_sec: 0, tv_nsec: 50_000_000 };

pub struct Keeper {
    visitor: i32,
    /// The visitor waits for a byte here.
    go: io::PipeWriter,
    deaths: SignalFd,
    exit: Option<Exit>,
}

pub enum Forked {
    Caller,
    Keeper(Keeper),
    Visitor { go: io::PipeReader },
}

/// For a caller that has entered the job's namespaces. It forks twice, so that the keeper is an orphan.
pub fn fork() -> anyhow::Result<Forked> {
    if let Some(child) = fork_single_threaded()? {
        rustix::io::retry_on_intr(|| rustix::process::waitpid(Pid::from_raw(child), WaitOptions::empty()))?;
        return Ok(Forked::Caller);
    }
    if fork_single_threaded()?.is_some() {
        return Ok(Forked::Caller);
    }
    rustix::process::set_child_subreaper(Some(rustix::process::getpid()))?;
    SigSet::all().thread_block()?;
    let (wait_for_go, go) = io::pipe()?;
    let Some(visitor) = fork_single_threaded()? else { return Ok(Forked::Visitor { go: wait_for_go }) };
    rustix::thread::set_name(STEP_KEEPER_NAME)?;
    keep_job_out()?;
    privileges::keep_only_kill()?;
    let deaths =
        SignalFd::with_flags(&SigSet::from(SIGCHLD), SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
    Ok(Forked::Keeper(Keeper { visitor, go, deaths, exit: None }))
}

impl Keeper {
    pub fn visitor(&self) -> i32 {
        self.visitor
    }

    /// Returns once all the step's processes are gone. They are killed when the visitor ends, or the monitor gives it up.
    /// Only if the job is terminating do they outlast the visitor, since they may still be saving their work.
    pub fn follow(mut self, monitor: &UnixStream) -> anyhow::Result<Exit> {
        let mut is_given_up = false;
        loop {
            let (has_children, mut is_killing) = (self.reap()?, is_given_up);
            if self.exit.is_some() || is_given_up {
                let children = if has_children { own_children() } else { Vec::new() };
                if let Some(exit) = self.exit.filter(|_| children.is_empty()) {
                    return Ok(exit);
                }
                is_killing |= !is_job_terminating();
                children.into_iter().filter(|_| is_killing).for_each(|it| _ = send_signal(it, libc::SIGKILL));
            }
            let mut sources = vec![PollFd::new(&self.deaths, PollFlags::IN)];
            sources.extend((!is_given_up).then(|| PollFd::new(monitor, PollFlags::IN)));
            rustix::io::retry_on_intr(|| {
                rustix::event::poll(&mut sources, is_killing.then_some(&KILL_PERIOD))
            })?;
            if sources.get(1).is_some_and(|monitor| !monitor.revents().is_empty()) {
                match control::receive(monitor) {
                    Ok(ToInit::Go) => _ = self.go.write_all(&[0]),
                    Ok(_) => {}
                    Err(_) => is_given_up = true,
                }
            }
        }
    }

    /// Returns whether any child is left.
    fn reap(&mut self) -> io::Result<bool> {
        while self.deaths.read_signal()?.is_some() {}
        loop {
            match rustix::process::wait(any_child() | WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if pid.as_raw_pid() == self.visitor => self.exit = exit_of(status),
                Ok(Some(_)) => {}
                Ok(None) => return Ok(true),
                Err(rustix::io::Errno::CHILD) => return Ok(false),
                Err(error) => return Err(error.into()),
            }
        }
    }
}

/// The pager's agents are left out. They end with the processes that they serve, and killing one kills the job.
fn own_children() -> Vec<i32> {
    let own = std::process::id() as i32;
    processes().into_iter().filter(|it| it.parent == own && !it.is_agent()).map(|it| it.pid).collect()
}
