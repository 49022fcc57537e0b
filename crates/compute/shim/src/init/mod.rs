//! `job-init`: pid 1 of a job, which its shim forks.
//!
//! It builds the job's view of the file system, starts the program, reaps orphans and passes signals on.
//! When it dies the kernel kills the whole job, and it dies with its shim. It is not paged, so it has no
//! runtime and one small buffer. Its only other thread keeps the job in `pids` of its own.

mod clocks;
mod container;
mod environment;
mod home;
mod host;
mod log;
mod login;
mod mounts;
mod notice;
mod output;
mod parent;
mod pids;
mod privileges;
mod program;
mod replay;
mod root;
mod saved_inodes;
mod signals;
mod step_keeper;
mod terminal;
mod visitor;

use std::io::{self, Write};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};

use anyhow::Context;
use nix::sys::signal::{SIGCHLD, SigSet};
use nix::sys::signalfd::{SfdFlags, SignalFd};
use rustix::event::{PollFd, PollFlags};
use rustix::io::Errno;
use rustix::process::{DumpableBehavior, Signal, WaitOptions, WaitStatus};
use sk_manifest::Seed;
use sk_protocol::ids::JobId;
use sk_protocol::job::{Exit, Recipients, kill_message};
use sk_sys::launch::{close_others_on_exec, reset_signals, send_signal};

use self::log::PlannedLog;
pub use self::login::job_login;
use self::output::Outputs;
use self::parent::Parent;
use self::pids::{PidAllocator, PidFiles};
use self::replay::Replay;
use self::terminal::Terminal;
pub use self::visitor::job_visit;
use crate::announcements::Announcer;
use crate::bounds::cgroup;
use crate::control::{self, FromInit, Launch, OutputMark, ToInit};
use crate::out_of_memory::KillNotices;

/// Must be called before any thread is started.
pub fn job_init(
    monitor: &UnixStream,
    pid_requests: UnixStream,
    shim: &Announcer,
    kills: KillNotices,
    cgroup: Option<&Path>,
) -> ! {
    let last_word =
        match start(monitor, pid_requests, kills, cgroup).and_then(|init| init.serve(monitor, shim)) {
            Ok(exit) => FromInit::Ended(exit),
            Err(error) => FromInit::Failed(format!("{error:#}")),
        };
    std::process::exit(control::send(monitor, &last_word).is_err().into())
}

/// `splitkernel job-idle`: the first process of a sandbox, which ends only by `SIGKILL`.
pub fn job_idle() -> ! {
    _ = rustix::thread::set_name(c"job-idle");
    loop {
        std::thread::park();
    }
}

struct Init {
    job: JobId,
    kills: KillNotices,
    /// Why the latest process was killed for want of memory.
    oom_reason: Option<String>,
    first_process: i32,
    parent: Parent,
    runs_script: bool,
    /// The first process waits for a byte here.
    go: io::PipeWriter,
    deaths: SignalFd,
    /// Until it is made, we keep the privileges that this takes.
    log: Option<PlannedLog>,
    /// The log's place below the folder of logs.
    log_path: PathBuf,
    /// It is there until it has been made, if the job's checkpoint is from an earlier attempt.
    replay: Option<Replay>,
    outputs: Outputs,
    terminal: Option<Terminal>,
    /// The files of a container image that are bound one by one. Unlike a descriptor, a mount does not keep a replaced file.
    _image_files: Vec<std::fs::File>,
}

