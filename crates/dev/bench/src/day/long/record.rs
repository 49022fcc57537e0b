//! A long day's jobs, and how each fared wherever it has been run.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use sk_protocol::job::JobReport;

use super::programs::Job;
use crate::day::Day;
use crate::day::catalogue::Kind;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, clap::ValueEnum)]
pub enum Place {
    /// Servers, packed by what jobs request
    Request,
    /// Servers, packed by jobs' true peaks
    Peak,
    Rack,
}

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub cpus: usize,
    pub dram_bytes: u64,
    pub cache_share: f64,
    pub jobs: Vec<Job>,
    /// The latest in each place.
    pub runs: BTreeMap<Place, Run>,
}

#[derive(Serialize, Deserialize)]
pub struct Run {
    pub seconds: f64,
    /// In the order of the record's.
    pub jobs: Vec<Ran>,
}

/// A job's last attempt.
#[derive(Serialize, Deserialize)]
pub struct Ran {
    pub waited: f64,
    pub seconds: f64,
    pub machine: usize,
    pub report: Option<JobReport>,
}

impl Record {
    pub fn load(path: &Path) -> Result<Self> {
        let json = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(serde_json::from_slice(&json)?)
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        Ok(fs::write(path, serde_json::to_vec(self)?)?)
    }
}

impl Run {
    pub fn of(day: &Day, kinds: &[Kind]) -> Self {
        let ran = |kind: &Kind| {
            let job = day.jobs.iter().find(|job| std::ptr::eq(job.kind, kind)).expect("every job has ended");
            Ran { waited: job.waited, seconds: job.ran, machine: job.machine, report: job.report.clone() }
        };
        Self { seconds: day.seconds, jobs: kinds.iter().map(ran).collect() }
    }

    pub fn job_seconds(&self) -> f64 {
        self.jobs.iter().map(|job| job.seconds).sum()
    }
}
