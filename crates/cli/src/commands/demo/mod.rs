//! `splitkernel demo`. The story goes to standard error, so that standard output is the job's alone.

mod sample;

use std::ffi::OsString;
use std::fs;
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::process::{Child, Command, ExitCode, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rustix::process::Signal;
use sk_membership::ManagerClient;
use sk_protocol::ids::{JobId, NodeName, Role};
use sk_protocol::job::{JobReport, JobState};
use sk_protocol::size::{ByteSize, GIB, MIB};

use super::up::bring_up;
use crate::host::{self, Host, Shape};
use crate::interruptions::Interruptions;
use crate::job::summary;
use crate::rack::{Rack, observer};

const MOST_CPUS: usize = 4;
const MOST_MEMORY: u64 = 16 * GIB;
const COMMAND_CACHE: ByteSize = ByteSize(64 * MIB);
const POLL: Duration = Duration::from_millis(25);
/// A job that fits in its cache puts nothing on memory nodes, and loses one after this long all the same.
const KILL_BY: Duration = Duration::from_secs(3);

/// Waits for the end of its input, which comes however the demo ends, and then cleans up.
const JANITOR: &str = r#"read -r _; "$0" --rack "$1" down && rm -rf --one-file-system "$1""#;

#[derive(clap::Args)]
pub struct Arguments {
    /// The job's local cache [default: a quarter of sort's peak, or 64M for COMMAND]
    #[arg(long, value_name = "SIZE")]
    cache: Option<ByteSize>,
    /// A program of your own [default: GNU sort on generated data]
    #[arg(trailing_var_arg = true)]
    command: Vec<OsString>,
}

pub async fn execute(arguments: Arguments) -> Result<ExitCode> {
    host::require_fitness_for(Role::Compute)?;
    let mut interruptions = Interruptions::catch()?;
    let stage = Stage::new()?;
    let show = async {
        match arguments.command.is_empty() {
            true => show_sort(&stage, arguments.cache).await,
            false => show_command(&stage, arguments.cache.unwrap_or(COMMAND_CACHE), &arguments.command).await,
        }
    };
    tokio::select! {
        outcome = show => outcome,
        how = interruptions.next() => bail!(how),
    }
}

async fn show_sort(stage: &Stage, cache: Option<ByteSize>) -> Result<ExitCode> {
    let (dir, program) = (stage.rack.dir(), sample::program(stage.cpus));
    let size = sample::generate(dir)?;
    eprintln!("Sorting a web log of {} lines ({size}) with the system's own GNU sort.", sample::LINES);
    let native = sample::run_natively(dir, &program)?;
    eprintln!("On plain Linux it takes {:.1} s and {} of memory.", native.time.as_secs_f64(), native.peak);

    let manager = stage.start_rack(2).await?;
    let files = stage.rack.files_dir();
    fs::copy(dir.join(sample::INPUT), files.join(sample::INPUT))
        .context("cannot copy the log into the rack")?;
    let cache = cache.unwrap_or(ByteSize(native.peak.0 / 4 / MIB * MIB));
    stage.submit_and_kill(&manager, cache, &program).await?;
    ensure!(
        fs::read(files.join(sample::OUTPUT))? == native.output,
        "the rack's output differs from the native one"
    );
    crate::output::print("The output is identical to the native run's.")?;
    Ok(ExitCode::SUCCESS)
}

async fn show_command(stage: &Stage, cache: ByteSize, command: &[OsString]) -> Result<ExitCode> {
    let manager = stage.start_rack(1).await?;
    let status = stage.run_and_kill(&manager, cache, command).await?;
    Ok(ExitCode::from(status.code().or(status.signal().map(|signal| 128 + signal)).unwrap_or(1) as u8))
}

/// A temporary rack, gone without a trace when dropped.
struct Stage {
    rack: Rack,
    cpus: usize,
    janitor: Child,
}

impl Stage {
    fn new() -> Result<Self> {
        let folder =
            tempfile::TempDir::with_prefix("splitkernel-demo-").context("cannot make a folder in TMPDIR")?;
        let mut janitor = Command::new("/bin/sh");
        janitor.args(["-c", JANITOR]).arg(std::env::current_exe()?).arg(folder.path()).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).spawn()?;
        let cpus = std::thread::available_parallelism()?.get().min(MOST_CPUS);
        Ok(Self { rack: Rack::locate(Some(folder.keep()))?, cpus, janitor })
    }

    async fn start_rack(&self, compute: u16) -> Result<ManagerClient> {
        bring_up(&self.rack, &Shape { compute: Some(compute), ..Shape::default() }).await?;
        eprintln!(
            "Started a rack of separate processes: {compute} compute, 3 memory and 3 storage nodes, and 3 managers."
        );
        let (config, endpoint) = self.rack.connect()?;
        Ok(observer(&config, &endpoint))
    }

    fn command(&self, name: &str) -> Result<tokio::process::Command> {
        let mut command = tokio::process::Command::new(std::env::current_exe()?);
        command.arg("--rack").arg(self.rack.dir()).arg(name).kill_on_drop(true);
        Ok(command)
    }

    /// `run` or `submit`, with the job's resources.
    async fn starter(
        &self,
        name: &str,
        manager: &ManagerClient,
        cache: ByteSize,
    ) -> Result<tokio::process::Command> {
        let memory = manager.status().await?.reservable_bytes.min(MOST_MEMORY) / MIB * MIB;
        let mut command = self.command(name)?;
        command.args([
            "-c",
            &self.cpus.to_string(),
            "--mem",
            &memory.to_string(),
            "--cache",
            &cache.0.to_string(),
        ]);
        eprintln!("Running the job with only {cache} of its memory on the compute node.");
        Ok(command)
    }

    /// Kills a memory node under a batch job, and then its compute node.
    async fn submit_and_kill(
        &self,
        manager: &ManagerClient,
        cache: ByteSize,
        program: &[String],
    ) -> Result<()> {
        let mut submit = self.starter("submit", manager, cache).await?;
        submit.args(["--parsable", "--requeue", "-D", "/rack", "--"]).args(program);
        let submitted = submit.stdout(Stdio::piped()).spawn()?.wait_with_output().await?;
        let id =
            JobId(String::from_utf8(submitted.stdout)?.trim().parse().context("the job was not accepted")?);
        self.kill_a_memory_node(manager, cache).await?;

        let is_saved = self.command("checkpoint")?.arg(id.to_string()).status().await?.success();
        let mut job = manager.job(id).await?;
        if let Some((node, _)) = job.compute.as_ref().filter(|_| is_saved && !job.state.has_ended()) {
            self.kill(node.name)?;
            eprintln!("Took a checkpoint, and killed the job's own node, {}, with SIGKILL.", node.name);
            eprintln!(
                "The rack waits some seconds, since that node might only be cut off and still be running the job."
            );
        }
        while !job.state.has_ended() {
            job = manager.watch(&job).await?;
        }
        ensure!(job.state == JobState::Completed, "sort has ended on the rack as {}", summary::verdict(&job));
        match (&job.compute, job.resumes) {
            (Some((node, _)), Some(_)) => eprintln!("The job went on from its checkpoint on {}.", node.name),
            _ if job.attempt.attempt > 0 => eprintln!("The job had to begin again."),
            _ => eprintln!("The job ended before it could lose its compute node."),
        }
        tell_report(job.report);
        Ok(())
    }

    async fn run_and_kill(
        &self,
        manager: &ManagerClient,
        cache: ByteSize,
        program: &[OsString],
    ) -> Result<ExitStatus> {
        let report = self.rack.dir().join("report.json");
        let mut run = self.starter("run", manager, cache).await?;
        run.arg("--report").arg(&report);
        let mut job = run.arg("--").args(program).spawn()?;
        tokio::select! {
            status = job.wait() => if status?.success() {
                eprintln!("The job ended before a memory node could be killed under it.");
            },
            killed = self.kill_a_memory_node(manager, cache) => killed?,
        }
        let status = job.wait().await?;
        tell_report(fs::read(report).ok().and_then(|json| serde_json::from_slice(&json).ok()));
        Ok(status)
    }

    fn kill(&self, node: NodeName) -> Result<()> {
        let process =
            Host::process_of(&self.rack, &node.to_string()).with_context(|| format!("{node} has crashed"))?;
        process.signal(Signal::KILL)?;
        Ok(())
    }

    /// Waits until the node holds enough of the job to be missed.
    async fn kill_a_memory_node(&self, manager: &ManagerClient, cache: ByteSize) -> Result<()> {
        let victim = NodeName::new(Role::Memory, 1);
        let deadline = tokio::time::Instant::now() + KILL_BY;
        let held = loop {
            let status = manager.status().await?;
            let held = status.nodes.iter().find(|node| node.name == victim).map_or(0, |node| node.used_bytes);
            if held >= cache.0 / 2 || tokio::time::Instant::now() >= deadline {
                break ByteSize(held);
            }
            tokio::time::sleep(POLL).await;
        };
        self.kill(victim)?;
        eprintln!("Killed {victim} with SIGKILL while it held {held} of the job's memory.");
        Ok(())
    }
}

impl Drop for Stage {
    fn drop(&mut self) {
        let _ = self.janitor.wait();
    }
}

/// A job that never started has no report.
fn tell_report(report: Option<JobReport>) {
    let Some(report) = report.filter(|report| report.peak_memory_bytes > 0) else { return };
    eprintln!(
        "On the rack it took {:.1} s and {} of memory, at most {} of it local; {} went to memory nodes and {} came back.",
        report.wall_seconds,
        ByteSize(report.peak_memory_bytes),
        ByteSize(report.peak_cache_bytes),
        ByteSize(report.written_back_bytes),
        ByteSize(report.fetched_bytes),
    );
}
