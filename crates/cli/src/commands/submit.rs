//! `splitkernel submit`, and `sbatch`, which differs only in its defaults.

use std::collections::HashMap;
use std::ffi::OsString;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitCode, Stdio};

use anyhow::{Context, Result, anyhow, ensure};
use sk_protocol::checkpoints::Schedule;
use sk_protocol::compute::SCRIPT_PATH;
use sk_protocol::ids::JobId;
use sk_protocol::job::{Array, Batch, Exit, JobInfo, JobSpec, OpenMode, OptionalVariable};

use super::wait;
use crate::job::environment::{self, StreamOptions};
use crate::job::option_variables;
use crate::job::paths::{Paths, with_user_name};
use crate::job::script::Script;
use crate::job::syntax::{self, JobName};
use crate::job::unsupported::{Sbatch, Unsupported};
use crate::job::{JobOptions, Queue, TaskOptions, summary};
use crate::output;
use crate::rack::Rack;

#[derive(Clone, Copy, PartialEq)]
pub enum Dialect {
    Submit,
    /// Writes `slurm-ID.out`, requeues unless told not to, and takes only scripts.
    Sbatch,
}

#[derive(clap::Args)]
#[command(
    args_override_self = true,
    infer_long_args = true,
    after_help = "A script is copied, and its #SBATCH lines count as options. To submit a command instead, put -- \
    before it.\n\nIn file names, %j is the job's id, %x its name, %A its array's id and %a its index there. \
    A task finds its index in SPLITKERNEL_ARRAY_TASK_ID, and in SLURM_ARRAY_TASK_ID too.\n\n\
    Example: splitkernel submit --mem 8G -t 30 --array 0-9 -o /rack/out/%A_%a.txt -- python3 /rack/fit.py"
)]
pub struct Arguments {
    #[command(flatten)]
    options: JobOptions,
    #[command(flatten)]
    tasks: TaskOptions,
    #[command(flatten)]
    streams: StreamOptions,
    #[command(flatten)]
    unsupported: Unsupported<Sbatch>,
    /// Queue a task for each index, as in 0-15, 1,3,5 or 0-99%4, where 4 may run at once
    #[arg(short, long, value_name = "INDEXES", value_parser = syntax::array)]
    array: Option<Array>,
    // Gains a job that outlives its compute node, by starting again; how much work that saves was not measured. Off
    // because a second run repeats the first one's effects. Turn it on for jobs that are safe to run twice. No
    // journal entry weighs this default; journal/bugs/second-run-after-recover.md shows the harm of a run that nobody
    // asked for.
    /// Run the job again, a few times at most, if a node fails under it [default for sbatch]
    #[arg(long, overrides_with = "no_requeue")]
    requeue: bool,
    /// Do not
    #[arg(long)]
    no_requeue: bool,
    /// Take a checkpoint this often, from which a requeued job goes on; write it as for --time [default: 10 or more]
    #[arg(long, value_name = "TIME", value_parser = syntax::seconds, overrides_with = "no_checkpoint")]
    checkpoint_every: Option<u64>,
    /// Take none, so that a requeued job always begins again
    #[arg(long)]
    no_checkpoint: bool,
    /// Give it a network of its own, with only loopback, so that its TCP ports are free on any node
    #[arg(long)]
    private_network: bool,
    /// Take #PBS and #BSUB lines for comments
    #[arg(long, hide = true)]
    ignore_pbs: bool,
    /// Print only the job's id
    #[arg(long)]
    parsable: bool,
    /// Do not say that the job was submitted
    #[arg(short = 'Q', long)]
    quiet: bool,
    /// Wait for the job to end, and succeed only if it did
    #[arg(short = 'W', long)]
    wait: bool,
    /// Only say whether the job would be accepted
    #[arg(long)]
    test_only: bool,
    /// Run this line with `sh`, in place of a script
    #[arg(long, value_name = "LINE", conflicts_with = "command")]
    wrap: Option<OsString>,
    /// The script, or after -- the program, and its arguments
    #[arg(trailing_var_arg = true, value_name = "SCRIPT")]
    command: Vec<OsString>,
}

