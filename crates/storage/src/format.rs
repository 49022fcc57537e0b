//! Refuses a disk that another version or another node wrote.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, ensure};
use sk_protocol::ids::NodeName;

/// Covers chunk files, packs, and the encoding of the names group's state and commands.
///
/// 1: the first. 2: the names group keeps leases.
const VERSION: u32 = 2;

/// A label that is missing or damaged is written again. Checksums guard the data itself.
pub fn claim(folder: &Path, name: NodeName) -> anyhow::Result<()> {
    let path = folder.join("format");
    if let Some((owner, version)) = read_label(&path) {
        ensure!(
            (owner, version) == (name, VERSION),
            "{} belongs to {owner} and has disk format {version}, but this is {name}, which reads format {VERSION}; \
             run the version and node that wrote it, or empty it and let the other storage nodes refill it",
            folder.display(),
        );
        return Ok(());
    }
    let write = || {
        let mut file = File::create(&path)?;
        writeln!(file, "{name} format {VERSION}")?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

fn read_label(path: &Path) -> Option<(NodeName, u32)> {
    let label = fs::read_to_string(path).ok()?;
    let (owner, version) = label.trim().split_once(" format ")?;
    Some((owner.parse().ok()?, version.parse().ok()?))
}
