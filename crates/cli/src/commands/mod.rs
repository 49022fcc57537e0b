//! One file a command. Each has its `Arguments` and an `execute`.

mod cancel;
mod checkpoint;
mod clean_up;
mod completions;
mod credentials;
mod dashboard;
mod demo;
mod doctor;
mod down;
mod drain;
mod forget;
mod inspect;
mod jobs;
mod logs;
mod manual;
mod mount;
mod move_job;
mod node;
mod nodes;
mod quota;
mod recover;
mod run;
mod shares;
mod slurm;
mod snapshot;
mod start;
mod status;
mod submit;
mod suspend;
mod up;
mod wait;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::{Context, Result};

use crate::rack::Rack;

#[derive(clap::Subcommand)]
pub enum Command {
    // A rack on one host.
    /// Run a real program on a temporary rack, and kill nodes under it
    Demo(demo::Arguments),
    /// Start a rack on this host, or restart the one in the rack's folder
    Up(up::Arguments),
    /// Start one stopped node of the rack on this host again
    Start(start::Arguments),
    /// Stop every process of the rack on this host; files are kept
    Down(down::Arguments),
    /// End the processes that a killed node has left stuck on this machine; systemd runs this after each stop
    CleanUp,

    // Jobs.
    /// Run a command on the rack, attached to this terminal or pipeline
    Run(Box<run::Arguments>),
    /// Queue a batch script or a command
    Submit(Box<submit::Arguments>),
    /// Wait for jobs to end, and sum them up; succeeds only if they all did
    Wait(wait::Arguments),
    /// Print what a batch job wrote
    Logs(logs::Arguments),
    /// Stop jobs, or take them out of the queue
    Cancel(cancel::Arguments),
    /// Pause running jobs, and free their compute nodes; they keep their memory
    Suspend(suspend::Arguments),
    /// Let suspended jobs go on, as soon as there is room for them
    Resume(suspend::Arguments),
    /// Move a running batch job to another compute node
    Move(move_job::Arguments),
    /// Give running --requeue jobs a checkpoint now, from which they go on if their node fails
    Checkpoint(suspend::Arguments),
    /// List your jobs, and why they wait or were killed
    Jobs(jobs::Arguments),
    /// Show a running job's address spaces, as the memory nodes have them
    Inspect(inspect::Arguments),

    #[command(flatten)]
    Slurm(slurm::Command),

    // State.
    /// List the nodes, their states and their load
    Nodes(nodes::Arguments),
    /// Show the leader, and whether everything has all its copies
    Status(status::Arguments),
    /// Show how users and accounts share the rack, or set their shares and limits
    Shares(shares::Arguments),
    /// Serve a read-only web page, and Prometheus metrics at /metrics
    Dashboard(dashboard::Arguments),

    // Files.
    /// Take, list or delete read-only snapshots of the rack's files
    Snapshot(snapshot::Arguments),
    /// Show who uses the disks, or limit a user's bytes and files
    Quota(quota::Arguments),

    // A real rack.
    /// Run one monitor in the foreground
    Node(node::Arguments),
    /// Mount the rack's files on this machine, and serve them in the foreground
    Mount(mount::Arguments),
    /// Make the credentials that the rack's file calls for, and make or revoke those of users
    Credentials(credentials::Arguments),
    /// Say whether this machine can be a node, and what to change if not
    Doctor(doctor::Arguments),
    /// Move a node's data or jobs away, and wait for jobs that cannot move, so that it can be switched off
    Drain(drain::Arguments),
    /// Stop listing a node that is gone for good, which ends its alert
    Forget(forget::Arguments),
    /// Let restarted replicas go on without a member, or without changes, that are gone for good
    Recover(recover::Arguments),
    /// Print a script that completes these commands in a shell
    Completions { shell: clap_complete::Shell },
    /// Write a manual page for each of these commands into a folder
    Manual { folder: PathBuf },
}

impl Command {
    pub fn execute(self, rack: &Rack) -> Result<ExitCode> {
        match self {
            // A rack on one host.
            Self::Demo(arguments) => return block_on(demo::execute(arguments)),
            Self::Up(arguments) => block_on(up::execute(rack, arguments))?,
            Self::Start(arguments) => block_on(start::execute(rack, arguments))?,
            Self::Down(arguments) => block_on(down::execute(rack, arguments))?,
            Self::CleanUp => clean_up::execute()?,

            // Jobs.
            Self::Run(arguments) => return block_on(run::execute(rack, *arguments)),
            Self::Submit(arguments) => {
                return block_on(submit::execute(rack, *arguments, submit::Dialect::Submit));
            }
            Self::Wait(arguments) => return block_on(wait::execute(rack, arguments)),
            Self::Logs(arguments) => block_on(logs::execute(rack, arguments))?,
            Self::Cancel(arguments) => block_on(cancel::execute(rack, arguments))?,
            Self::Suspend(arguments) => block_on(suspend::suspend(rack, arguments))?,
            Self::Resume(arguments) => block_on(suspend::resume(rack, arguments))?,
            Self::Move(arguments) => block_on(move_job::execute(rack, arguments))?,
            Self::Checkpoint(arguments) => block_on(checkpoint::execute(rack, arguments))?,
            Self::Inspect(arguments) => block_on(inspect::execute(rack, arguments))?,
            Self::Jobs(arguments) => block_on(jobs::execute(rack, arguments))?,
            Self::Slurm(command) => return block_on(command.execute(rack)),

            // State.
            Self::Nodes(arguments) => block_on(nodes::execute(rack, arguments))?,
            Self::Status(arguments) => block_on(status::execute(rack, arguments))?,
            Self::Shares(arguments) => block_on(shares::execute(rack, arguments))?,
            Self::Dashboard(arguments) => block_on(dashboard::execute(rack, arguments))?,

            // Files.
            Self::Snapshot(arguments) => block_on(snapshot::execute(rack, arguments))?,
            Self::Quota(arguments) => block_on(quota::execute(rack, arguments))?,

            // A real rack.
            Self::Node(arguments) => node::execute(rack, arguments)?,
            Self::Mount(arguments) => mount::execute(rack, arguments)?,
            Self::Credentials(arguments) => block_on(credentials::execute(rack, arguments))?,
            Self::Doctor(arguments) => doctor::execute(rack, arguments)?,
            Self::Drain(arguments) => block_on(drain::execute(rack, arguments))?,
            Self::Forget(arguments) => block_on(forget::execute(rack, arguments))?,
            Self::Recover(arguments) => block_on(recover::execute(rack, arguments))?,
            Self::Completions { shell } => completions::execute(shell)?,
            Self::Manual { folder } => manual::execute(&folder)?,
        }
        crate::output::flush(std::io::stdout()).context("the output could not be written")?;
        Ok(ExitCode::SUCCESS)
    }
}

/// Runs a command on the main thread, and does not wait for what it leaves in the background.
fn block_on<T>(command: impl Future<Output = Result<T>>) -> Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    outcome
}
