//! The benchmark's jobs, in groups that are reported apart and never averaged together.

use std::fmt;

use clap::ValueEnum;
use clap::builder::PossibleValuesParser;

pub const MIX: [&str; 9] = ["sort", "polars", "matmul", "xz", "duckdb", "sqlite", "pagerank", "jvm", "pool"];
/// The first this many of the mix mostly stream through their memory.
pub const STREAMING: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Group {
    /// The nine jobs of the headline
    Mix,
    /// The six hard jobs that may be used for tuning
    Hard,
    /// The other three hard jobs, which are for final figures only
    SetAside,
    /// Common analytics stacks; needs `workloads/setup --all`
    Everyday,
    /// Jobs of 16 GB or more, on 16 CPUs; needs `workloads/setup --all`
    Large,
}

impl Group {
    pub fn all() -> impl Iterator<Item = Self> {
        Self::value_variants().iter().copied()
    }

    pub fn of(job: &str) -> Self {
        Self::all().find(|group| group.jobs().contains(&job)).expect("the command line takes only known jobs")
    }

    pub fn jobs(self) -> &'static [&'static str] {
        match self {
            Self::Mix => &MIX,
            Self::Hard => &["network", "phrases", "align", "join", "reports", "build"],
            Self::SetAside => &["search", "embeddings", "sessions"],
            Self::Everyday => &["pandas", "spark", "dask", "lightgbm", "postgres"],
            Self::Large => &["warehouse", "corpus", "training"],
        }
    }

    /// Under `workloads`.
    pub fn folder(self) -> &'static str {
        match self {
            Self::Mix => "mix",
            Self::Hard | Self::SetAside => "hard",
            Self::Everyday => "everyday",
            Self::Large => "large",
        }
    }

    /// Its programs are told to use this many threads.
    pub fn cpus(self) -> usize {
        if self == Self::Large { 16 } else { 4 }
    }

    pub fn time_limit_seconds(self) -> u64 {
        if self == Self::Large { 1800 } else { 300 }
    }
}

impl fmt::Display for Group {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// Which jobs the command line asks for.
#[derive(clap::Args)]
pub struct Selection {
    /// Whole groups to run [default: mix, unless --jobs is given]
    #[arg(long, value_delimiter = ',')]
    group: Vec<Group>,
    /// Single jobs to run, of any group
    #[arg(long, value_delimiter = ',', value_parser = PossibleValuesParser::new(Group::all().flat_map(Group::jobs)))]
    jobs: Vec<String>,
}

impl Selection {
    pub fn jobs(&self) -> Vec<&'static str> {
        let is_wanted =
            |job: &&str| self.group.contains(&Group::of(job)) || self.jobs.iter().any(|named| named == job);
        let jobs: Vec<_> = Group::all().flat_map(Group::jobs).copied().filter(is_wanted).collect();
        if jobs.is_empty() { MIX.into() } else { jobs }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::harness::workloads;

    #[test]
    fn jobs_that_are_set_aside_run_only_when_they_are_asked_for() {
        let others = Group::all().filter(|&group| group != Group::SetAside).collect();
        for group in [Vec::new(), others] {
            let selection = Selection { group, jobs: Vec::new() };
            assert!(selection.jobs().into_iter().all(|job| Group::of(job) != Group::SetAside));
        }
    }

    #[test]
    fn every_job_is_in_one_group_whose_folder_can_prepare_it() {
        for group in Group::all() {
            let script = std::fs::read_to_string(workloads::path(group.folder()).join("prepare")).unwrap();
            for job in group.jobs() {
                assert_eq!(Group::of(job), group);
                assert!(script.contains(&format!("\ndef {job}():")), "{job}");
            }
        }
    }
}
