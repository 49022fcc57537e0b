//! A file system of a node's own, whose power can be cut.

use std::fs::{self, File};
use std::path::PathBuf;

use anyhow::{Context, Result};

use crate::command::shell;
use crate::load::poll;

/// Sparse.
const IMAGE_SIZE: &str = "2G";

pub struct Disk {
    mount_point: String,
}

impl Disk {
    pub fn new(mount_point: String) -> Result<Self> {
        shell(&format!("mkfs.ext4 -q -E lazy_journal_init=1 {mount_point}.image {IMAGE_SIZE}"))?;
        let disk = Self { mount_point };
        disk.mount()?;
        Ok(disk)
    }

    pub fn data_dir(&self) -> PathBuf {
        format!("{}/data", self.mount_point).into()
    }

    /// Call it while the node is frozen, and kill the node before [`Disk::power_on`].
    pub fn cut_power(&self) -> Result<()> {
        Ok(sk_test_sys::power_cut::drop_unsynced_writes(&File::open(&self.mount_point)?)?)
    }

    pub fn power_on(&self) -> Result<()> {
        let disk = &self.mount_point;
        // Removing the folder also takes the disk out of the jobs' mount namespaces.
        shell(&format!("umount --lazy {disk}; rmdir {disk}"))?;
        poll(|| shell(&format!("losetup -j {disk}.image")).ok().filter(String::is_empty))
            .context("the kernel does not let go of a disk")?;
        self.mount()
    }

    /// Until [`Disk::make_room`]. What the node frees meanwhile stays free.
    pub fn fill(&self) -> Result<()> {
        // It takes what there is, and then fails.
        shell(&format!("! fallocate --length {IMAGE_SIZE} {}/filler", self.mount_point)).map(drop)
    }

    /// Also takes what the node has freed since [`Disk::fill`].
    pub fn top_up(&self) -> Result<()> {
        shell(&format!("! cat /dev/zero >> {}/filler", self.mount_point)).map(drop)
    }

    pub fn make_room(&self) -> Result<()> {
        fs::remove_file(format!("{}/filler", self.mount_point))?;
        // Or a power loss would bring it back.
        Ok(File::open(&self.mount_point)?.sync_all()?)
    }

    pub fn wipe(&self) -> Result<()> {
        Ok(fs::remove_dir_all(self.data_dir())?)
    }

    /// Call it while the node is frozen.
    pub fn back_up(&self) -> Result<()> {
        let copy = format!("rm -rf {0}.backup; cp -aT {0}/data {0}.backup", self.mount_point);
        // A thread may still be finishing a deletion, so a file can vanish under the copy.
        shell(&copy).or_else(|_| shell(&copy)).map(drop)
    }

    pub fn restore(&self) -> Result<()> {
        self.wipe()?;
        // An old disk is old, but what is on it is really on it.
        shell(&format!("cp -aT {0}.backup {0}/data; sync --file-system {0}", self.mount_point)).map(drop)
    }

    fn mount(&self) -> Result<()> {
        shell(&format!("mkdir {0}; mount -o loop,discard,noinit_itable {0}.image {0}", self.mount_point))
            .map(drop)
    }
}
