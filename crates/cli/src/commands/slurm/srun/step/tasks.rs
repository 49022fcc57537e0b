//! The processes that one `srun` starts and waits for.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use sk_compute::{FileNaming, is_job_terminating};
use sk_protocol::job::{Exit, Program, TaskUsage};
use sk_sys::launch::{send_signal, try_reap};
use sk_sys::tripwire::Tripwire;
use tokio::net::unix::pipe;
use tokio::signal::unix::{Signal, SignalKind, signal};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::streams::{Streams, copy_lines};
use crate::job::signals::Signals;
use crate::output;

/// How long to wait for further output once the tasks have ended. A daemon of theirs may hold their pipes for ever.
const LAST_OUTPUT_TIMEOUT: Duration = Duration::from_secs(5);
const TICK: Duration = Duration::from_millis(250);
/// A tick that takes longer has met a suspension or a move of the job, and counts only for this much.
const LONGEST_TICK: Duration = Duration::from_secs(1);
const GROUP_POLL: Duration = Duration::from_millis(50);

pub struct Children {
    streams: Streams,
    signals: Signals,
    /// Each child leads a process group.
    groups: Groups,
    /// If we are killed, so are they.
    tripwires: Vec<Arc<Tripwire>>,
    inputs: Vec<(pipe::Sender, Arc<Tripwire>)>,
    ends: JoinSet<End>,
    copies: JoinSet<io::Result<()>>,
    /// What tasks write to without our help. Closing a rack's file tells of any write to it that has failed.
    handed_over: Vec<File>,
    cut_off: watch::Sender<bool>,
}

struct End {
    pid: i32,
    /// `None` for the relay of another node's tasks.
    rank: Option<u32>,
    status: io::Result<ExitStatus>,
    usage: TaskUsage,
}

/// When a step's tasks are ended before they have ended by themselves.
#[derive(Clone, Copy)]
pub struct Patience {
    pub time_limit: Option<Duration>,
    /// For the other tasks, once one has ended.
    pub after_first_end: Option<Duration>,
    pub ends_on_failure: bool,
    /// Between `SIGTERM` and `SIGKILL`.
    pub kill_wait: Duration,
}

pub struct Ending {
    /// The highest, where a signal counts as its number plus 128.
    pub exit: Exit,
    pub is_overdue: bool,
    /// Of the tasks on this node.
    pub usage: TaskUsage,
}

/// Killed when dropped, so that a step which fails to start leaves nothing behind.
#[derive(Default)]
struct Groups(Vec<i32>);

impl Groups {
    fn signal(&self, signal: i32) {
        self.0.iter().for_each(|group| _ = send_signal(-group, signal));
    }
}

/// A signal that is due once the job has run for some time. The job's clocks go on while it is suspended, so this counts ticks.
struct Blow {
    signal: i32,
    left: Duration,
    counted_until: Instant,
}

impl Blow {
    fn after(left: Duration, signal: i32) -> Self {
        Self { signal, left, counted_until: Instant::now() }
    }

    /// Safe to cancel.
    async fn falls(&mut self) -> i32 {
        while !self.left.is_zero() {
            sleep_until(self.counted_until + self.left.min(TICK)).await;
            let tick = std::mem::replace(&mut self.counted_until, Instant::now()).elapsed();
            self.left = self.left.saturating_sub(tick.min(LONGEST_TICK));
        }
        self.signal
    }
}

/// Tokio's own way to wait takes a pidfd, with which the job could be neither moved nor given a checkpoint.
async fn wait_for(pid: i32, rank: Option<u32>, mut deaths: Signal) -> End {
    loop {
        if let Some(reaped) = try_reap(pid).transpose() {
            let usage = reaped.as_ref().ok().filter(|_| rank.is_some()).map(|(_, usage)| usage_of(usage));
            return End {
                pid,
                rank,
                status: reaped.map(|(status, _)| status),
                usage: usage.unwrap_or_default(),
            };
        }
        // No signal comes if our caller has blocked `SIGCHLD`.
        _ = tokio::time::timeout(Duration::from_secs(1), deaths.recv()).await;
    }
}

