//! Starts a step's tasks and relays, and waits until all its processes are gone.

use std::collections::HashMap;
use std::ffi::OsString;
use std::io;
use std::os::fd::AsFd;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::FutureExt;
use rustix::fs::Access;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use sk_compute::step_thread::StepThread;
use sk_compute::{FileNaming, is_job_terminating};
use sk_protocol::job::{Exit, Program, TaskUsage};
use sk_sys::tripwire::Tripwire;
use tokio::net::unix::pipe;
use tokio::time::{Instant, sleep_until};

use super::copying::{Copied, Copies};
use super::family::{Family, LONGEST_PAUSE};
use super::streams::Streams;
use crate::job::signals::Signals;

const TICK: Duration = Duration::from_millis(250);
/// A tick that takes longer has met a suspension or a move of the job, and counts only for this much.
const LONGEST_TICK: Duration = Duration::from_secs(1);
/// No signal tells of the end of a process that is not our child. So we look again, after ever longer pauses.
const FIRST_PAUSE: Duration = Duration::from_millis(20);
/// What `execvp` searches if there is no `PATH`.
const DEFAULT_PATH: &str = "/bin:/usr/bin";

pub struct Children {
    streams: Streams,
    signals: Signals,
    family: Family,
    thread: StepThread,
    /// Each child leads a process group. If we are killed, so are those.
    tripwires: Vec<Arc<Tripwire>>,
    inputs: Vec<(pipe::Sender, Arc<Tripwire>)>,
    copies: Copies,
    /// By rank.
    copied: HashMap<u32, Vec<Copied>>,
    /// Our caller's, which the children get. Our own is raised, since each child takes several descriptors.
    descriptor_limit: Rlimit,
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

impl Children {
    pub fn new(streams: Streams, ignored_signals: u64) -> io::Result<Self> {
        let descriptor_limit = getrlimit(Resource::Nofile);
        _ = setrlimit(Resource::Nofile, Rlimit { current: descriptor_limit.maximum, ..descriptor_limit });
        let (tripwires, inputs, copied) = Default::default();
        Ok(Self {
            streams,
            signals: Signals::catch(ignored_signals)?,
            family: Family::new()?,
            thread: StepThread::start()?,
            tripwires,
            inputs,
            copies: Copies::new()?,
            copied,
            descriptor_limit,
        })
    }

    pub fn start_task(&mut self, program: &Program, naming: &FileNaming) -> Result<()> {
        self.start(program, Some(naming))
    }

    pub fn start_relay(&mut self, program: &Program) -> Result<()> {
        self.start(program, None)
    }

    fn start(&mut self, program: &Program, task: Option<&FileNaming>) -> Result<()> {
        let (mut command, rank) = (Command::new(find_program(program)), task.map(|naming| naming.rank));
        command.args(&program.arguments[1..]).env_clear().envs(program.environment.iter().cloned());
        let mut outputs = Vec::new();
        for (file, lines) in self.streams.outputs_for(task)? {
            let Some(lines) = lines else {
                outputs.push(file.try_clone()?.into());
                self.copies.check_at_end(file);
                continue;
            };
            let (reader, writer) = io::pipe()?;
            outputs.push(writer.into());
            let copied = self.copies.start(reader.into(), file, lines)?;
            rank.inspect(|&rank| self.copied.entry(rank).or_default().push(copied));
        }
        let [output, error]: [std::os::fd::OwnedFd; 2] = outputs.try_into().expect("there are two");
        let (input, feed) = self.streams.input_for(task)?;
        command.process_group(0).stdin(input).stdout(output).stderr(error);
        let tripwire = Arc::new(Tripwire::for_child(&mut command, feed.as_ref().map(AsFd::as_fd))?);
        sk_sys::launch::limit_descriptors(&mut command, self.descriptor_limit);
        let child =
            command.spawn().with_context(|| format!("cannot run {}", program.arguments[0].display()))?;
        self.family.add(child.id() as i32, rank);
        self.inputs.extend(feed.map(|feed| (feed, tripwire.clone())));
        self.tripwires.push(tripwire);
        Ok(())
    }