fn start(
    monitor: &UnixStream,
    pid_requests: UnixStream,
    kills: KillNotices,
    cgroup: Option<&Path>,
) -> anyhow::Result<Init> {
    die_with_shim()?;
    rustix::thread::set_name(c"job-init")?;
    cgroup.map(cgroup::join).transpose().context("cannot join its cgroup")?;
    // It stays in the shim's session, since the pager's threads share the job's CPUs and must be able to yield to it.
    rustix::process::setpgid(None, None)?;
    close_others_on_exec()?;
    reset_signals(1 << (libc::SIGPIPE - 1));
    root::prepare()?;
    host::prepare()?;
    let pid_files = PidFiles::open()?;
    let attached_streams = control::receive_descriptors(monitor)?;
    let mut launch: Launch = control::receive(monitor)?;

    // The user's paths can reach our descriptors, as `/dev/stderr` does, and this one is the node's log.
    rustix::stdio::dup2_stderr(io::stdout())?;
    let seed: Option<Seed> = launch.resumes.then(|| control::receive(&pid_requests)).transpose()?;
    let log_path = launch.batch.as_ref().map(|batch| batch.log.clone()).unwrap_or_default();
    let replay = Replay::plan(&launch)?;
    if let Some(seed) = &seed {
        clocks::continue_from(seed.clocks).context("cannot set its clocks")?;
        let batch = launch.batch.as_mut().context("only a batch job can resume")?;
        (batch.append, batch.input) = ([true; 2], None);
        // Its processes have an input, a folder and signal handlers of their own by now.
        (launch.program.directory_is_required, launch.program.ignored_signals) = (false, 0);
    }
    let earlier = launch.output_mark.as_ref().map(|mark| output::reopen(mark, &launch.output_paths));
    let earlier = earlier.transpose().context("cannot open its output file again")?;
    let name = home::EarlyName::for_job(&launch);
    let shared = launch.shared_root.as_ref().map(crate::container_image::seed_for);
    let (mut warnings, _image_files) = root::enter(&launch, seed.as_ref().or(shared.as_ref()))?;
    match home::find(&launch, name) {
        Ok(home) => launch.program.set_variable("HOME", Some(home)),
        Err(error) => {
            // The caller's own may be the very folder that somebody else has prepared.
            launch.program.set_variable("HOME", Some("/tmp"));
            warnings.push(format!("warning: the job has no home on the rack, and gets /tmp: {error}"));
        }
    }
    rustix::process::umask(rustix::fs::Mode::from_bits_truncate(launch.program.umask));
    let (streams, outputs, terminal) = privileges::as_user(&launch.user, || {
        program::link_files_alias(&launch.program);
        warnings.extend(program::enter_directory(&launch.program)?);
        if let Some(batch) = &launch.batch {
            let (streams, outputs) = Outputs::open(batch, &launch.user, earlier)?;
            return Ok((streams, outputs, None));
        }
        let streams = attached_streams.context("no streams were sent")?;
        let Some(size) = launch.terminal else { return Ok((streams, Outputs::default(), None)) };
        let (streams, terminal) = Terminal::open(streams, size).context("cannot make a terminal")?;
        Ok((streams, Outputs::default(), Some(terminal)))
    })?;
    // The kernel forgets this whenever the user changes.
    die_with_shim()?;

    let child_signal = SigSet::from(SIGCHLD);
    child_signal.thread_block()?;
    let deaths = SignalFd::with_flags(&child_signal, SfdFlags::SFD_CLOEXEC | SfdFlags::SFD_NONBLOCK)?;
    let (wait_for_go, go) = io::pipe()?;
    let pids = PidAllocator::begin(pid_files, pid_requests, launch.attempt, seed.as_ref())
        .context("cannot give it pids")?;
    let Some((parent, first_process)) = Parent::fork(&launch.user)? else {
        drop(go);
        program::become_program(&launch, streams, wait_for_go, &warnings)
    };
    keep_job_out()?;
    pids.serve_in_background()?;
    control::send(monitor, &FromInit::Forked(outputs.inodes()))?;
    // Only now, when no path of the user's can reach it through our descriptors.
    let logs = control::receive_descriptors(monitor)?.map(|[logs]| logs);
    let log = logs.zip(launch.batch).map(|(logs, batch)| PlannedLog {
        logs,
        path: batch.log,
        limit: batch.log_limit,
        is_continued: launch.resumes && replay.is_none(),
        user: launch.user,
    });
    if log.is_none() {
        privileges::keep_only_kill()?;
    }
    Ok(Init {
        job: launch.attempt.job,
        kills,
        oom_reason: None,
        first_process,
        parent,
        runs_script: launch.script.is_some(),
        go,
        deaths,
        log,
        log_path,
        replay,
        outputs,
        terminal,
        _image_files,
    })
}

