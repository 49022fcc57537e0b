//! `salloc`
//!
//! Its command runs inside the job, on the first node, where Slurm's `use_interactive_step` puts a shell. So the `srun`s and
//! `mpirun`s that it starts are the same as a batch script's.

use std::ffi::OsString;
use std::io::{IsTerminal, Write};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::job::{Batch, JobInfo, JobSpec, OptionalVariable, Program};

use crate::commands::run::{self, Attachment, Immediate};
use crate::job::environment::{self, StreamOptions};
use crate::job::option_variables::{self, SALLOC};
use crate::job::paths::Paths;
use crate::job::signals::Signals;
use crate::job::unsupported::{Salloc, Unsupported};
use crate::job::{JobOptions, Queue, TaskOptions, summary};
use crate::rack::Rack;

const START_POLL_PERIOD: std::time::Duration = std::time::Duration::from_millis(20);

#[derive(clap::Args)]
#[command(args_override_self = true, infer_long_args = true)]
pub struct Arguments {
    #[command(flatten)]
    options: JobOptions,
    #[command(flatten)]
    tasks: TaskOptions,
    #[command(flatten)]
    unsupported: Unsupported<Salloc>,
    #[command(flatten)]
    immediate: Immediate,
    /// Run nothing, and leave the job for `srun --jobid` until it is cancelled or reaches its time limit
    #[arg(long, conflicts_with_all = ["command", "report"])]
    no_shell: bool,
    /// Do not say that the job has been granted
    #[arg(short = 'Q', long)]
    quiet: bool,
    /// The program and its arguments [default: your shell]
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn execute(rack: &Rack) -> Result<ExitCode> {
    let Arguments { options, tasks, unsupported, immediate, no_shell, quiet, mut command } =
        option_variables::parse_command_line_after(&[], SALLOC.words())
            .context("with the SALLOC_ variables")?;
    unsupported.check(&tasks)?;
    environment::check_is_one_program(&command)?;
    let name = command.first().cloned().unwrap_or(if no_shell { "no-shell" } else { "interactive" }.into());
    if no_shell {
        command = vec![format!("{JOB_COMMANDS_DIR}/splitkernel").into(), "job-idle".into()];
    } else if command.is_empty() {
        command.push(std::env::var_os("SHELL").filter(|shell| !shell.is_empty()).unwrap_or("/bin/sh".into()));
    }
    let queue = Queue::connect(rack)?;
    if no_shell {
        // An older node's binary cannot idle.
        queue.require_version(sk_protocol::steps::SINCE, "--no-shell").await?;
    }
    let paths = Paths::new(rack, &queue.config, options.chdir.as_deref())?;
    let spec = options.spec(&queue, &tasks, name.as_ref(), rack.is_seen_from_a_job() && !no_shell).await?;
    let mut program = options.program(&paths, command);
    program.omitted = environment::omitted_variables(&options);
    program
        .omitted
        .extend(tasks.ntasks.or(tasks.ntasks_per_node).is_none().then_some(OptionalVariable::Ntasks));
    environment::describe_submission(&mut program, &paths, &options, &tasks, &StreamOptions::default());

    let on_grant = if quiet { |_: &JobInfo| () } else { announce };
    if no_shell {
        return leave_running(&queue, spec, program, immediate)
            .await
            .map(|job| on_grant(&job))
            .map(|()| ExitCode::SUCCESS);
    }
    // A terminal has one stream for the output and the errors, and would mix them in a file.
    let has_terminal =
        std::io::stdin().is_terminal() && std::io::stdout().is_terminal() && std::io::stderr().is_terminal();
    let attachment = Attachment { has_terminal, report: options.report.as_deref(), immediate, on_grant };
    let outcome = run::attach(queue, spec, program, attachment).await?;
    Ok(run::end_as(run::as_code(outcome.exit)))
}

/// Scripts take the job's id from this line.
fn announce(job: &JobInfo) {
    _ = writeln!(std::io::stderr(), "salloc: Granted job allocation {}", job.attempt.job);
}

/// Returns once the job takes steps.
async fn leave_running(
    queue: &Queue,
    spec: JobSpec,
    program: Program,
    immediate: Immediate,
) -> Result<JobInfo> {
    let mut signals = Signals::catch(program.ignored_signals)?;
    let batch = Batch {
        program: Program { ignored_signals: 0, ..program },
        forbids_requeue: true,
        ..Batch::default()
    };
    let mut job = queue.submit(JobSpec { batch: Some(batch), ..spec }).await?;
    loop {
        job = run::wait_for_node(queue, job, immediate, &mut signals).await?;
        ensure!(!job.state.has_ended(), "job {} is {}", job.attempt.job, summary::verdict(&job));
        if queue.live_figures(std::slice::from_ref(&job)).await.contains_key(&job.attempt) {
            return Ok(job);
        }
        tokio::select! {
            () = tokio::time::sleep(START_POLL_PERIOD) => {}
            signal = signals.next_fatal() => run::cancel_and_die(queue, job.attempt.job, signal).await,
        }
        job = queue.while_rack_is_up(queue.manager.job(job.attempt.job)).await??;
    }
}
