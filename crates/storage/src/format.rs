//! Refuses a disk that another version or another node wrote.

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::Path;

use anyhow::{Context, ensure};
use sk_protocol::ids::NodeName;

/// Covers chunk files, packs, and the encoding of the names group's state and commands.
///
/// 1: the first.
const VERSION: u32 = 1;

pub fn claim(folder: &Path, name: NodeName) -> anyhow::Result<()> {
    let path = folder.join("format");
    let ours = format!("{name} format {VERSION}");
    match fs::read(&path) {
        Ok(found) => {
            let found = String::from_utf8_lossy(&found);
            ensure!(
                found.trim() == ours,
                "{} says `{}`, but this is `{ours}`; run the version and node that wrote it, or empty the \
                 folder and let the other storage nodes refill it",
                path.display(),
                found.trim().escape_debug(),
            );
            Ok(())
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            let draft = path.with_extension("new");
            let write = || {
                let mut file = File::create(&draft)?;
                writeln!(file, "{ours}")?;
                file.sync_all()?;
                fs::rename(&draft, &path)
            };
            write().with_context(|| format!("cannot write {}", path.display()))
        }
        Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
    }
}
