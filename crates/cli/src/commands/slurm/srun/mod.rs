//! `srun`
//!
//! Outside a job it starts one, whose program is `srun` again. Inside a job it runs a *step*: some tasks as its own
//! children, and for each further node a relay, which runs `srun` once more in the job's sandbox there. On a node that
//! the job does not hold, that `srun` is a child job. They tell each other what to do in a [`Step`].

mod cpus;
mod defaults;
mod ledger;
mod numbers;
mod sandboxes;
mod step;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, bail, ensure};
use sk_protocol::compute::JOB_COMMANDS_DIR;
use sk_protocol::ids::NodeName;
use sk_protocol::job::{Exit, JobState, Program, Tasks};
use sk_protocol::version::Version;

use self::step::{OWN_ERRORS, Step, ThisJob};
use crate::commands::run::{self, as_code};
use crate::job::environment::{self, StreamOptions};
use crate::job::paths::{self, Paths};
use crate::job::syntax::{JobName, NodeCounts};
use crate::job::unsupported::{Srun, Unsupported};
use crate::job::{JobOptions, Queue, TaskOptions, attached, terminal};
use crate::rack::Rack;
use crate::users;

/// An older node's `srun` would skip a planned step's `--wait` and `--immediate`.
const WAITS_SINCE: Version = Version(16);
const PTY_MUST_BE_PLAIN: &str = "inside a job, --pty takes no time limit and no other node; leave it out";

