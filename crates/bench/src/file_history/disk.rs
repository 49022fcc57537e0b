//! Gives each storage node and manager a file system of its own, whose power can be cut.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::Result;
use sk_protocol::ids::Role;
use sk_testkit::{Rack, wait_until};
use tempfile::TempDir;

use crate::rack::output_of;

/// Sparse.
const IMAGE_BYTES: u64 = 2 << 30;

/// Waits for the end of its input, which comes however the check ends, and then removes all that is in `$0`.
const JANITOR: &str = r#"read -r _; umount --lazy "$0"/*/; rm -rf --one-file-system "$0""#;

pub struct Disks {
    folder: PathBuf,
    pub nodes: Vec<String>,
    janitor: Child,
}

impl Drop for Disks {
    fn drop(&mut self) {
        _ = self.janitor.wait();
    }
}

impl Disks {
    pub fn new() -> Result<Self> {
        let folder = TempDir::with_prefix("sk-bench-disks-")?.keep();
        let mut janitor = Command::new("sh");
        janitor.args(["-c", JANITOR]).arg(&folder).process_group(0);
        let janitor = janitor.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        Ok(Self { folder, nodes: Vec::new(), janitor })
    }

    /// Restarts a new rack on these disks.
    pub fn put_under(&mut self, rack: &Rack) -> Result<()> {
        let nodes =
            rack.config().nodes.into_keys().filter(|name| matches!(name.role, Role::Storage | Role::Manager));
        self.nodes = nodes.map(|name| name.to_string()).collect();
        for node in &self.nodes {
            File::create(self.image(node))?.set_len(IMAGE_BYTES)?;
            output_of(
                Command::new("mkfs.ext4").args(["-q", "-E", "lazy_journal_init=1"]).arg(self.image(node)),
            )?;
            self.mount(node)?;
        }
        rack.reconfigure(|config| {
            for (name, node) in
                config.nodes.iter_mut().filter(|(name, _)| self.nodes.contains(&name.to_string()))
            {
                node.data_dir = self.data(&name.to_string());
            }
        });
        Ok(())
    }

    /// Call it while the node is frozen, and kill the node before [`Disks::power_on`].
    pub fn cut_power(&self, node: &str) -> Result<()> {
        Ok(sk_sys::power_cut::drop_unsynced_writes(&File::open(self.folder.join(node))?)?)
    }

    pub fn power_on(&self, node: &str) -> Result<()> {
        let mount_point = self.folder.join(node);
        output_of(Command::new("umount").arg("--lazy").arg(&mount_point))?;
        // This also takes it out of the jobs' mount namespaces.
        fs::remove_dir(mount_point)?;
        wait_until("the kernel has let go of the disk", || {
            output_of(Command::new("losetup").arg("-j").arg(self.image(node)))
                .is_ok_and(|users| users.is_empty())
        });
        self.mount(node)
    }

    pub fn wipe(&self, node: &str) -> Result<()> {
        Ok(fs::remove_dir_all(self.data(node))?)
    }

    pub fn back_up(&self, rack: &Rack) -> Result<()> {
        for node in &self.nodes {
            _ = fs::remove_dir_all(self.backup(node));
            rack.freeze(node);
            // A thread may still be finishing a deletion, so a file can vanish under the copy.
            let copied = copy(&self.data(node), &self.backup(node))
                .or_else(|_| copy(&self.data(node), &self.backup(node)));
            rack.resume(node);
            copied?;
        }
        Ok(())
    }

    pub fn restore(&self, node: &str) -> Result<()> {
        self.wipe(node)?;
        copy(&self.backup(node), &self.data(node))?;
        // An old disk is old, but what is on it is really on it.
        Ok(rustix::fs::syncfs(File::open(self.data(node))?)?)
    }

    fn mount(&self, node: &str) -> Result<()> {
        let mount_point = self.folder.join(node);
        fs::create_dir(&mount_point)?;
        output_of(
            Command::new("mount")
                .args(["-o", "loop,discard,noinit_itable"])
                .arg(self.image(node))
                .arg(mount_point),
        )
        .map(drop)
    }

    fn image(&self, node: &str) -> PathBuf {
        self.folder.join(format!("{node}.image"))
    }

    fn backup(&self, node: &str) -> PathBuf {
        self.folder.join(format!("{node}.backup"))
    }

    fn data(&self, node: &str) -> PathBuf {
        self.folder.join(node).join("data")
    }
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    output_of(Command::new("cp").arg("-aT").args([from, to])).map(drop)
}
