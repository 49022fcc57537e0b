//! `splitkernel run`

use std::ffi::OsString;
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use sk_protocol::ids::JobId;
use sk_protocol::job::{Exit, JobInfo, JobSpec, JobState, Outcome, Program, kill_message};
use sk_protocol::sharing::{HeldBy, JobChange};
use sk_sys::launch::die_of;

use crate::job::attached::Reached;
use crate::job::paths::Paths;
use crate::job::signals::Signals;
use crate::job::summary::ReportFile;
use crate::job::{JobOptions, Queue, TaskOptions, attached, summary};
use crate::output;
use crate::rack::Rack;

/// A shorter wait in the queue is not worth a line.
const QUIET_WAIT: Duration = Duration::from_secs(3);
/// The longest that anything may delay our own death.
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(
    after_help = "The environment, standard streams and signals pass through, and `run` ends as the job \
    did. A job sees the compute node's system read-only, the rack's files at /rack, and a private /tmp.\n\n\
    Example: splitkernel run -c 4 --mem 8G --cache 2G -- sort -S 6G /rack/in.txt -o /rack/out.txt"
)]
pub struct Arguments {
    #[command(flatten)]
    options: JobOptions,
    /// Give the job a terminal, for a shell or another interactive program
    #[arg(long)]
    pty: bool,
    /// For `srun`: the job is a part of the one that we are in.
    #[arg(long, hide = true)]
    step: bool,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn execute(rack: &Rack, Arguments { options, pty, step, command }: Arguments) -> Result<ExitCode> {
    let queue = Queue::connect(rack)?;
    let spec =
        options.spec(&queue, &TaskOptions::default(), command[0].as_ref(), rack.is_seen_from_a_job()).await?;
    let program = options.program(&Paths::new(rack, &queue.config, options.chdir.as_deref())?, command);
    let (report, immediate) = (options.report.as_deref(), Immediate::default());
    let attachment = Attachment { has_terminal: pty, report, immediate, on_grant: |_| () };
    attach(queue, JobSpec { is_step: step, ..spec }, program, attachment).await.map(|it| end_as(it.exit))
}

#[derive(Clone, Copy, Default, clap::Args)]
pub struct Immediate {
    /// Give up if there is no room within this time [default: 1 if no number follows]
    #[arg(short = 'I', long, num_args = 0..=1, require_equals = true, default_missing_value = "1", value_name = "SECONDS")]
    immediate: Option<u64>,
}

impl Immediate {
    pub fn seconds(self) -> Option<u64> {
        self.immediate.filter(|&seconds| seconds > 0)
    }
}

/// How a command waits for its job.
pub struct Attachment<'a> {
    pub has_terminal: bool,
    pub report: Option<&'a Path>,
    pub immediate: Immediate,
    /// Is called when the job's program begins.
    pub on_grant: fn(&JobInfo),
}

/// Slurm's commands tell of a program's signal as a shell does.
pub fn as_code(exit: Exit) -> Exit {
    if let Exit::Signal(signal) = exit { Exit::Code(128 + signal) } else { exit }
}

pub fn end_as(exit: Exit) -> ExitCode {
    match exit {
        Exit::Code(code) => ExitCode::from(code as u8),
        Exit::Signal(signal) => die_of(signal),
    }
}

/// Runs the job, and says why if the rack has ended it.
pub async fn attach(
    mut queue: Queue,
    spec: JobSpec,
    program: Program,
    Attachment { has_terminal, report, immediate, on_grant }: Attachment<'_>,
) -> Result<Outcome> {
    let mut signals = Signals::catch(program.ignored_signals)?;
    let report = report.map(ReportFile::create).transpose()?;
    let is_step = spec.is_step;
    let jobs_memory_mib = std::env::var("SPLITKERNEL_MEM_PER_NODE").ok().and_then(|mib| mib.parse().ok());
    let has_jobs_memory = jobs_memory_mib == Some(spec.resources.memory.0 >> 20);
    let mut job = tokio::select! {
        job = queue.submit(spec) => job?,
        signal = signals.next_fatal() => die_of(signal),
    };
    let id = job.attempt.job;
    // Only a rack of version 14 names the parent, and only there can a step and its job act as one.
    let is_tied_to_job = is_step && job.parent.is_some();
    let outcome = loop {
        job = wait_for_node(&queue, job, immediate, &mut signals).await?;
        // From here on, the manager's troubles are not the job's.
        queue.manager = queue.manager.on_wait(|_| ());
        if job.state.has_ended() {
            break attached::outcome_of(job);
        }
        let reached = tokio::select! {
            biased;
            reached = attached::reach(&queue, &job, &program, has_terminal) => reached?,
            signal = signals.next_fatal() => cancel_and_die(&queue, id, signal).await,
        };
        match reached {
            Reached::Link(link) => {
                on_grant(&job);
                if is_tied_to_job {
                    signals.become_relay()?;
                }
                break attached::follow(&queue, job, link, has_terminal, &mut signals).await?;
            }
            Reached::Moved(news) => job = *news,
            Reached::Ended(outcome) => break outcome,
        }
    };
    // A step that has lost only a process lets its job go on, and the managers count that against the job at its end.
    let was_killed_whole =
        outcome.state == JobState::OutOfMemory && outcome.report.as_ref().is_none_or(|it| it.oom_kills == 0);
    let has_outgrown_job = is_tied_to_job && has_jobs_memory && was_killed_whole;
    if has_outgrown_job || (is_step && outcome.state == JobState::NodeFail) {
        return end_own_job(&queue, outcome, &mut signals).await;
    }
    match report.map(|file| file.write(outcome.report.as_ref())) {
        Some(Err(error)) if outcome.exit == Exit::Code(0) => return Err(error),
        Some(Err(error)) => output::notice(format_args!("{error:#}")),
        _ => {}
    }
    if let Some(reason) = outcome.reason.as_ref().map(|reason| kill_message(id, outcome.exit, reason)) {
        // Standard error may be a full pipe whose reader waits for our end.
        _ = tokio::time::timeout(EXIT_TIMEOUT, tokio::task::spawn_blocking(|| output::notice(reason))).await;
    }
    Ok(outcome)
}