pub async fn execute(rack: &Rack, mut arguments: Arguments, dialect: Dialect) -> Result<ExitCode> {
    let queue = Queue::connect(rack)?;
    let paths = Paths::new(rack, &queue.config, arguments.options.chdir.as_deref())?;
    let script = arguments.script(&paths, dialect)?;
    if let Some(script) = &script {
        arguments = with_directives(script)?;
    }
    arguments.unsupported.check(&arguments.tasks)?;
    let spec = arguments.spec(&queue, &paths, script, dialect).await?;
    if arguments.test_only {
        return queue.test(spec).await.map(|()| ExitCode::SUCCESS);
    }
    let id = queue.submit(spec).await?.attempt.job;
    if arguments.parsable {
        output::print(id)?;
    } else if !arguments.quiet {
        output::print(format_args!("Submitted batch job {id}"))?;
    }
    let report = arguments.options.report.as_deref();
    if arguments.wait {
        return wait_for(&queue, id, report, dialect).await;
    }
    report.map(|path| report_later(rack, id, path)).transpose()?;
    Ok(ExitCode::SUCCESS)
}

impl Arguments {
    /// `None` for a command.
    fn script(&self, paths: &Paths, dialect: Dialect) -> Result<Option<Script>> {
        let words = crate::command_line();
        let follows_dashes = words[words.len() - self.command.len() - 1] == "--";
        let load = |path: &OsString| Script::load(&paths.as_caller_sees_it(path.as_ref()));
        let script = match (dialect, &self.wrap, self.command.first()) {
            (Dialect::Submit, Some(_), _) => return Ok(None),
            (Dialect::Submit, None, None) => {
                anyhow::bail!("name a script, or after -- a command (see --help)")
            }
            (Dialect::Submit, None, Some(path)) if follows_dashes => {
                let is_file = paths.as_caller_sees_it(path.as_ref()).is_file();
                if is_file && load(path).and_then(|it| it.directives()).is_ok_and(|words| !words.is_empty()) {
                    output::notice(
                        "warning: after --, a script's #SBATCH lines are ignored; leave the -- out",
                    );
                }
                return Ok(None);
            }
            (Dialect::Submit, None, Some(path)) => {
                load(path).map_err(|error| anyhow!("{error:#}; to submit a command, put -- before it"))?
            }
            (Dialect::Sbatch, Some(line), _) => {
                Script([b"#!/bin/sh\n:\n", line.as_bytes(), b"\n"].concat().into())
            }
            (Dialect::Sbatch, None, Some(path)) => load(path)?,
            (Dialect::Sbatch, None, None) => {
                Script::read(std::io::stdin()).context("cannot take the input as a script")?
            }
        };
        let names_interpreter = script.0.starts_with(b"#!") || dialect == Dialect::Submit;
        ensure!(
            names_interpreter,
            "a batch script must start with #! and its interpreter, such as #!/bin/sh"
        );
        Ok(Some(script))
    }

    async fn spec(
        &self,
        queue: &Queue,
        paths: &Paths,
        script: Option<Script>,
        dialect: Dialect,
    ) -> Result<JobSpec> {
        let (name, command) = match (&script, &self.wrap, self.command.split_first()) {
            (None, Some(line), _) => ("sh".into(), vec!["sh".into(), "-c".into(), line.clone()]),
            (None, None, _) => (self.command[0].clone(), self.command.clone()),
            (Some(_), _, Some((name, rest))) => (name.clone(), [&[SCRIPT_PATH.into()], rest].concat()),
            (Some(_), wrap, None) => {
                (if wrap.is_some() { "wrap" } else { "sbatch" }.into(), vec![SCRIPT_PATH.into()])
            }
        };
        let mut spec = self.options.spec(queue, &self.tasks, name.as_ref(), false).await?;
        // Whether the other job has failed by now is a matter of timing, which must not stop a script that submits.
        spec.dependency.refuse_if_hopeless = dialect == Dialect::Submit;
        let mut program = self.options.program(paths, command);
        // A batch job outlives its caller, whose `nohup` or `&` means nothing to it.
        program.ignored_signals = 0;
        self.streams.export(&mut program);
        program.omitted = environment::omitted_variables(&self.options);
        if self.tasks.ntasks.or(self.tasks.ntasks_per_node).is_none() {
            program.omitted.push(OptionalVariable::Ntasks);
        }
        if script.is_some() {
            self.streams.ask_for_login_environment(&mut program);
            environment::describe_submission(&mut program, paths, &self.options, &self.tasks, &self.streams);
        }

        let default_output = (dialect == Dialect::Sbatch && self.streams.output.is_none())
            .then(|| self.default_output(paths, &program.directory));
        let [output, error] =
            [self.streams.output.clone().or(default_output.flatten()), self.streams.error.clone()]
                .map(|pattern| pattern.map(|it| paths.output_file(&program.directory, &it)).transpose());
        let (output, error) = (output?, error?);
        // In `/tmp` instead, these would vanish.
        program.directory_is_required |= output.iter().chain(&error).any(|path| path.is_relative());
        let requeue = self.requeue || (dialect == Dialect::Sbatch && !self.no_requeue);
        if self.private_network || self.checkpoint_every.is_some_and(|seconds| seconds > 0) {
            // Both need the job to stay on one node.
            spec.sizing.more_nodes.clear();
        }
        if self.private_network {
            anyhow::ensure!(spec.nodes() == 1, "a job on several nodes cannot have a private network");
        }
        let batch = Batch {
            program,
            script: script.map(|script| script.0),
            output,
            error,
            input: self.streams.input.as_deref().map(|path| paths.as_jobs_see_it(&with_user_name(path))),
            open_mode: match self.streams.appends() {
                None => OpenMode::TruncateOwn,
                Some(true) => OpenMode::Append,
                Some(false) => OpenMode::Truncate,
            },
            requeue,
            checkpoints: self.checkpoints(requeue, spec.nodes())?,
            array: self.array.clone(),
            private_network: self.private_network,
            forbids_requeue: self.no_requeue,
        };
        Ok(JobSpec { batch: Some(batch), parent: None, ..spec })
    }

