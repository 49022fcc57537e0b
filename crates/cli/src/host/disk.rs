//! A node's disk folder: whose it is, and which format it has.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use sk_format7::Conversion;
use sk_protocol::config::{DISK_LABEL_SEPARATOR, RackConfig};
use sk_protocol::ids::{NodeName, RackId, Role};

use crate::trust;

/// The version of a compute or memory node's folder.
const FORMAT: u32 = 1;
/// How long the node's last incarnation may take to finish dying.
const LOCK_WAIT: Duration = Duration::from_secs(3);

/// Keeps other processes off the folder until dropped.
pub struct Disk {
    _lock: File,
}

impl Disk {
    /// Whether no node has ever claimed the folder. One that cannot be read counts as used.
    pub fn is_unused(dir: &Path) -> bool {
        let is_label =
            |entry: fs::DirEntry| entry.file_name().to_string_lossy().contains(DISK_LABEL_SEPARATOR);
        match fs::read_dir(dir) {
            Ok(mut entries) => entries.all(|entry| entry.is_ok_and(|entry| !is_label(entry))),
            Err(error) => error.kind() == io::ErrorKind::NotFound,
        }
    }

    pub fn is_claimed(dir: &Path) -> bool {
        File::open(dir).is_ok_and(|folder| folder.try_lock_shared().is_err())
    }

    /// The ids on those managers' and storage nodes' disks that are on this machine.
    pub fn rack_ids(config: &RackConfig) -> Result<Vec<RackId>> {
        let mut ids = Vec::new();
        for (role, folder) in
            [(Role::Manager, sk_manager::REPLICA_DIR), (Role::Storage, sk_storage::REPLICA_DIR)]
        {
            for (name, node) in config.nodes_of(role) {
                let id = sk_consensus::rack_of(&node.data_dir.join(folder));
                ids.extend(id.with_context(|| refusal(&node.data_dir, name))?.filter(|id| !ids.contains(id)));
            }
        }
        Ok(ids)
    }

    pub fn claim(dir: &Path, node: NodeName) -> Result<Self> {
        let claim = || {
            once_there_is_room(|| trust::make_private_folder(dir))?;
            let folder = File::open(dir)?;
            let deadline = Instant::now() + LOCK_WAIT;
            while folder.try_lock().is_err() {
                ensure!(Instant::now() < deadline, "another node is running on it; stop that one first");
                std::thread::sleep(Duration::from_millis(10));
            }
            check_label(dir, node)?;
            update_format(dir, node)?;
            Ok(Self { _lock: folder })
        };
        claim().with_context(|| refusal(dir, node))
    }

    /// Fails if [`Disk::claim`] would refuse the folder's label. It changes nothing.
    pub fn check(dir: &Path, node: NodeName) -> Result<()> {
        if dir.is_dir() { check_label(dir, node).with_context(|| refusal(dir, node)) } else { Ok(()) }
    }
}

fn refusal(dir: &Path, node: NodeName) -> String {
    format!("{node} cannot use the disk {}", dir.display())
}

fn format_of(node: NodeName) -> u32 {
    match node.role {
        Role::Storage => sk_storage::DISK_FORMAT,
        Role::Manager => sk_manager::DISK_FORMAT,
        Role::Compute | Role::Memory => FORMAT,
    }
}

fn is_replica(node: NodeName) -> bool {
    matches!(node.role, Role::Storage | Role::Manager)
}

/// Fails if the label names another node, or a format that this build can neither read nor convert.
fn check_label(dir: &Path, node: NodeName) -> Result<()> {
    let (ours, is_replica) = (format_of(node), is_replica(node));
    for entry in fs::read_dir(dir)? {
        if let Some((owner, format)) = entry?.file_name().to_string_lossy().split_once(DISK_LABEL_SEPARATOR) {
            ensure!(owner == node.to_string(), "it belongs to {owner}; give each node a folder of its own");
            let advice = match format.parse() {
                Ok(format) if format == ours || (is_replica && format == sk_format7::FORMAT) => continue,
                Ok(..sk_format7::FORMAT) if is_replica => {
                    "it is too old to convert, so copy the rack's files into a new rack with scripts/copy-old-rack"
                }
                _ => "a later release has written it, so run that one",
            };
            bail!("it has format {format} and this build reads format {ours}; {advice}. Nothing was changed");
        }
    }
    Ok(())
}

/// Converts the disk if it must, and gives it this build's label.
fn update_format(dir: &Path, node: NodeName) -> Result<()> {
    let ours = format_of(node);
    let label = |format| dir.join(format!("{node}{DISK_LABEL_SEPARATOR}{format}"));
    if label(ours).try_exists()? && !label(sk_format7::FORMAT).try_exists()? {
        return Ok(());
    }
    // A disk without a label is new, or lost its label in a power cut just after its first start.
    if is_replica(node) {
        let conversion = Conversion::prepare(dir, node.role)?;
        once_there_is_room(|| conversion.write())?;
    }
    once_there_is_room(|| match label(sk_format7::FORMAT).try_exists()? {
        true => fs::rename(label(sk_format7::FORMAT), label(ours)),
        false => File::create(label(ours)).map(drop),
    })?;
    Ok(File::open(dir)?.sync_all()?)
}

fn once_there_is_room<T>(attempt: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    sk_sys::shortage::outlast(attempt, |advice| _ = writeln!(io::stderr(), "splitkernel: {advice}"))
}
