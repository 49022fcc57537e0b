//! Which rack a replica's disk belongs to, and where it was last used.
//!
//! The rack's configuration alone says which rack this is, so no number of foreign disks can pass for its own.
//! A disk also holds the other nodes' addresses, so a copy that is started elsewhere could reach its original.

use std::io;
use std::net::{SocketAddr, UdpSocket};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};
use sk_protocol::ids::{NodeName, RackId};

use crate::disk::{Disk, Folder};
use crate::log_file;

const IDENTITY_FILE: &str = "identity";
/// Disks of format 7 have only their address, as text in this file.
const ADDRESS_FILE: &str = "address";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Identity {
    /// Absent until the rack's configuration has one.
    pub rack: Option<RackId>,
    /// Empty on a disk that has never been used.
    pub address: String,
    /// The inode number and path of the replica's folder. A copy on the same machine differs in at least one.
    pub folder: String,
    /// In a copy of a rack, the term and index of the last entry that it shares with the original.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub copied_at: Option<(u64, u64)>,
}

/// The id of the rack that last used a replica's folder. This changes nothing on the disk.
pub fn rack_of(folder: &Path) -> io::Result<Option<RackId>> {
    Ok(if folder.try_exists()? { Identity::read(&Folder::open(folder)?)?.rack } else { None })
}

impl Identity {
    pub fn describe_folder(path: &Path) -> io::Result<String> {
        Ok(format!("{} {}", path.metadata()?.ino(), path.canonicalize()?.display()))
    }

    pub fn read(disk: &dyn Disk) -> io::Result<Self> {
        if let Some(identity) = log_file::read_records(disk, IDENTITY_FILE)?.pop() {
            return Ok(identity);
        }
        let address = String::from_utf8(disk.read(ADDRESS_FILE)?.unwrap_or_default()).unwrap_or_default();
        Ok(Self { address, ..Self::default() })
    }

    /// Call this only once a census has found the disk to be the rack's. This blocks.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        let old = Self::read(disk)?;
        let new = Self { rack: self.rack.clone().or(old.rack.clone()), ..self.clone() };
        if new == old {
            return Ok(());
        }
        let mut file = log_file::header();
        log_file::push_record(&mut file, &new);
        disk.replace(IDENTITY_FILE, &file)
    }

    /// Fails if the disk, which has `stored`, is from neither this rack nor the one that it is a copy of.
    pub fn check_rack(&self, stored: &Self, copy_of: Option<&RackId>) -> Result<()> {
        match (&self.rack, &stored.rack) {
            (Some(ours), Some(its)) if its != ours && Some(its) != copy_of => bail!(
                "it is from another rack, whose id is {its}, and rack.toml has the id {ours}; give the node its own \
                 disk back or an empty folder, or correct the id if rack.toml is wrong"
            ),
            _ if self.is_copy_of(stored) && stored.address != self.address && self.is_in_place_of(stored) => {
                bail!(
                    "it is the original rack's own disk, last used at {}, and not a copy; give each node of the copy a \
                 `data_dir` of its own",
                    stored.address
                )
            }
            _ => Ok(()),
        }
    }

    /// Whether a disk that [`Self::check_rack`] accepts still has the original rack's id.
    pub fn is_copy_of(&self, stored: &Self) -> bool {
        self.rack.is_some() && stored.rack.is_some() && self.rack != stored.rack
    }

    /// Whether it is the very same folder. A clone of a whole machine has an equal one, but not the original's address.
    fn is_in_place_of(&self, stored: &Self) -> bool {
        let is_this_machine = |(host, _)| UdpSocket::bind(format!("{host}:0")).is_ok();
        stored.folder == self.folder && stored.address.rsplit_once(':').is_some_and(is_this_machine)
    }

    /// Fails if the disk, which was last used at another address, may be a copy that could reach its original.
    pub fn check_move(&self, stored: &Self, name: NodeName, moved_from: Option<&str>) -> Result<()> {
        let (old, new) = (&stored.address, &self.address);
        // A node on loopback ran on this machine, where the very same folder cannot be a copy.
        let was_here = old.parse::<SocketAddr>().is_ok_and(|old| old.ip().is_loopback());
        if moved_from == Some(old) || (was_here && stored.folder == self.folder) {
            return Ok(());
        }
        bail!(
            "it was last used at {old}, and {name} is now at {new}; if the node has moved, add `moved_from = \"{old}\"` \
             to its entry in rack.toml; if this is a copy of a rack, run `splitkernel credentials --copy`"
        )
    }
}
