//! Slurm's commands. The binary is also each of them when it is called by that name.

mod accounting;
mod columns;
mod fields;
mod hostlist;
mod json;
mod period;
mod sacct;
mod sacctmgr;
mod salloc;
mod scancel;
mod scontrol;
mod selection;
mod sinfo;
mod squeue;
mod srun;
mod sstat;
mod step_rows;
mod steps;
mod updating;

use std::process::ExitCode;

use anyhow::Result;

use super::submit;
use crate::job::syntax::with_slurms_sizes;
use crate::rack::Rack;

/// The release whose commands are imitated. Clients such as Open MPI choose their behaviour by it.
const SLURM_VERSION: &str = "24.05.0";

#[derive(clap::Subcommand)]
pub enum Command {
    /// As Slurm's: queue a batch script
    #[command(display_name = "slurm", version = SLURM_VERSION, mut_args = with_slurms_sizes)]
    Sbatch(Box<submit::Arguments>),
    /// As Slurm's: run tasks, as a job of their own or as a step of this one
    #[command(display_name = "slurm", version = SLURM_VERSION, mut_args = with_slurms_sizes)]
    Srun(Box<srun::Arguments>),
    /// As Slurm's: get nodes, and run a shell or a command that starts steps on them
    #[command(display_name = "slurm", version = SLURM_VERSION, mut_args = with_slurms_sizes)]
    Salloc(Box<salloc::Arguments>),
    /// As Slurm's: list the jobs that wait or run
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Squeue(squeue::Arguments),
    /// As Slurm's: cancel or signal jobs
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Scancel(scancel::Arguments),
    /// As Slurm's: list jobs, and how they ended
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Sacct(sacct::Arguments),
    /// As Slurm's: list accounts, and who may use them; `shares` changes them
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Sacctmgr(sacctmgr::Arguments),
    /// As Slurm's: show what running jobs have used so far
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Sstat(sstat::Arguments),
    /// As Slurm's: show the compute nodes
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Sinfo(sinfo::Arguments),
    /// As Slurm's: hold, change or requeue jobs, show jobs, nodes or settings, or spell out a list of names
    #[command(display_name = "slurm", version = SLURM_VERSION)]
    Scontrol(scontrol::Arguments),
}

impl Command {
    pub async fn execute(self, rack: &Rack) -> Result<ExitCode> {
        match self {
            Self::Sbatch(arguments) => {
                return submit::execute(rack, *arguments, submit::Dialect::Sbatch).await;
            }
            Self::Srun(arguments) => return srun::execute(rack, *arguments).await,
            Self::Salloc(_) => return salloc::execute(rack).await,
            Self::Sacctmgr(arguments) => sacctmgr::execute(rack, arguments).await?,
            Self::Squeue(arguments) => squeue::execute(rack, arguments).await?,
            Self::Scancel(arguments) => scancel::execute(rack, arguments).await?,
            Self::Sacct(arguments) => sacct::execute(rack, arguments).await?,
            Self::Sstat(arguments) => sstat::execute(rack, arguments).await?,
            Self::Sinfo(arguments) => sinfo::execute(rack, arguments).await?,
            Self::Scontrol(arguments) => scontrol::execute(rack, arguments).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// Refuses a list of clusters that lacks this rack, since another cluster's job may have the id of one of ours.
fn this_cluster(list: &str) -> Result<String> {
    let name = sk_protocol::job::CLUSTER_NAME;
    anyhow::ensure!(
        list.is_empty() || list.split(',').any(|it| ["all", "-1", name].contains(&it)),
        "these commands reach only the cluster `{name}`; leave out -M, and unset SLURM_CLUSTERS"
    );
    Ok(list.into())
}
