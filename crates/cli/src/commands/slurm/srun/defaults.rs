//! The options that `srun` takes from its environment.

use std::ffi::OsString;

use anyhow::{Context, Result};

use super::Arguments;
use crate::job::option_variables::{self, SRUN, SRUN_FOR_A_NEW_JOB};

/// Adds to `given` the options that variables set and the command line does not.
pub fn from_environment(given: Arguments, is_in_job: bool) -> Result<Arguments> {
    let mut words = if is_in_job { for_step(&given) } else { SRUN_FOR_A_NEW_JOB.words() };
    words.extend(SRUN.words());
    if words.is_empty() {
        return Ok(given);
    }
    option_variables::parse_command_line_after(&[], words).context("with the SLURM_ and SRUN_ variables")
}

/// A step is like its job unless the script has changed Slurm's variables, which then differ from our copies.
fn for_step(given: &Arguments) -> Vec<OsString> {
    let variable = |name: &str| std::env::var(name).ok();
    let changed = |fact: &str| {
        variable(&format!("SLURM_{fact}"))
            .filter(|it| Some(it) != variable(&format!("SPLITKERNEL_{fact}")).as_ref())
    };
    let count_is_open = given.tasks.ntasks.or(given.tasks.ntasks_per_node).is_none();
    let names_nodes = given.tasks.nodes.is_some() || given.options.nodelist.is_some();
    // On some of the job's nodes, a step has as many tasks for each as the job asked for.
    let per_node = variable("SLURM_NTASKS_PER_NODE").filter(|_| count_is_open && names_nodes);
    let options = [
        ("cpus-per-task", changed("CPUS_PER_TASK")),
        ("ntasks", changed("NTASKS").filter(|_| count_is_open && per_node.is_none())),
        ("ntasks-per-node", per_node),
    ];
    options.into_iter().filter_map(|(option, value)| Some(format!("--{option}={}", value?).into())).collect()
}
