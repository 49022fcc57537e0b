//! `splitkernel snapshot`

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use serde::Serialize;
use sk_protocol::storage::{
    AdminChange, FileError, SNAPSHOTS_MAX, SNAPSHOTS_NAME, SnapshotInfo, is_snapshot_name,
};

use crate::job::Queue;
use crate::rack::Rack;
use crate::{output, storage};

const POLL_PERIOD: Duration = Duration::from_millis(25);

/// A snapshot shows all of the rack's files as they were at one moment, read-only, at /rack/.snapshots/NAME.
/// It takes room only for what changes afterwards, which `splitkernel quota` shows.
#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Take a snapshot while jobs run; it has all that was synced or closed before
    Create {
        #[arg(value_parser = name)]
        name: String,
    },
    /// List the snapshots, oldest first
    List {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Delete a snapshot, and free what only it has kept
    Delete {
        #[arg(value_parser = name)]
        name: String,
    },
}

#[derive(Clone, Serialize)]
pub struct Listing {
    name: String,
    /// In seconds since 1970. It is absent while the snapshot is being taken.
    taken_at: Option<i64>,
    scheduled: bool,
}

impl Listing {
    pub fn of(SnapshotInfo { name, schedule, taken, .. }: SnapshotInfo) -> Self {
        Self { name, taken_at: taken.map(|(_, time)| time.seconds), scheduled: schedule.is_some() }
    }

    fn row(self) -> [String; 3] {
        let time = self.taken_at.and_then(chrono::DateTime::from_timestamp_secs);
        let taken = time.map_or("not yet".into(), |time| time.to_string());
        [self.name, taken, if self.scheduled { "schedule" } else { "command" }.into()]
    }
}

pub async fn execute(rack: &Rack, Arguments { command }: Arguments) -> Result<()> {
    let queue = Queue::connect_if_up(rack).await?;
    match command {
        Command::Create { name } => create(&queue, name).await,
        Command::List { json } => {
            let listings: Vec<_> =
                queue.archive()?.inventory().await?.snapshots.into_iter().map(Listing::of).collect();
            match json {
                true => output::print_json(&listings),
                false => output::print_table(["NAME", "TAKEN", "BY"], listings.into_iter().map(Listing::row)),
            }
        }
        Command::Delete { name } => {
            let found = queue.archive()?.inventory().await?.snapshots.into_iter().find(|it| it.name == name);
            let found = found
                .with_context(|| format!("there is no snapshot {name}; see `splitkernel snapshot list`"))?;
            storage::administer(&queue, AdminChange::DeleteSnapshot { token: found.token }).await
        }
    }
}

async fn create(queue: &Queue, name: String) -> Result<()> {
    let token = rand::random();
    let request = AdminChange::RequestSnapshot { name: name.clone(), token, period: None };
    storage::administer(queue, request).await.map_err(|error| match error.downcast_ref() {
        Some(FileError::Exists) => anyhow!("there is a snapshot {name} already"),
        Some(FileError::TooLarge) => anyhow!("a rack keeps at most {SNAPSHOTS_MAX} snapshots; delete one"),
        Some(FileError::NotEmpty) => {
            anyhow!("/rack/{SNAPSHOTS_NAME} is an ordinary file or folder; rename it first")
        }
        _ => error,
    })?;
    let _spinner = output::spinner("Waiting for the compute nodes to save their files");
    let archive = queue.archive()?;
    loop {
        let found = archive.inventory().await?.snapshots.into_iter().find(|it| it.token == token);
        if found.with_context(|| format!("the snapshot {name} was deleted meanwhile"))?.taken.is_some() {
            return Ok(());
        }
        tokio::time::sleep(POLL_PERIOD).await;
    }
}

fn name(text: &str) -> Result<String> {
    ensure!(
        is_snapshot_name(text.trim()),
        "write a letter or digit, and then up to 63 of those or . _ - : +"
    );
    Ok(text.trim().into())
}
