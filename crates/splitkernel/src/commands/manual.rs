//! `splitkernel manual`

use std::path::Path;

use anyhow::{Context, Result};
use clap::CommandFactory;

pub fn execute(folder: &Path) -> Result<()> {
    std::fs::create_dir_all(folder)
        .and_then(|()| clap_mangen::generate_to(crate::Arguments::command(), folder))
        .with_context(|| format!("cannot write manual pages in {}", folder.display()))
}
