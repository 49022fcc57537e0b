//! What people do with files besides streaming them, in a job on `/rack` and on this host's own disk.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use anyhow::{Result, ensure};

use crate::harness::cpus::Cpus;
use crate::harness::rack::{Rack, RackOptions, output_of};
use crate::harness::stats::median;
use crate::harness::workloads;

#[derive(clap::Args)]
pub struct Options {
    #[command(flatten)]
    rack: RackOptions,
    /// Interleaved pairs of runs
    #[arg(long, default_value_t = 3)]
    pairs: usize,
    /// Measure only these
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "import,tar,git,writes,scratch,folder,login,pip,pgbench,rows,mapping,spill"
    )]
    parts: Vec<Part>,
    /// The folder from which the 5,000 small files are taken [default: the workloads' Python packages]
    #[arg(long, value_name = "DIR")]
    tree: Option<PathBuf>,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Part {
    Import,
    Tar,
    Git,
    Writes,
    Scratch,
    Folder,
    Login,
    Pip,
    Pgbench,
    Rows,
    Mapping,
    Spill,
}

/// One job: a step of `workloads/files/step`.
struct Step {
    name: &'static str,
    /// Which of the pair's two compute nodes runs it. Without one, it runs on the login mount.
    node: Option<usize>,
    /// Without one, it only prepares the next step.
    label: Option<&'static str>,
}

impl Part {
    fn steps(self) -> Vec<Step> {
        let step = |name, node, label| Step { name, node: Some(node), label: Some(label) };
        let on_login = |name, label| Step { name, node: None, label: Some(label) };
        match self {
            Self::Import => vec![
                step("import", 0, "import pandas, sklearn: cold (target 2x)"),
                step("import", 0, "import pandas, sklearn: warm (target 1.3x)"),
            ],
            Self::Tar => vec![
                step("tar", 0, "tar x of 5,000 files (target 5x)"),
                step("list", 0, "ls -lR of them, five times (target 2x)"),
                step("grep", 1, "grep -r of them, from another node"),
                step("remove", 1, "rm -r of them (target 2x)"),
            ],
            Self::Git => vec![
                step("clone", 0, "git clone (target 2x)"),
                Step { name: "settle", node: Some(0), label: None },
                step("status", 0, "git status, ten times (target 4x)"),
                Step { name: "pause", node: Some(0), label: None },
                step("glance", 0, "git status, once after a pause"),
            ],
            Self::Writes => vec![
                step("blocks", 0, "10,000 writes of 8 KiB (target 5x)"),
                step("echo", 0, "echo >> log, 1,000 times (target 15x)"),
                step("extend", 1, "the same to a log that has many pieces (target 15x)"),
                step("replace", 0, "500 files written and renamed"),
                step("sqlite", 0, "200 SQLite commits (target 3x)"),
            ],
            Self::Scratch => vec![
                step("temporary", 0, "3,000 small files in /tmp (target 5x)"),
                step("aged", 0, "reading 5,000 there that are 10 s old (target 3x)"),
                step("rewritten", 0, "writing 1,000 such files anew (target 3x)"),
                step("overflow", 0, "512 MiB to /tmp and back (target 3x)"),
            ],
            Self::Folder => vec![
                step("folders", 0, "1,000 names, in folders of 1,000"),
                step("folder", 0, "the same in one of 200,000 (target: no more)"),
            ],
            Self::Login => vec![
                on_login("upload", "login: cp -a of 5,000 files in (target 5 s)"),
                on_login("rsync", "login: rsync -a of them in (target 5 s)"),
                Step { name: "publish", node: Some(0), label: None },
                on_login("download", "login: rsync -a of a job's out (target 5 s)"),
            ],
            Self::Pip => vec![step("pip", 0, "pip install (target 3x)")],
            Self::Pgbench => vec![step("pgbench", 0, "pgbench, 1,000 transactions (target 1.67x)")],
            Self::Rows => vec![step("rows", 0, "random rows of a mapped file (target 1.5x)")],
            Self::Mapping => vec![
                step("read", 0, "a cold file by read"),
                step("map", 1, "through a private mapping (target 1.3x that)"),
            ],
            Self::Spill => vec![step("spill", 0, "DuckDB spilling to /tmp (target 1.5x)")],
        }
    }
}

struct Bench {
    rack: Rack,
    cpus: Cpus,
    login_cpus: Cpus,
    /// On the same disk as the storage nodes.
    host_folder: PathBuf,
}

