//! A wall clock for each node. Time namespaces leave that clock alone, so a library shifts it.
//!
//! On a compute node only the monitor gets it: shims and jobs keep the host's clock.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;

use crate::command::output_of;

const LIBRARY: &str = "clock.so";

pub struct Clocks {
    folder: PathBuf,
}

impl Clocks {
    pub fn new(folder: &Path, nodes: &[String]) -> Result<Self> {
        let source = folder.join("clock.c");
        fs::write(&source, include_str!("clock.c"))?;
        output_of(
            Command::new("cc").args(["-O2", "-shared", "-fPIC", "-o"]).args([folder.join(LIBRARY), source]),
        )?;
        let clocks = Self { folder: folder.into() };
        nodes.iter().try_for_each(|node| fs::write(clocks.offset_file(node), 0i64.to_ne_bytes()))?;
        Ok(clocks)
    }

    pub fn install(&self, node: &str, monitor: &mut Command) {
        monitor.env("LD_PRELOAD", self.folder.join(LIBRARY)).env("SK_AUDIT_CLOCK", self.offset_file(node));
    }

    pub fn set_offset(&self, node: &str, seconds: i64) -> Result<()> {
        Ok(File::options()
            .write(true)
            .open(self.offset_file(node))?
            .write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    fn offset_file(&self, node: &str) -> PathBuf {
        self.folder.join(format!("{node}.clock"))
    }
}