    fn checkpoints(&self, requeue: bool, nodes: u32) -> Result<Schedule> {
        let schedule = match self.checkpoint_every {
            None if !self.no_checkpoint => return Ok(Schedule::Default),
            None | Some(0) => Schedule::Never,
            Some(seconds) => {
                anyhow::ensure!(
                    requeue,
                    "only a job that is requeued can go on from a checkpoint; add --requeue"
                );
                anyhow::ensure!(nodes == 1, "a job on several nodes cannot have checkpoints");
                Schedule::Every { seconds }
            }
        };
        Ok(schedule)
    }

    fn default_output(&self, paths: &Paths, directory: &Path) -> Option<PathBuf> {
        if !paths.is_lasting(directory) {
            let directory = directory.display();
            output::notice(format_args!(
                "warning: {directory} is not among the rack's files, so the output goes to `splitkernel logs ID`"
            ));
            return None;
        }
        Some(if self.array.is_some() { "slurm-%A_%a.out" } else { "slurm-%j.out" }.into())
    }
}

/// Reads the command line again, with the script's options and the environment's before its own.
fn with_directives(script: &Script) -> Result<Arguments> {
    let words = script.directives()?;
    let has_directives = !words.is_empty();
    let own: Arguments = option_variables::parse(words.clone()).context("in the script's #SBATCH lines")?;
    if let Some(word) = own.command.first().or(own.wrap.as_ref()) {
        anyhow::bail!("in the script's #SBATCH lines, {word:?} is no option");
    }
    if let Some(line) = script.stray_directive() {
        output::notice(format_args!(
            "warning: `{line}` is ignored, as it is indented or comes after the script's first command"
        ));
    }
    let arguments: Arguments =
        option_variables::parse_command_line_after(&words, option_variables::SBATCH.words())?;
    if let Some(line) = script.foreign_directive().filter(|_| !arguments.ignore_pbs) {
        // A script that is written for several systems says the same in its #SBATCH lines.
        ensure!(
            has_directives,
            "`{line}` cannot be honoured: write it as an #SBATCH line, or add --ignore-pbs"
        );
        output::notice(format_args!("warning: `{line}` is ignored: only #SBATCH lines are read"));
    }
    Ok(arguments)
}

async fn wait_for(queue: &Queue, id: JobId, report: Option<&Path>, dialect: Dialect) -> Result<ExitCode> {
    // A task that is requeued after its end is told of again.
    let mut codes = HashMap::new();
    let view = queue.while_rack_is_up(queue.manager.view()).await??;
    let tell = |job: &JobInfo| {
        if dialect == Dialect::Submit {
            eprintln!("{}", summary::describe(job, &view));
        } else {
            codes.insert(job.attempt.job, if let Some(Exit::Code(code)) = job.exit { code as u8 } else { 0 });
        }
        Ok(())
    };
    let code = wait::for_jobs(queue, &[JobName { id, array_index: None }], report, tell).await?;
    Ok(codes.into_values().max().filter(|&highest| highest > 0).map_or(code, ExitCode::from))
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