fn usage_of(task: &libc::rusage) -> TaskUsage {
    let ms = |time: libc::timeval| (time.tv_sec * 1000 + time.tv_usec / 1000) as u64;
    let bytes = (task.ru_maxrss as u64) << 10;
    TaskUsage {
        user_ms: ms(task.ru_utime),
        system_ms: ms(task.ru_stime),
        largest_bytes: bytes,
        total_bytes: bytes,
    }
}

/// Kills what a task has left behind, once that has had `time` to end by itself.
async fn end_group(group: i32, time: Duration) {
    let (_killed, deadline) = (Groups(vec![group]), Instant::now() + time);
    while Instant::now() < deadline && send_signal(-group, 0).is_ok() {
        tokio::time::sleep(GROUP_POLL).await;
    }
}

impl Drop for Groups {
    fn drop(&mut self) {
        self.signal(libc::SIGKILL);
    }
}

impl Children {
    pub fn new(streams: Streams, ignored_signals: u64) -> io::Result<Self> {
        let (groups, tripwires, inputs, ends, copies, cut_off) = Default::default();
        Ok(Self {
            streams,
            signals: Signals::catch(ignored_signals)?,
            groups,
            tripwires,
            inputs,
            ends,
            copies,
            handed_over: Vec::new(),
            cut_off,
        })
    }

    pub fn start_task(&mut self, program: &Program, naming: &FileNaming) -> Result<()> {
        self.start(program, Some(naming))
    }

    pub fn start_relay(&mut self, program: &Program) -> Result<()> {
        self.start(program, None)
    }

    fn start(&mut self, program: &Program, task: Option<&FileNaming>) -> Result<()> {
        let ([output, error], prefix) = (self.streams.outputs_for(task)?, self.streams.prefix_for(task));
        let mut command = Command::new(&program.arguments[0]);
        command.args(&program.arguments[1..]).env_clear().envs(program.environment.iter().cloned());
        let (input, feed) = self.streams.input_for(task)?;
        command.process_group(0).stdin(input);
        let tripwire = Arc::new(Tripwire::for_child(&mut command, feed.as_ref().map(AsFd::as_fd))?);
        match prefix {
            Some(_) => command.stdout(Stdio::piped()).stderr(Stdio::piped()),
            None => command.stdout(output.try_clone()?).stderr(error.try_clone()?),
        };
        let deaths = signal(SignalKind::child())?;
        let mut child =
            command.spawn().with_context(|| format!("cannot run {}", program.arguments[0].display()))?;
        if let Some(((prefix, stdout), stderr)) = prefix.zip(child.stdout.take()).zip(child.stderr.take()) {
            let [stdout, stderr] = [stdout.into(), stderr.into()].map(pipe::Receiver::from_owned_fd);
            self.copies.spawn(copy_lines(stdout?, output, prefix.clone(), self.cut_off.subscribe()));
            self.copies.spawn(copy_lines(stderr?, error, prefix, self.cut_off.subscribe()));
        } else {
            self.handed_over.extend([output, error]);
        }
        let (pid, rank) = (child.id() as i32, task.map(|naming| naming.rank));
        self.groups.0.push(pid);
        self.inputs.extend(feed.map(|feed| (feed, tripwire.clone())));
        self.tripwires.push(tripwire);
        self.ends.spawn(wait_for(pid, rank, deaths));
        Ok(())
    }