#[derive(clap::Args)]
#[command(args_override_self = true, infer_long_args = true)]
pub struct Arguments {
    #[command(flatten)]
    options: JobOptions,
    #[command(flatten)]
    tasks: TaskOptions,
    #[command(flatten)]
    streams: StreamOptions,
    #[command(flatten)]
    unsupported: Unsupported<Srun>,
    /// Give the task a terminal
    #[arg(long)]
    pty: bool,
    /// Start each line with its task's number
    #[arg(short, long)]
    label: bool,
    /// Pass output on without waiting for whole lines
    #[arg(short, long)]
    unbuffered: bool,
    /// End the other tasks when one fails
    #[arg(short = 'K', long, num_args = 0..=1, require_equals = true, default_missing_value = "1", value_name = "0|1")]
    kill_on_bad_exit: Option<u8>,
    /// `-K0` and `-K1` are parsed as two short options each.
    #[arg(short = '0', hide = true, requires = "kill_on_bad_exit")]
    spares_others: bool,
    #[arg(short = '1', hide = true, requires = "kill_on_bad_exit", overrides_with = "spares_others")]
    kills_others: bool,
    /// Kill the other tasks this long after the first has ended; 0 waits for all
    #[arg(short = 'W', long, value_name = "SECONDS")]
    wait: Option<u64>,
    #[command(flatten)]
    immediate: run::Immediate,
    /// The tasks are a launcher's daemons, such as `mpirun`'s. They get all the job's CPUs, and keep no step waiting.
    #[arg(long, hide = true)]
    external_launcher: bool,
    /// Share CPUs with the job's other steps, instead of waiting for them
    #[arg(long, conflicts_with = "exclusive")]
    overlap: bool,
    /// This does the same, and may go with `--exclusive`.
    #[arg(short = 'O', long, hide = true)]
    overcommit: bool,
    /// Run a step in this job of yours, as to look into it. Add --overlap if its steps use all its CPUs
    #[arg(long, value_name = "ID", conflicts_with_all = ["test_only", "report", "container_image"])]
    jobid: Option<JobName>,
    /// Only say whether a job of its own would be accepted
    #[arg(long)]
    test_only: bool,
    /// With `none`, tasks are not bound to CPUs of their own
    #[arg(long, alias = "cpu_bind", value_name = "HOW")]
    cpu_bind: Option<String>,
    /// These ask for what is so anyway.
    #[arg(long, short_alias = 'Q', alias = "quiet", hide = true)]
    exact: bool,
    #[arg(long, hide = true, value_parser = |text: &str| serde_json::from_str::<Step>(text))]
    planned_step: Option<Step>,
    /// Only stand for the planned step's tasks on this node of the job's.
    #[arg(long, hide = true, requires = "planned_step")]
    relay_to: Option<NodeName>,
    /// The program and its arguments
    #[arg(required = true, trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn execute(rack: &Rack, mut arguments: Arguments) -> Result<ExitCode> {
    if arguments.planned_step.is_none() {
        arguments = defaults::from_environment(arguments, rack.is_seen_from_a_job())?;
        arguments.overlap |= arguments.overcommit || arguments.external_launcher;
        arguments.unsupported.check(&arguments.tasks)?;
        environment::check_is_one_program(&arguments.command)?;
    }
    let own = ThisJob::from_environment().filter(|_| rack.is_seen_from_a_job());
    if let Some(name) = arguments.jobid
        && own.as_ref().is_none_or(|own| own.id != name.id || name.array_index.is_some())
    {
        return visit(rack, name, arguments).await;
    }
    if !rack.is_seen_from_a_job() || arguments.test_only {
        return start_job(rack, arguments).await;
    }
    if arguments.options.container_image.is_some() {
        ensure!(
            arguments.options.image(&Paths::new(rack, &rack.config()?, None)?) == step::own_image(),
            "a step has its job's root, so give --container-image to sbatch"
        );
    }
    if let Some((node, step)) = arguments.relay_to.zip(arguments.planned_step.as_ref()) {
        let sandboxes =
            own.and_then(|job| job.sandboxes(rack).transpose()).context("the job has no sandboxes")??;
        let paths = Paths::new(rack, &rack.config()?, None)?;
        let program = Program {
            arguments: command_for(step, &arguments.command)?,
            directory: paths.here(),
            files_alias: paths.files,
            image: step::own_image(),
            ..sk_compute::inherit_from_caller()
        };
        return sandboxes.run_on(node, program).await.map(run::end_as);
    }
    // The job's pid 1 knows steps by this name.
    rustix::thread::set_name(c"srun")?;
    if let Some(directory) = &arguments.options.chdir {
        std::env::set_current_dir(directory)
            .with_context(|| format!("cannot enter {}", directory.display()))?;
    }
    let mut program = Program { arguments: arguments.command.clone(), ..sk_compute::inherit_from_caller() };
    arguments.streams.export(&mut program);
    if let Some(cpus) = arguments.options.cpus {
        program.set_variable("SLURM_CPUS_PER_TASK", Some(cpus.to_string()));
    }
    let job = own.context("the job's SPLITKERNEL_ variables are gone")?;
    // If an `srun` outside the job has started us, our end is recorded as the job's.
    let stands_for_its_tasks = arguments.planned_step.as_ref().is_some_and(|step| step.part.is_none());
    let step = match arguments.planned_step.take() {
        Some(step) => step.settled_in(&job),
        None => arguments.step_within(&job)?,
    };
    if arguments.pty {
        arguments.check_pty(step.tasks)?;
        ensure!(step.is_plain_on(&job), PTY_MUST_BE_PLAIN);
        let mut command = std::process::Command::new(&program.arguments[0]);
        let error = command.args(&program.arguments[1..]).env_clear().envs(program.environment).exec();
        return Err(error).with_context(|| format!("cannot run {}", arguments.command[0].display()));
    }
    let exit = step.run(rack, &job, program).await?;
    Ok(run::end_as(if stands_for_its_tasks { exit } else { as_code(exit) }))
}

async fn start_job(rack: &Rack, arguments: Arguments) -> Result<ExitCode> {
    let Arguments { options, pty, command, .. } = &arguments;
    let queue = Queue::connect(rack)?;
    let paths = Paths::new(rack, &queue.config, options.chdir.as_deref())?;
    let spec = options.spec(&queue, &arguments.tasks, command[0].as_ref(), rack.is_seen_from_a_job()).await?;
    if arguments.test_only {
        return queue.test(spec).await.map(|()| ExitCode::SUCCESS);
    }
    if arguments.wait.is_some_and(|seconds| seconds > 0) {
        queue.require_version(WAITS_SINCE, "--wait").await?;
    }
    let tasks = spec.tasks.expect("it was laid out");
    let mut step = Step { seconds: None, fills_job: true, is_whole_job: true, ..arguments.step(tasks)? };
    step.binds_tasks |= !spec.sizing.more_nodes.is_empty() && arguments.may_bind();
    let program = arguments.program(&paths, step)?;
    let (report, immediate) = (options.report.as_deref(), arguments.immediate);
    let attachment = run::Attachment { has_terminal: *pty, report, immediate, on_grant: |_| () };
    let outcome = run::attach(queue, spec, program, attachment).await?;
    Ok(run::end_as(if *pty || outcome.reason.is_some() { outcome.exit } else { as_code(outcome.exit) }))
}