pub fn run(options: Options) -> Result<()> {
    let cpus = options.rack.compute_cpus(4)?;
    // Each pair has nodes of its own, which have never seen the input.
    let nodes =
        format!("--compute {} --compute-cpus {cpus} --node-memory 8G --node-cache 8G", 2 * options.pairs);
    let rack = Rack::up(&options.rack, &nodes)?;
    let host = tempfile::TempDir::with_prefix("sk-bench-file-work-")?;
    let login_cpus = Cpus::allowed()?.without(&cpus).unwrap_or_else(|_| cpus.clone());
    let bench = Bench { rack, cpus, login_cpus, host_folder: host.path().into() };
    bench.prepare(&options)?;

    println!("{:<52}{:>8}{:>8}{:>8}  range", "seconds, median", "host", "rack", "ratio");
    for (number, part) in options.parts.iter().enumerate() {
        let steps = part.steps();
        let mut times = vec![Vec::new(); steps.len()];
        for pair in 0..options.pairs {
            for (step, times) in steps.iter().zip(&mut times) {
                times.push(bench.time(
                    step,
                    step.node.map(|node| 2 * pair + node),
                    &format!("out-{number}-{pair}"),
                )?);
            }
        }
        for (step, times) in steps.iter().zip(times) {
            step.label.inspect(|label| print_row(label, &times));
        }
    }
    Ok(())
}

fn print_row(label: &str, times: &[[f64; 2]]) {
    let [host, rack] = [0, 1].map(|side| median(&times.iter().map(|pair| pair[side]).collect::<Vec<_>>()));
    let mut ratios: Vec<_> = times.iter().map(|[host, rack]| rack / host).collect();
    ratios.sort_by(f64::total_cmp);
    let (ratio, best, worst) = (median(&ratios), ratios[0], ratios[ratios.len() - 1]);
    println!("{label:<52}{host:>8.3}{rack:>8.3}{ratio:>7.2}x  {best:.2} to {worst:.2}");
}

impl Bench {
    fn prepare(&self, options: &Options) -> Result<()> {
        fs::set_permissions(&self.host_folder, fs::Permissions::from_mode(0o755))?;
        let prepare = std::path::absolute(workloads::path("files/prepare"))?;
        let tree = options.tree.as_ref().map(std::path::absolute).transpose()?;
        output_of(Command::new(prepare).args(tree).current_dir(&self.host_folder))?;
        if options.parts.contains(&Part::Spill) {
            let folder = self.host_folder.join("spill");
            workloads::prepare_job("mix", "duckdb", rand::random::<u32>().into(), 6.0, &folder)?;
            // By default it would spill beside its input.
            let program = fs::read_to_string(folder.join("revenue.py"))?;
            let spilling =
                program.replace("config={", r#"config={"temp_directory": "/tmp/sk-file-work-spill", "#);
            fs::write(folder.join("revenue.py"), spilling)?;
        }
        // Through a login mount, which caches nothing for the compute nodes.
        let mount = self.rack.files();
        output_of(Command::new("cp").arg("-a").args([&self.host_folder, &mount.join("file-work")]))?;
        output_of(Command::new("sync").arg("-f").arg(mount))?;
        self.rack.wait_until_replicated()
    }

    fn on_rack(&self, node: Option<usize>) -> Command {
        let Some(node) = node else {
            // As on a real login machine, it shares its CPUs with the mount.
            let mut command = self.login_cpus.command("./step");
            command.current_dir(self.rack.files().join("file-work"));
            return command;
        };
        let mut job = self.rack.command("run");
        job.args(["-w", &format!("compute-{node}"), "-c", &self.cpus.count().to_string()]);
        job.args(["--mem", "6G", "-D", "/rack/file-work", "--", "./step"]);
        job
    }

    /// On the host, and then on the rack.
    fn time(&self, step: &Step, node: Option<usize>, folder: &str) -> Result<[f64; 2]> {
        let mut native = self.cpus.command("./step");
        native.current_dir(&self.host_folder).args([step.name, folder]).env("LOCAL", &self.host_folder);
        let mut job = self.on_rack(node);
        job.args([step.name, folder]).env("LOCAL", &self.host_folder);
        let ((expected, host), (output, rack)) = (timed(&mut native)?, timed(&mut job)?);
        ensure!(
            output == expected,
            "{} printed {output:?} on the rack, and {expected:?} on the host",
            step.name
        );
        Ok([host, rack])
    }
}

/// Gives the output, and the time from start to exit unless the output names another.
fn timed(command: &mut Command) -> Result<(String, f64)> {
    let start = Instant::now();
    let output = output_of(command)?;
    Ok(match output.rsplit_once("seconds ") {
        Some((output, seconds)) => (output.into(), seconds.trim().parse()?),
        None => (output, start.elapsed().as_secs_f64()),
    })
}
