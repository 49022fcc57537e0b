//! The options that `run` and `submit` share.

use std::ffi::OsString;
use std::path::{Path, PathBuf};

use anyhow::Result;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{JobSpec, Program, Resources};
use sk_protocol::size::ByteSize;

use super::syntax::{self, Dependencies};
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct JobOptions {
    /// The CPUs that the job gets and sees
    #[arg(short, long = "cpus-per-task", alias = "cpus", value_name = "CPUS", default_value_t = 1)]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    cpus: u32,
    /// The job's reservation, and the RAM that it sees; it is killed if it outgrows this
    #[arg(long, value_name = "SIZE", default_value = "1G", value_parser = syntax::size)]
    mem: ByteSize,
    /// The most of the job's memory that its compute node holds [default: the node decides]
    #[arg(long, value_name = "SIZE", value_parser = syntax::size)]
    cache: Option<ByteSize>,
    /// The directory to start in [default: this one if the job can see it, else /tmp]
    #[arg(short = 'D', long, value_name = "DIR")]
    chdir: Option<PathBuf>,
    /// Run on this compute node
    #[arg(short = 'w', long, value_name = "NODE")]
    nodelist: Option<NodeName>,
    /// The name under which the job is listed [default: the program's]
    #[arg(short = 'J', long, value_name = "NAME")]
    job_name: Option<String>,
    /// Kill the job after MINUTES, MINUTES:SECONDS, HOURS:MINUTES:SECONDS or DAYS-HOURS[:MINUTES[:SECONDS]]
    #[arg(short, long, value_name = "TIME", value_parser = syntax::seconds)]
    time: Option<u64>,
    /// Start only after these jobs have succeeded
    #[arg(short, long, value_name = "afterok:ID[:ID…]")]
    dependency: Option<Dependencies>,
    /// When the job ends, write what its memory cost to this file, as JSON
    #[arg(long, value_name = "FILE")]
    pub report: Option<PathBuf>,
}

impl JobOptions {
    pub fn spec(&self, rack: &Rack, program: &Program) -> Result<JobSpec> {
        let command = Path::new(&program.arguments[0]);
        let program_name = || command.file_name().unwrap_or_default().to_string_lossy().into_owned();
        let parent = std::env::var("SPLITKERNEL_JOB_ID").ok().and_then(|id| id.parse().ok()).map(JobId);
        Ok(JobSpec {
            name: self.job_name.clone().unwrap_or_else(program_name),
            user: super::caller()?,
            resources: Resources {
                cpus: self.cpus,
                memory: self.mem,
                cache: self.cache,
                node: self.nodelist,
            },
            time_limit_seconds: self.time.filter(|&seconds| seconds > 0),
            after_ok: self.dependency.clone().map(|after| after.0).unwrap_or_default(),
            parent: parent.filter(|_| rack.is_seen_from_a_job()),
            batch: None,
        })
    }

    pub fn program(&self, rack: &Rack, arguments: Vec<OsString>) -> Program {
        let here = std::env::current_dir().unwrap_or_default();
        let directory = match &self.chdir {
            Some(chosen) => as_jobs_see_it(rack, &here.join(chosen)),
            None if is_hidden_from_jobs(rack, &here) => "/tmp".into(),
            None => as_jobs_see_it(rack, &here),
        };
        let mut program = sk_compute::inherit_from_caller();
        for (_, value) in program.environment.iter_mut().filter(|(key, _)| key == "PWD") {
            *value = directory.clone().into();
        }
        Program { arguments, directory, directory_is_required: self.chdir.is_some(), ..program }
    }

    /// For paths that the caller gives and the job opens.
    pub fn job_path(rack: &Rack, path: Option<PathBuf>) -> Option<PathBuf> {
        path.map(|path| as_jobs_see_it(rack, &path))
    }
}

/// What is `$SPLITKERNEL_RACK/files` on the rack's host is `/rack` to a job.
fn as_jobs_see_it(rack: &Rack, path: &Path) -> PathBuf {
    match path.strip_prefix(rack.files_dir()) {
        Ok(below) => Path::new("/rack").iter().chain(below).collect(),
        Err(_) => path.into(),
    }
}

fn is_hidden_from_jobs(rack: &Rack, path: &Path) -> bool {
    path.starts_with(rack.dir()) && !path.starts_with(rack.files_dir())
}