/// Runs a step in a job from outside it.
async fn visit(rack: &Rack, name: JobName, arguments: Arguments) -> Result<ExitCode> {
    let queue = Queue::connect(rack)?.with_timeout();
    // As under Slurm, an array's id means the task that has it.
    let job = queue.find(name).await?.pop().expect("at least one is found");
    ensure!(
        job.uid == users::caller()?.uid,
        "job {name} is {}'s, and only its owner may run a program in it",
        users::name_of(job.uid)
    );
    let visited = ThisJob::visited(&job).filter(|_| job.state == JobState::Running);
    let visited = visited.with_context(|| format!("job {name} is {}, and must be running", job.state))?;
    let step = Step { overlaps: arguments.overlap, ..arguments.step_within(&visited)? };
    if step.wait_seconds.or(step.immediate_seconds).is_some() {
        queue.require_version(WAITS_SINCE, "a step's --wait or --immediate").await?;
    }
    ensure!(!arguments.pty || step.is_plain_on(&visited), PTY_MUST_BE_PLAIN);
    let program =
        arguments.program(&Paths::new(rack, &queue.config, arguments.options.chdir.as_deref())?, step)?;
    let exit = attached::visit(&queue, &job, program, arguments.pty).await;
    let exit = exit.with_context(|| format!("cannot run it in job {name}"))?;
    match if arguments.pty { exit } else { as_code(exit) } {
        Exit::Code(code) => Ok(ExitCode::from(code as u8)),
        Exit::Signal(signal) => terminal::die_of(signal),
    }
}

fn command_for(step: &Step, command: &[OsString]) -> Result<Vec<OsString>> {
    Ok([format!("{JOB_COMMANDS_DIR}/srun").into()].into_iter().chain(arguments_for(step, command)?).collect())
}

fn arguments_for(step: &Step, command: &[OsString]) -> Result<Vec<OsString>> {
    let srun = [format!("--planned-step={}", serde_json::to_string(step)?), "--".into()];
    Ok(srun.into_iter().map(OsString::from).chain(command.iter().cloned()).collect())
}

impl Arguments {
    /// What a compute node is to start, for a step that is asked for from outside its job.
    fn program(&self, paths: &Paths, mut step: Step) -> Result<Program> {
        let mut program = self.options.program(paths, self.command.clone());
        self.streams.export(&mut program);
        program.omitted = environment::omitted_variables(&self.options);
        environment::describe_submission(&mut program, paths, &self.options, &self.tasks, &self.streams);
        if self.pty {
            return self.check_pty(step.tasks).map(|()| program);
        }
        for pattern in [&mut step.output, &mut step.error].into_iter().flatten() {
            *pattern = paths.output_file(&program.directory, pattern)?;
            program.directory_is_required |= pattern.is_relative();
        }
        Ok(Program { arguments: command_for(&step, &self.command)?, ..program })
    }

    /// Only the task with the terminal runs. That changes nothing for a shell, whose other tasks would end for lack of input.
    fn check_pty(&self, tasks: Tasks) -> Result<()> {
        const SHELLS: [&str; 8] = ["sh", "bash", "dash", "zsh", "ksh", "csh", "tcsh", "fish"];
        let is_shell = SHELLS.iter().any(|shell| Path::new(&self.command[0]).ends_with(shell))
            && self.command[1..].iter().all(|word| word.as_encoded_bytes().starts_with(b"-"));
        ensure!(
            tasks.count == 1 || is_shell,
            "--pty runs only one task of {}; add -n 1, or leave it out",
            tasks.count
        );
        let StreamOptions { input, output, error, .. } = &self.streams;
        ensure!(
            [input, output, error].iter().all(|it| it.is_none()),
            "--pty takes no -i, -o or -e; leave it out"
        );
        Ok(())
    }

