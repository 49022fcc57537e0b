//! `splitkernel completions`

use anyhow::Result;
use clap::CommandFactory;

pub fn execute(shell: clap_complete::Shell) -> Result<()> {
    let mut script = Vec::new();
    clap_complete::generate(shell, &mut crate::Arguments::command(), "splitkernel", &mut script);
    crate::output::print(String::from_utf8(script)?)
}
