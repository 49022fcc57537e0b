//! Runs a command against the clock, looking at it as it goes.

use std::io::{Read, Seek};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process_group};

use super::results::Verdict;
use crate::harness::cleanup::Cleanup;

const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Calls `look` with the command's pid and age until it ends. `Right` here only means that it succeeded.
pub fn run(
    command: &mut Command,
    limit: Duration,
    mut look: impl FnMut(u32, Duration),
) -> Result<(f64, Verdict)> {
    let mut complaints = tempfile::tempfile()?;
    command.stdin(Stdio::null()).stderr(complaints.try_clone()?).process_group(0);
    let start = Instant::now();
    let mut child = command.spawn().with_context(|| format!("cannot start {command:?}"))?;
    let (pid, group) = (child.id(), Pid::from_child(&child));
    let kill = Cleanup::new(move || kill_process_group(group, Signal::KILL).unwrap_or_default());
    let (exited, exit) = mpsc::channel();
    let waiter = thread::spawn(move || exited.send((child.wait(), start.elapsed())));
    while start.elapsed() < limit {
        if let Ok((status, elapsed)) = exit.recv_timeout(LOOK_EVERY) {
            let (status, mut said) = (status?, String::new());
            complaints.rewind()?;
            complaints.take(2000).read_to_string(&mut said).ok();
            let verdict = match status.success() {
                true => Verdict::Right,
                false => Verdict::Failed(format!("{status} {}", said.trim())),
            };
            return Ok((elapsed.as_secs_f64(), verdict));
        }
        look(pid, start.elapsed());
    }
    drop(kill);
    waiter.join().ok();
    Ok((limit.as_secs_f64(), Verdict::TimedOut))
}