    /// Passes signals on until all have ended.
    pub async fn wait(mut self, patience: Patience) -> Ending {
        let Patience { time_limit: limit, mut after_first_end, ends_on_failure, kill_wait } = patience;
        let (mut usage, mut is_overdue, mut last_call) = (TaskUsage::default(), false, None::<Blow>);
        let mut broadcast = std::pin::pin!(self.streams.broadcast(self.inputs).fuse());
        let (mut next_blow, mut worst_signal) = (limit.map(|limit| Blow::after(limit, libc::SIGTERM)), None);
        let (mut highest, mut is_ending) = (0, false);
        let (mut has_sent_term, mut leftovers) = (false, JoinSet::new());
        loop {
            tokio::select! {
                end = self.ends.join_next() => {
                    let Some(Ok(end)) = end else { break };
                    self.groups.0.retain(|&group| group != end.pid);
                    // As under Slurm, what a task leaves behind ends with it. But a shell dies of `SIGTERM` at once, while
                    // its programs may still be saving their work.
                    let is_asked_to_end = has_sent_term || is_job_terminating();
                    leftovers.spawn(end_group(end.pid, if is_asked_to_end { kill_wait } else { Duration::ZERO }));
                    usage = usage.plus(end.usage);
                    last_call = last_call.or(after_first_end.take().map(|time| Blow::after(time, libc::SIGKILL)));
                    let code = end.report();
                    highest = highest.max(code);
                    let signal = end.status.ok().and_then(|status| status.signal());
                    worst_signal = worst_signal.max(signal);
                    let lost_a_node = end.rank.is_none() && signal.is_some();
                    if !is_ending && !is_job_terminating() && (lost_a_node || (ends_on_failure && code > 0)) {
                        (is_ending, next_blow) = (true, Some(Blow::after(Duration::ZERO, libc::SIGTERM)));
                    }
                }
                Err(error) = &mut broadcast => {
                    output::notice(format_args!("the step's input could not be read: {error}"));
                    highest = highest.max(1);
                    (is_ending, next_blow) = (true, Some(Blow::after(Duration::ZERO, libc::SIGKILL)));
                }
                signal = self.signals.next() => {
                    has_sent_term |= signal == libc::SIGTERM;
                    self.groups.signal(signal);
                    self.signals.follow(signal);
                }
                Some(signal) = async { Some(last_call.as_mut()?.falls().await) } => {
                    output::notice("the step's first task has ended, and --wait has run out for the others");
                    (is_ending, last_call) = (true, None);
                    self.groups.signal(signal);
                }
                Some(signal) = async { Some(next_blow.as_mut()?.falls().await) } => {
                    if !std::mem::replace(&mut is_ending, true) {
                        output::notice("the step reached its time limit");
                        (highest, is_overdue) = (highest.max(1), true);
                    }
                    has_sent_term |= signal == libc::SIGTERM;
                    self.groups.signal(signal);
                    next_blow = (signal == libc::SIGTERM).then(|| Blow::after(kill_wait, libc::SIGKILL));
                }
            }
        }
        leftovers.join_all().await;
        for file in self.handed_over {
            self.copies.spawn(async { output::flush(file) });
        }
        tokio::spawn(async move {
            tokio::time::sleep(LAST_OUTPUT_TIMEOUT).await;
            self.cut_off.send_replace(true)
        });
        while let Some(copied) = self.copies.join_next().await {
            if let Ok(Err(error)) = copied
                && error.kind() != io::ErrorKind::BrokenPipe
            {
                output::notice(format_args!("the step's output could not be written: {error}"));
                highest = highest.max(1);
            }
        }
        let exit = worst_signal
            .filter(|signal| 128 + signal == i32::from(highest))
            .map_or(Exit::Code(highest.into()), Exit::Signal);
        Ending { exit, is_overdue, usage }
    }
}

impl End {
    /// Tells of a task's failure, and gives its code. Another node has told of its own.
    fn report(&self) -> u8 {
        let Ok(status) = self.status else { return 1 };
        if let Some(rank) = self.rank.filter(|_| !status.success() && status.signal() != Some(libc::SIGPIPE))
        {
            output::notice(format_args!("task {rank} failed with {status}"));
        }
        status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8
    }
}
