//! `splitkernel doctor`

use anyhow::{Result, ensure};

use crate::host::{self, Finding, Machine};
use crate::output;
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct Arguments {
    /// What this machine is meant for: compute, memory, storage, manager, or login to mount the files
    #[arg(default_value = "compute")]
    role: Machine,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

pub fn execute(rack: &Rack, Arguments { role, json }: Arguments) -> Result<()> {
    let mut findings = host::examine(role);
    if rack.config_path().exists() {
        findings.push(Finding::required(
            "rack file",
            rack.config().map(drop).map_err(|error| format!("{error:#}")),
        ));
    }
    let is_fit = !findings.iter().any(|finding| finding.required && finding.problem.is_some());
    if json {
        output::print_json(&findings)?;
    } else {
        output::print_table(["CHECK", "RESULT", "WHAT TO CHANGE"], findings.into_iter().map(row))?;
    }
    ensure!(is_fit, "this machine cannot be a {role} until the failures above are put right");
    if json { Ok(()) } else { output::print(format_args!("\nThis machine can be a {role}.")) }
}

fn row(finding: Finding) -> [String; 3] {
    let result = match (&finding.problem, finding.required) {
        (None, _) => "ok",
        (Some(_), false) => "warning",
        (Some(_), true) => "FAILED",
    };
    [finding.check.into(), result.into(), finding.problem.unwrap_or_default()]
}