    /// Call it once all have been started.
    pub fn show_number(&self, number: u32) -> io::Result<()> {
        self.thread.show_number(number)
    }

    /// For a step that could not start all its tasks. Returns once the others are gone.
    pub async fn abandon(mut self) {
        while self.family.has_tasks_or_relays() || self.family.has_leftovers(false) {
            self.family.signal(libc::SIGKILL);
            self.family.await_death(LONGEST_PAUSE).await;
            self.family.reap();
        }
        self.copies.finish().await;
    }

    /// Passes signals on until all the step's processes are gone, on every node, and their output has been passed on.
    pub async fn wait(self, patience: Patience) -> Ending {
        let Self {
            streams,
            mut signals,
            mut family,
            thread,
            inputs,
            mut copies,
            mut copied,
            tripwires: _armed,
            ..
        } = self;
        let Patience { time_limit: limit, mut after_first_end, ends_on_failure, kill_wait } = patience;
        let (mut usage, mut is_overdue, mut last_call) = (TaskUsage::default(), false, None::<Blow>);
        let mut broadcast = std::pin::pin!(streams.broadcast(inputs).fuse());
        let (mut next_blow, mut worst_signal) = (limit.map(|limit| Blow::after(limit, libc::SIGTERM)), None);
        let (mut highest, mut is_ending, mut sent) = (0, false, Vec::new());
        let (mut leftovers, mut caught) = (Leftovers::new(family.has_tasks(), kill_wait), Vec::new());
        loop {
            for end in family.reap() {
                usage = usage.plus(end.usage);
                last_call = last_call.or(after_first_end.take().map(|time| Blow::after(time, libc::SIGKILL)));
                let last_words = end.rank.and_then(|rank| copied.remove(&rank)).unwrap_or_default();
                end.complaint().into_iter().for_each(|it| copies.notice(it, last_words.clone()));
                highest = highest.max(end.code());
                worst_signal = worst_signal.max(end.status.signal());
                let lost_a_node = end.rank.is_none() && end.status.signal().is_some();
                if !is_ending && !is_job_terminating() && (lost_a_node || (ends_on_failure && end.code() > 0))
                {
                    (is_ending, next_blow) = (true, Some(Blow::after(Duration::ZERO, libc::SIGTERM)));
                }
            }
            let pause = leftovers.clear(&family, &sent);
            if pause.is_none() && !family.has_tasks_or_relays() {
                break;
            }
            let signal = tokio::select! {
                () = family.await_death(pause.unwrap_or(LONGEST_PAUSE)) => continue,
                () = leftovers.grace_ends() => continue,
                Err(error) = &mut broadcast => {
                    copies.notice(format!("the step's input could not be read: {error}"), Vec::new());
                    (is_ending, highest) = (true, highest.max(1));
                    libc::SIGKILL
                }
                signal = signals.next() => {
                    if signals.is_fatal(signal) && !caught.contains(&signal) {
                        caught.push(signal);
                    }
                    signal
                }
                Some(signal) = async { Some(last_call.as_mut()?.falls().await) } => {
                    copies.notice("the step's first task has ended, and --wait has run out for the others".into(), Vec::new());
                    (is_ending, last_call) = (true, None);
                    signal
                }
                Some(signal) = async { Some(next_blow.as_mut()?.falls().await) } => {
                    if !std::mem::replace(&mut is_ending, true) {
                        copies.notice("the step reached its time limit".into(), Vec::new());
                        (highest, is_overdue) = (highest.max(1), true);
                    }
                    next_blow = (signal == libc::SIGTERM).then(|| Blow::after(kill_wait, libc::SIGKILL));
                    signal
                }
            };
            if !sent.contains(&signal) {
                sent.push(signal);
            }
            family.signal(signal);
            signals.follow(signal);
        }
        // A pipeline can succeed without its first stage. As under Slurm, such a step has failed all the same.
        let killed = 128 + libc::SIGKILL as u8;
        if thread.has_lost_a_process() && std::mem::replace(&mut highest, killed) != killed {
            copies.notice("the step ran out of memory, and lost a process".into(), Vec::new());
        }
        let killer = caught.into_iter().find(|&it| 128 + it == i32::from(highest));
        match deliver_output(&mut copies, &mut signals, killer).await {
            Ok(is_complete) => highest = highest.max((!is_complete).into()),
            Err(signal) => return Ending { exit: Exit::Signal(signal), is_overdue, usage },
        }
        let exit = worst_signal
            .filter(|signal| 128 + signal == i32::from(highest))
            .map_or(Exit::Code(highest.into()), Exit::Signal);
        Ending { exit, is_overdue, usage }
    }
}

/// What this node's tasks leave behind. As under Slurm, it ends with the last of them.
struct Leftovers {
    may_exist: bool,
    /// A shell dies of `SIGTERM` at once, while its programs may still be saving their work. They get this long.
    kill_wait: Duration,
    grace: Option<Blow>,
    pause: Duration,
}

impl Leftovers {
    fn new(may_exist: bool, kill_wait: Duration) -> Self {
        Self { may_exist, kill_wait, grace: None, pause: FIRST_PAUSE }
    }

