//! `job-parent`: stands between pid 1 and the job's first process, so that `$PPID` differs from job to job.
//!
//! It does nothing but exit when its child has. It does not reap the child, which then passes to pid 1 with its status.

use std::io::{self, Read, Write};
use std::os::fd::OwnedFd;

use anyhow::Context;
use nix::sys::signal::SigSet;
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use rustix::thread::CapabilitySet;
use sk_protocol::job::User;
use sk_sys::launch::{exit_after, fork_single_threaded};

use super::{keep_job_out, privileges};

pub struct Parent(OwnedFd);

impl Parent {
    /// Forks the parent, and from it the first process. Gives the latter's pid to the caller, and `None` to that process.
    pub fn fork(user: &User) -> anyhow::Result<Option<(Self, i32)>> {
        let (mut from_parent, mut to_init) = io::pipe()?;
        let Some(parent) = fork_single_threaded()? else {
            match fork_first_process(user) {
                Ok(None) => return Ok(None),
                Ok(Some(child)) if to_init.write_all(&child.to_ne_bytes()).is_ok() => exit_after(child),
                _ => std::process::exit(125),
            }
        };
        drop(to_init);
        let parent = pidfd_open(Pid::from_raw(parent).expect("a child has a pid"), PidfdFlags::empty())?;
        let mut child = [0; 4];
        from_parent.read_exact(&mut child).context("cannot start its first process")?;
        Ok(Some((Self(parent), i32::from_ne_bytes(child))))
    }

    /// A `SIGSTOP` for all of the job's processes stops this one too, and it would then hide the job's end.
    pub fn keep_running(&self) {
        _ = pidfd_send_signal(&self.0, Signal::CONT);
    }
}

fn fork_first_process(user: &User) -> anyhow::Result<Option<i32>> {
    let child = fork_single_threaded()?;
    if child.is_some() {
        SigSet::all().thread_block()?;
        rustix::thread::set_name(c"job-parent")?;
        privileges::become_user(user)?;
        privileges::keep(CapabilitySet::empty())?;
        keep_job_out()?;
    }
    Ok(child)
}
