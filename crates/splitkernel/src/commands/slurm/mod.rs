//! Slurm's commands. The binary is also each of them when it is called by that name.

mod columns;
mod fields;
mod sacct;
mod scancel;
mod scontrol;
mod selection;
mod sinfo;
mod squeue;
mod srun;

use std::process::ExitCode;

use anyhow::Result;

use super::submit;
use crate::rack::Rack;

#[derive(clap::Subcommand)]
pub enum Command {
    /// As Slurm's: queue a batch script
    #[command(version)]
    Sbatch(submit::Arguments),
    /// As Slurm's: run tasks, as a job of their own or as a step of this one
    #[command(version)]
    Srun(srun::Arguments),
    /// As Slurm's: list the jobs that wait or run
    #[command(version)]
    Squeue(squeue::Arguments),
    /// As Slurm's: cancel or signal jobs
    #[command(version)]
    Scancel(scancel::Arguments),
    /// As Slurm's: list jobs, and how they ended
    #[command(version)]
    Sacct(sacct::Arguments),
    /// As Slurm's: show the compute nodes
    #[command(version)]
    Sinfo(sinfo::Arguments),
    /// As Slurm's: requeue or show a job, or spell out a list of nodes
    #[command(subcommand, version)]
    Scontrol(scontrol::Command),
}

impl Command {
    pub async fn execute(self, rack: &Rack) -> Result<ExitCode> {
        match self {
            Self::Sbatch(arguments) => {
                return submit::execute(rack, arguments, submit::Dialect::Sbatch).await;
            }
            Self::Srun(arguments) => return srun::execute(rack, arguments).await,
            Self::Squeue(arguments) => squeue::execute(rack, arguments).await?,
            Self::Scancel(arguments) => scancel::execute(rack, arguments).await?,
            Self::Sacct(arguments) => sacct::execute(rack, arguments).await?,
            Self::Sinfo(arguments) => sinfo::execute(rack, arguments).await?,
            Self::Scontrol(command) => command.execute(rack).await?,
        }
        Ok(ExitCode::SUCCESS)
    }
}
