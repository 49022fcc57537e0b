//! `splitkernel submit`

use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result};
use sk_protocol::ids::JobId;
use sk_protocol::job::{Array, Batch, JobSpec};

use super::wait;
use crate::job::syntax::{self, JobName};
use crate::job::{JobOptions, Queue, summary};
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
#[command(
    after_help = "In file names, %j is the job's id, %x its name, %A its array's id and %a its index there. \
    A task finds its index in SPLITKERNEL_ARRAY_TASK_ID, and in SLURM_ARRAY_TASK_ID too.\n\n\
    Example: splitkernel submit --mem 8G -t 30 --array 0-9 -o /rack/out/%A_%a.txt -- python3 /rack/fit.py"
)]
pub struct Arguments {
    #[command(flatten)]
    options: JobOptions,
    /// Write the job's output to this file, as the job sees it [default: the log that `logs` prints]
    #[arg(short, long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Write the job's errors to this file [default: with its output]
    #[arg(short, long, value_name = "FILE")]
    error: Option<PathBuf>,
    /// Queue a task for each index, as in 0-15, 1,3,5 or 0-99%4, where 4 may run at once
    #[arg(short, long, value_name = "INDEXES", value_parser = syntax::array)]
    array: Option<Array>,
    /// Run the job again, a few times at most, if a node fails under it
    #[arg(long, overrides_with = "no_requeue")]
    requeue: bool,
    #[arg(long, hide = true)]
    no_requeue: bool,
    /// Print only the job's id
    #[arg(long)]
    parsable: bool,
    /// Wait for the job to end, and succeed only if it did
    #[arg(short = 'W', long)]
    wait: bool,
    /// Run this line with `sh`, in place of a command
    #[arg(long, value_name = "SCRIPT", conflicts_with = "command")]
    wrap: Option<OsString>,
    /// The program and its arguments
    #[arg(required_unless_present = "wrap", trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<ExitCode> {
    let Arguments { options, requeue, array, .. } = arguments;
    let command = arguments.wrap.map_or(arguments.command, |script| vec!["sh".into(), "-c".into(), script]);
    let mut program = options.program(rack, command);
    // A batch job outlives its caller, whose `nohup` or `&` means nothing to it.
    program.ignored_signals = 0;
    let spec = options.spec(rack, &program)?;
    let [output, error] = [arguments.output, arguments.error].map(|path| JobOptions::job_path(rack, path));
    let batch = Some(Batch { program, output, error, requeue, array });

    let queue = Queue::connect(rack)?;
    let id = queue.submit(JobSpec { batch, parent: None, ..spec }).await?.attempt.job;
    output::print(if arguments.parsable { id.to_string() } else { format!("Submitted batch job {id}") })?;
    if arguments.wait {
        let names = [JobName { id, array_index: None }];
        let tell = |job: &_| {
            eprintln!("{}", summary::describe(job));
            Ok(())
        };
        return wait::for_jobs(&queue, &names, options.report.as_deref(), tell).await;
    }
    options.report.map(|path| report_later(rack, id, &path)).transpose()?;
    Ok(ExitCode::SUCCESS)
}

/// The file is on this machine, so something here must stay behind to write it.
fn report_later(rack: &Rack, id: JobId, path: &Path) -> Result<()> {
    let mut waiter = Command::new(std::env::current_exe()?);
    waiter
        .arg("--detach")
        .arg("--rack")
        .arg(rack.dir())
        .args(["wait", &id.to_string(), "--report"])
        .arg(path);
    waiter.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    waiter.spawn().map(drop).context("the job is queued, but nothing could be left to write its report")
}