/// Keeps even a job of root's away from our descriptors.
fn keep_job_out() -> rustix::io::Result<()> {
    rustix::process::set_dumpable_behavior(DumpableBehavior::NotDumpable)
}

/// The end of the shim's namespace would come only with its last thread, which may be stuck.
fn die_with_shim() -> rustix::io::Result<()> {
    rustix::process::set_parent_process_death_signal(Some(Signal::KILL))
}

impl Init {
    /// Returns once every process is gone and has closed its files.
    fn serve(mut self, monitor: &UnixStream, shim: &Announcer) -> anyhow::Result<Exit> {
        let mut kill_reason = None;
        let exit = loop {
            let has_order = self.wait_for_work(monitor)?;
            self.pass_on_oom_kills(monitor)?;
            if has_order {
                match control::receive(monitor).context("the compute monitor is gone")? {
                    ToInit::Go => {
                        self.create_log()?;
                        _ = self.go.write_all(&[0]);
                    }
                    ToInit::Signal(signal) => {
                        shim.announce(signal, || signals::pass_on(self.first_process, signal))
                    }
                    ToInit::SignalTo(recipients, signal) => self.send(shim, recipients, signal),
                    ToInit::SignalStep { step, signal } => {
                        shim.announce(signal, || signals::send_to_step(step, signal))
                    }
                    ToInit::SignalVisitor { pid, signal } => {
                        shim.announce(signal, || signals::pass_on(pid, signal))
                    }
                    ToInit::RelayToVisitor { pid, relayed } => {
                        shim.announce(signals::number_of(relayed), || signals::relay_to_step_of(pid, relayed))
                    }
                    ToInit::Resize(size) => {
                        _ = self
                            .terminal
                            .as_ref()
                            .inspect(|it| shim.announce(libc::SIGWINCH, || it.resize(size)))
                    }
                    ToInit::Drain { printed_bytes } => {
                        self.outputs.drain()?;
                        let (log, spans) = (self.log_path.clone(), self.outputs.spans(&printed_bytes));
                        control::send(
                            monitor,
                            &FromInit::Drained(OutputMark { log, spans, ..Default::default() }),
                        )?;
                    }
                    ToInit::Replay => {
                        self.replay.take().map(|replay| replay.make(&mut self.outputs)).transpose()?;
                        control::send(monitor, &FromInit::OutputReady)?;
                    }
                    ToInit::BeginAgain { may_empty } => {
                        self.outputs.begin_again(may_empty)?;
                        control::send(monitor, &FromInit::OutputReady)?;
                    }
                    ToInit::Terminate(reason) => {
                        kill_reason = Some(reason);
                        sk_sandbox::termination::announce_termination();
                        self.send(shim, Recipients::All, libc::SIGTERM);
                        // A stopped process could not act on it.
                        _ = send_signal(-1, libc::SIGCONT);
                    }
                    ToInit::Kill(reason) => {
                        kill_reason = Some(reason);
                        break Exit::KILLED;
                    }
                }
            }
            if let Some(exit) = self.reap(kill_reason.is_some())? {
                break exit;
            }
            self.outputs.copy()?;
            self.terminal.take_if(|terminal| !terminal.copy());
        };
        self.pass_on_oom_kills(monitor)?;
        let oom_reason = self.oom_reason.take().map(|reason| kill_message(self.job, exit, &reason));
        if exit != Exit::KILLED {
            control::send(monitor, &FromInit::Exiting)?;
        } else if kill_reason.is_none() {
            kill_reason = ask_why_killed(monitor)?;
        }
        // As under Slurm, a job is over when its first process is.
        _ = send_signal(-1, libc::SIGKILL);
        while rustix::io::retry_on_intr(|| rustix::process::wait(any_child())).is_ok() {}
        self.create_log()?;
        self.terminal.into_iter().for_each(Terminal::finish);
        let last_line = kill_reason.or(oom_reason);
        self.outputs.finish(last_line.as_deref())?;
        if last_line.is_none() && self.outputs.log().is_some_and(|log| log.length() == 0) {
            control::send(monitor, &FromInit::LogIsEmpty)?;
        }
        Ok(exit)
    }