/// The job that we are in must not go on without its step, so we wait to be killed along with it.
async fn end_own_job(queue: &Queue, step: Outcome, signals: &mut Signals) -> Result<Outcome> {
    let reason = format!("it lost its tasks on another node: {}", step.reason.unwrap_or_default());
    let tell_manager = async {
        queue.manager.part_lost(reason, step.state == JobState::OutOfMemory).await?;
        std::future::pending().await
    };
    tokio::select! {
        refused = tell_manager => refused,
        signal = signals.next_fatal() => die_of(signal),
    }
}

pub async fn cancel_and_die(queue: &Queue, job: JobId, signal: i32) -> ! {
    _ = tokio::time::timeout(EXIT_TIMEOUT, queue.manager.cancel(job)).await;
    die_of(signal)
}

/// The manager cancels a queued job whose command is silent, unless it is held.
async fn hold_during(queue: &Queue, job: &JobInfo, stop: impl FnOnce()) {
    let hold = async |is_held: bool, has_own_hold: bool| {
        let change = match has_own_hold {
            true => JobChange::CommandStopped(is_held),
            // Until the rack has been upgraded, the owner's hold has to serve, unless it is in use.
            false if job.queueing.held_by.is_none() => JobChange::Hold(is_held.then_some(HeldBy::Owner)),
            false => return,
        };
        _ = queue.manager.update(job.attempt.job, true, vec![change]).await;
    };
    let held = async {
        let has_own_hold = queue.manager.view().await.ok()?.version >= JobChange::COMMAND_STOPPED_SINCE;
        hold(true, has_own_hold).await;
        Some(has_own_hold)
    };
    let mut held = std::pin::pin!(held);
    let answer = tokio::time::timeout(EXIT_TIMEOUT, &mut held).await;
    stop();
    // The release must not overtake the hold.
    let answer = match answer {
        Ok(answer) => answer,
        Err(_) => queue.while_rack_is_up(held).await.ok().flatten(),
    };
    if let Some(has_own_hold) = answer {
        _ = queue.while_rack_is_up(hold(false, has_own_hold)).await;
    }
}

/// A fatal signal cancels the job, and so does the end of the time that `immediate` allows.
pub async fn wait_for_node(
    queue: &Queue,
    mut job: JobInfo,
    immediate: Immediate,
    signals: &mut Signals,
) -> Result<JobInfo> {
    let quiet = tokio::time::sleep(QUIET_WAIT);
    let too_late = tokio::time::sleep(Duration::from_secs(immediate.seconds().unwrap_or(0)));
    tokio::pin!(quiet, too_late);
    let mut has_explained = false;
    while job.state == JobState::Pending {
        tokio::select! {
            news = queue.manager.watch(&job) => job = news?,
            () = &mut too_late, if immediate.seconds().is_some() => {
                queue.while_rack_is_up(queue.manager.cancel(job.attempt.job)).await??;
                anyhow::bail!("--immediate has run out, so job {} is cancelled; it was {}", job.attempt.job, summary::verdict(&job));
            }
            () = &mut quiet, if !has_explained => {
                output::notice(format_args!("job {} is {}", job.attempt.job, summary::verdict(&job)));
                has_explained = true;
            }
            signal = signals.next() => match signal {
                _ if signals.is_fatal(signal) => cancel_and_die(queue, job.attempt.job, signal).await,
                _ if signals.is_a_stop(signal) => hold_during(queue, &job, || signals.follow(signal)).await,
                _ => {}
            },
        }
    }
    Ok(job)
}
