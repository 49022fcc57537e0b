//! `splitkernel quota`

use anyhow::{Result, ensure};
use serde::Serialize;
use sk_protocol::size::ByteSize;
use sk_protocol::storage::{AdminChange, DiskUsage};

use crate::job::Queue;
use crate::job::syntax::{self, count, limit};
use crate::output::out_of;
use crate::rack::Rack;
use crate::{output, storage, users};

/// A user's files count with those in /tmp, the logs, and removed files that are still open. KEPT is their old contents
/// that only snapshots and checkpoints have, which no limit counts.
#[derive(clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Arguments {
    /// Print JSON
    #[arg(long)]
    json: bool,
    #[command(subcommand)]
    command: Option<Command>,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Change a user's limits, at once; beyond them, that user's programs get EDQUOT
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Set {
        /// A name or a number
        #[arg(short, long, value_parser = users::uid_of)]
        user: u32,
        /// The most that the user's files may store, or none
        #[arg(long, group = "limits", value_name = "SIZE", value_parser = |text: &str| limit(text, bytes).map(Limit))]
        bytes: Option<Limit>,
        /// The most files and folders, or none
        #[arg(long, group = "limits", value_name = "N", value_parser = |text: &str| limit(text, count).map(Limit))]
        files: Option<Limit>,
    },
}

#[derive(Clone)]
struct Limit(Option<u64>);

/// One user in JSON.
#[derive(Clone, Serialize)]
pub struct Listing {
    user: String,
    uid: u32,
    bytes: u64,
    bytes_max: Option<u64>,
    files: u64,
    files_max: Option<u64>,
    kept_bytes: u64,
}

impl Listing {
    /// The largest users come first.
    pub fn of_all(mut usage: Vec<DiskUsage>) -> Vec<Self> {
        usage.sort_by_key(|it| std::cmp::Reverse(it.bytes + it.kept_bytes));
        let listing = |DiskUsage { uid, bytes, files, kept_bytes, quota }| Self {
            user: users::name_of(uid),
            uid,
            bytes,
            bytes_max: quota.bytes,
            files,
            files_max: quota.files,
            kept_bytes,
        };
        usage.into_iter().map(listing).collect()
    }

    fn row(self) -> [String; 4] {
        [
            output::harmless(&self.user),
            out_of(ByteSize(self.bytes), self.bytes_max.map(ByteSize)),
            out_of(self.files, self.files_max),
            ByteSize(self.kept_bytes).to_string(),
        ]
    }
}

pub async fn execute(rack: &Rack, arguments: Arguments) -> Result<()> {
    let queue = Queue::connect_if_up(rack).await?;
    let Some(Command::Set { user: uid, bytes, files }) = arguments.command else {
        let listings = Listing::of_all(queue.archive()?.inventory().await?.users);
        return match arguments.json {
            true => output::print_json(&listings),
            false => output::print_table(
                ["USER", "BYTES", "FILES", "KEPT"],
                listings.into_iter().map(Listing::row),
            ),
        };
    };
    ensure!(uid != 0, "root can have no quota, since the rack's own records are root's");
    let bytes = bytes.map(|Limit(bytes)| AdminChange::LimitBytes { uid, bytes });
    for change in bytes.into_iter().chain(files.map(|Limit(files)| AdminChange::LimitFiles { uid, files })) {
        storage::administer(&queue, change).await?;
    }
    Ok(())
}

/// A bare number is in bytes here, as the option's name says.
fn bytes(text: &str) -> Result<u64> {
    let unit = if text.trim().parse::<f64>().is_ok() { "B" } else { "" };
    text.parse().or_else(|_| syntax::size(&format!("{}{unit}", text.trim())).map(|size| size.0))
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_number_without_a_unit_counts_bytes_however_it_is_written() {
        for text in ["1000000000", "1e9", "1000000000.0", " 1000000000"] {
            assert_eq!(super::bytes(text).unwrap(), 1_000_000_000, "{text}");
        }
    }
}
