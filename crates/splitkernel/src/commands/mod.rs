//! One file a command. Each has its `Arguments` and an `execute`.

mod credentials;
mod down;
mod node;
mod up;

use std::process::ExitCode;

use anyhow::Result;

use crate::rack::Rack;

#[derive(clap::Subcommand)]
pub enum Command {
    // A rack on one host.
    /// Start a rack on this host, or restart the one in the rack's folder
    Up(up::Arguments),
    /// Stop every process of the rack on this host; files are kept
    Down,

    // Jobs.

    // State.

    // A real rack.
    /// Run one monitor in the foreground
    Node(node::Arguments),
    /// Make the credentials that the rack's file calls for, and those of users
    Credentials(credentials::Arguments),
}

impl Command {
    pub fn execute(self, rack: &Rack) -> Result<ExitCode> {
        match self {
            // A rack on one host.
            Self::Up(arguments) => block_on(up::execute(rack, arguments))?,
            Self::Down => down::execute(rack)?,

            // Jobs.

            // State.

            // A real rack.
            Self::Node(arguments) => node::execute(rack, arguments)?,
            Self::Credentials(arguments) => credentials::execute(rack, arguments)?,
        }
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
