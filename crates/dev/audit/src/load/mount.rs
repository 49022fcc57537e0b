//! The rack's files as a login machine sees them.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result};

use super::poll;
use crate::command::Rack;

pub struct Mount {
    path: PathBuf,
    server: Child,
}

impl Mount {
    pub fn new(rack: &Rack) -> Result<Self> {
        let path = tempfile::TempDir::with_prefix("sk-audit-mount-")?.keep();
        let device = path.metadata()?.dev();
        let server = rack.command("mount").arg(&path).env("SPLITKERNEL_LOG", "error").spawn()?;
        let mount = Self { path, server };
        poll(|| mount.path.metadata().ok().filter(|root| root.dev() != device))
            .context("cannot mount the rack")?;
        Ok(mount)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        _ = self.server.kill();
        _ = self.server.wait();
        _ = Command::new("umount").arg("--lazy").arg(&self.path).output();
        _ = std::fs::remove_dir(&self.path);
    }
}