    fn pass_on_oom_kills(&mut self, monitor: &UnixStream) -> io::Result<()> {
        while let Some(reason) = self.kills.next() {
            control::send(monitor, &FromInit::OomKill(reason.clone()))?;
            self.oom_reason = Some(reason);
        }
        Ok(())
    }

    fn send(&self, shim: &Announcer, recipients: Recipients, signal: i32) {
        shim.announce(signal, || signals::send(self.first_process, self.runs_script, recipients, signal));
    }

    fn create_log(&mut self) -> anyhow::Result<()> {
        let Some(log) = self.log.take() else { return Ok(()) };
        self.replay.iter_mut().for_each(|replay| replay.open_log(&log.logs));
        self.outputs.give_log(log.create()?);
        // The kernel has forgotten both, since the user changed.
        die_with_shim()?;
        keep_job_out()?;
        Ok(privileges::keep_only_kill()?)
    }

    /// Returns whether the monitor has something to say.
    fn wait_for_work(&self, monitor: &UnixStream) -> io::Result<bool> {
        let sources = [monitor.as_fd(), self.deaths.as_fd(), self.kills.as_fd()]
            .into_iter()
            .chain(self.outputs.pipes());
        let mut sources: Vec<_> =
            sources.map(|source| PollFd::from_borrowed_fd(source, PollFlags::IN)).collect();
        sources.extend(self.terminal.iter().flat_map(Terminal::awaited));
        let timeout = self.outputs.time_to_publish().and_then(|left| left.try_into().ok());
        rustix::io::retry_on_intr(|| rustix::event::poll(&mut sources, timeout.as_ref()))?;
        Ok(!sources[0].revents().is_empty())
    }

    /// Returns how the job ended, if it has. A shell dies of `SIGTERM` at once, while its programs may still be saving
    /// their work. So a job that `is_terminating` ends only with its last process.
    fn reap(&self, is_terminating: bool) -> io::Result<Option<Exit>> {
        while self.deaths.read_signal()?.is_some() {
            self.parent.keep_running();
        }
        loop {
            match rustix::process::wait(any_child() | WaitOptions::NOHANG) {
                Ok(Some((pid, status))) if pid.as_raw_pid() == self.first_process && !is_terminating => {
                    return Ok(exit_of(status));
                }
                Ok(Some(_)) => {}
                Err(Errno::CHILD) => return Ok(Some(Exit::KILLED)),
                nothing => return Ok(nothing.map(|_| None)?),
            }
        }
    }
}

fn ask_why_killed(monitor: &UnixStream) -> io::Result<Option<String>> {
    control::send(monitor, &FromInit::Killed)?;
    loop {
        match control::receive(monitor)? {
            ToInit::Kill(reason) | ToInit::Terminate(reason) => return Ok(Some(reason)),
            ToInit::Go => return Ok(None),
            _ => {}
        }
    }
}

fn exit_of(status: WaitStatus) -> Option<Exit> {
    status.exit_status().map(Exit::Code).or(status.terminating_signal().map(Exit::Signal))
}

/// Pager tasks send no signal when they end, so only `__WALL` finds them.
fn any_child() -> WaitOptions {
    WaitOptions::from_bits_retain(libc::__WALL as u32)
}