    /// Kills them if it is time, given the signals that the step has been `sent`. If there are any, it says when to look again.
    fn clear(&mut self, family: &Family, sent: &[i32]) -> Option<Duration> {
        if !self.may_exist || family.has_tasks() {
            return None;
        }
        let is_asked_to_end = sent.contains(&libc::SIGTERM) || is_job_terminating();
        let grace = self.grace.get_or_insert_with(|| Blow::after(self.kill_wait, libc::SIGKILL));
        if !is_asked_to_end || sent.contains(&libc::SIGKILL) {
            grace.left = Duration::ZERO;
        }
        self.may_exist = family.has_leftovers(grace.left.is_zero());
        self.pause = LONGEST_PAUSE.min(self.pause * 2);
        self.may_exist.then_some(self.pause)
    }

    /// Safe to cancel.
    async fn grace_ends(&mut self) {
        match self.grace.as_mut().filter(|grace| self.may_exist && !grace.left.is_zero()) {
            Some(grace) => drop(grace.falls().await),
            None => std::future::pending().await,
        }
    }
}

/// Gives whether all the output could be written. Whoever has killed our tasks may wait for our end without reading, so
/// then we give up on a reader that takes nothing. The error is that signal.
async fn deliver_output(
    copies: &mut Copies,
    signals: &mut Signals,
    killer: Option<i32>,
) -> Result<bool, i32> {
    let stalls = copies.stalls();
    let give_up = async {
        let signal = match killer {
            Some(signal) => signal,
            None => signals.next_fatal().await,
        };
        stalls.await;
        signal
    };
    tokio::select! {
        is_complete = copies.finish() => Ok(is_complete),
        signal = give_up => Err(signal),
    }
}

/// As under Slurm, the working folder is searched after `PATH`.
fn find_program(program: &Program) -> OsString {
    let name = &program.arguments[0];
    let can_run = |path: &Path| path.is_file() && rustix::fs::access(path, Access::EXEC_OK).is_ok();
    let mut folders = std::env::split_paths(program.variable("PATH").unwrap_or(DEFAULT_PATH.as_ref()));
    let is_only_here = !name.as_encoded_bytes().contains(&b'/')
        && !folders.any(|folder| can_run(&folder.join(name)))
        && can_run(name.as_ref());
    if is_only_here { Path::new(".").join(name).into() } else { name.clone() }
}