    /// What the options leave open is as in the job.
    fn step_within(&self, job: &ThisJob) -> Result<Step> {
        let cpus_each = self.options.cpus.unwrap_or(job.tasks.cpus_each);
        let most = job.most_cpus();
        ensure!(cpus_each <= most, "a task cannot have {cpus_each} CPUs in a job that has {most}");
        let too_small = job.nodes_smaller_than(cpus_each);
        if let Some(node) = too_small.iter().find(|node| self.options.listed_nodes().contains(node)) {
            bail!("a task cannot have {cpus_each} CPUs on {node}, where the job has {}", job.cpus_on(*node));
        }
        let TaskOptions { ntasks, ntasks_per_node, .. } = self.tasks;
        let nodes = self.tasks.nodes.as_ref().map(|counts| counts.nearest_to(job.tasks.nodes));
        let listed = Some(self.options.listed_nodes().len() as u32).filter(|&listed| listed > 0);
        let as_in_job = nodes.or(listed).is_none_or(|nodes| nodes == job.tasks.nodes);
        let ntasks = ntasks.or((as_in_job && ntasks_per_node.is_none()).then_some(job.tasks.count));
        let fills_job = as_in_job && ntasks.is_none_or(|count| count == job.tasks.count);
        let nodes = nodes.or(fills_job.then_some(job.tasks.nodes));
        let options = TaskOptions {
            ntasks,
            nodes: nodes.map(|count| NodeCounts(vec![count])),
            ntasks_per_node,
            ..TaskOptions::default()
        };
        let mut step = self.step(options.lay_out(cpus_each, listed, most / cpus_each))?;
        options.check_per_node(step.tasks)?;
        step.excluded_nodes.retain(|node| !too_small.contains(node));
        step.excluded_nodes.extend(too_small);
        job.follow_move(&mut step.listed_nodes);
        step.may_crowd = nodes.or(listed).or(ntasks_per_node).is_none();
        // As under Slurm, the tasks spread over all the job's nodes.
        if step.may_crowd {
            step.tasks.nodes = step
                .tasks
                .nodes
                .max(step.tasks.count.min(job.tasks.nodes.saturating_sub(step.excluded_nodes.len() as u32)));
        }
        let is_exact = self.options.cpus.is_some() || self.exact || self.tasks.exclusive.is_some();
        step.binds_tasks = (step.binds_tasks || is_exact) && self.may_bind();
        step.uses_spare_cpus &= !is_exact && std::env::var_os("SLURM_CPUS_PER_TASK").is_none();
        step.overlaps |= std::env::var_os("SLURM_STEP_ID").is_some();
        Ok(step)
    }

    fn may_bind(&self) -> bool {
        let mut ways = self.cpu_bind.iter().flat_map(|how| how.split(','));
        !self.external_launcher && !ways.any(|how| how == "none" || how == "no")
    }

    fn step(&self, tasks: Tasks) -> Result<Step> {
        // In place of a file's name, `all`, `-` or the number of a task says whose streams are those of `srun`.
        let file = |pattern: &Option<PathBuf>| {
            let Some(pattern) = pattern else { return Ok(None) };
            let word = pattern.to_string_lossy();
            let task = word.parse::<u32>().ok().filter(|&task| task < tasks.count);
            ensure!(
                task.is_none() || tasks.count == 1,
                "connecting task {word} alone to a stream is not supported; for a file of that name write ./{word}"
            );
            let is_file = task.is_none() && !word.eq_ignore_ascii_case("all") && word != "-";
            Ok(is_file.then(|| paths::with_user_name(pattern)))
        };
        let errors_stay_apart = self.streams.error.is_some() && self.streams.output.is_some();
        Ok(Step {
            tasks,
            listed_nodes: self.options.listed_nodes().into(),
            excluded_nodes: self.options.exclude.clone().map(|list| list.0).unwrap_or_default(),
            may_crowd: false,
            fills_job: false,
            memory: self
                .options
                .memory_for(tasks.count.div_ceil(tasks.nodes).saturating_mul(tasks.cpus_each)),
            binds_tasks: tasks.count > 1 && self.may_bind(),
            uses_spare_cpus: self.options.cpus.is_none() && !self.exact && self.cpu_bind.is_none(),
            tasks_per_node: self.tasks.ntasks_per_node,
            overlaps: self.overlap,
            seconds: self.options.time_limit_seconds(),
            input: file(&self.streams.input)?,
            output: file(&self.streams.output)?,
            error: file(&self.streams.error)?.or(errors_stay_apart.then(|| OWN_ERRORS.into())),
            appends: self.streams.appends().unwrap_or(false),
            labels_lines: self.label,
            is_unbuffered: self.unbuffered,
            ends_on_failure: self.kill_on_bad_exit.is_some_and(|on| on > 0) && !self.spares_others,
            wait_seconds: self.wait.filter(|&seconds| seconds > 0),
            immediate_seconds: self.immediate.seconds(),
            name: self.options.job_name.clone(),
            is_whole_job: false,
            part: None,
        })
    }
}
