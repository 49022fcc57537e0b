//! What grows with the number of nodes, and with the number of files.

mod files;
mod nodes;

use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Scale {
    /// Starts hundreds of nodes, and counts their traffic when idle, after a loss, and without a leader
    Nodes(nodes::Options),
    /// Makes millions of files, restarts each storage node in turn, and counts what is copied
    Files(files::Options),
}

impl Scale {
    pub fn run(self) -> Result<()> {
        match self {
            Self::Nodes(options) => nodes::run(options),
            Self::Files(options) => files::run(options),
        }
    }
}

/// How often the nodes' logs have these words.
fn count_in_logs(
    rack: &crate::harness::rack::Rack,
    role: sk_protocol::ids::Role,
    words: &str,
) -> Result<usize> {
    let mut count = 0;
    for log in std::fs::read_dir(rack.folder().join("logs"))? {
        let log = log?;
        if log.file_name().to_string_lossy().starts_with(&role.to_string()) {
            count += std::fs::read_to_string(log.path())?.matches(words).count();
        }
    }
    Ok(count)
}
