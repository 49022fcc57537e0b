//! `splitkernel manual`

use std::path::Path;

use anyhow::{Context, Result};
use clap::CommandFactory;

pub fn execute(folder: &Path) -> Result<()> {
    // Slurm's commands call themselves `slurm` for `--version`, and would all be given one page of that name.
    let commands = crate::Arguments::command().mut_subcommands(|command| {
        let name = format!("splitkernel-{}", command.get_name());
        command.display_name(name)
    });
    std::fs::create_dir_all(folder)
        .and_then(|()| clap_mangen::generate_to(commands, folder))
        .with_context(|| format!("cannot write manual pages in {}", folder.display()))
}
