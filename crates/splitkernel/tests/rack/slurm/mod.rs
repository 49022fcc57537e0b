//! Slurm's scripts and commands, used as an analyst uses them.

mod accounts;
mod allocations;
mod cancelling;
mod clients;
mod commands;
mod environment;
mod manuals;
mod memory;
mod month;
mod output_files;
mod partitions;
mod requeues;
mod sandboxes;
mod scripts;
mod several_nodes;
mod signals;
mod step_counts;
mod step_processes;
mod step_records;
mod step_roots;
mod step_streams;
mod steps;
mod values;

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;

use sk_protocol::compute::SLURM_COMMANDS;
use sk_testkit::{Finished, Rack, binary, finish, wait_until};

/// A shell on the rack's host, in a folder among the rack's files, with Slurm's names on its `PATH`.
pub struct Login {
    rack: Rack,
}

impl Login {
    fn up(options: &str) -> Self {
        Self::on(Rack::up(options))
    }

    fn on(rack: Rack) -> Self {
        fs::create_dir(rack.dir().join("bin")).unwrap();
        for name in SLURM_COMMANDS.iter().chain(&["splitkernel"]) {
            symlink(binary(), rack.dir().join("bin").join(name)).unwrap();
        }
        fs::create_dir(rack.files().join("work")).unwrap();
        Self { rack }
    }

    fn path(&self, name: &str) -> PathBuf {
        self.rack.files().join("work").join(name)
    }

    fn command(&self, line: &str) -> Command {
        let mut shell = Command::new("bash");
        shell.args(["-ec", line]).current_dir(self.path("")).env("SPLITKERNEL_RACK", self.rack.dir());
        shell.env("PATH", format!("{}/bin:/usr/bin:/bin", self.rack.dir().display()));
        shell
    }

    fn try_shell(&self, line: &str) -> Finished {
        finish(&mut self.command(line))
    }

    /// Must succeed. Gives the output, trimmed.
    #[track_caller]
    fn shell(&self, line: &str) -> String {
        self.try_shell(line).succeeded().trim().into()
    }

    /// Writes `job.sh`, for bash.
    fn script(&self, text: &str) {
        fs::write(self.path("job.sh"), format!("#!/bin/bash\n{text}\n")).unwrap();
    }

    #[track_caller]
    fn sbatch(&self, options: &str, text: &str) -> String {
        self.script(text);
        self.shell(&format!("sbatch --parsable {options} job.sh"))
    }

    /// Runs a script that must succeed, and gives its output.
    #[track_caller]
    fn output_of(&self, options: &str, text: &str) -> String {
        let id = self.sbatch(options, text);
        let (state, output) = (self.end_of(&id), self.read(&format!("slurm-{id}.out")));
        assert_eq!(state, "COMPLETED", "{output}");
        output
    }

    /// Waits for a job, and gives its state, without who cancelled it.
    fn end_of(&self, id: &str) -> String {
        self.rack.cli(&format!("wait {id}"));
        self.shell(&format!("sacct -nPX -j {id} -o State")).replace("CANCELLED by 0", "CANCELLED")
    }

    /// Empty if it is missing.
    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap_or_default()
    }

    #[track_caller]
    fn wait_for_file(&self, name: &str) {
        wait_until(&format!("{name} is there"), || self.path(name).exists());
    }
}

fn sorted(text: &str) -> Vec<&str> {
    let mut lines: Vec<_> = text.lines().collect();
    lines.sort_unstable();
    lines
}
