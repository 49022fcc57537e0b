//! Lists of CPUs, written as Linux writes them: `0-3,8`.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cpus(BTreeSet<usize>);

impl Cpus {
    pub fn allowed() -> Result<Self> {
        let set = sched_getaffinity(None)?;
        Ok(Self((0..CpuSet::MAX_CPU).filter(|&cpu| set.is_set(cpu)).collect()))
    }

    pub fn online() -> Result<Self> {
        std::fs::read_to_string("/sys/devices/system/cpu/online")
            .map_or_else(|_| Self::allowed(), |text| text.parse())
    }

    pub fn without(&self, others: &Self) -> Option<Self> {
        Some(Self(&self.0 - &others.0)).filter(|rest| !rest.0.is_empty())
    }

    /// Binds only the calling thread and those that it starts later.
    pub fn confine_this_process(&self) -> Result<()> {
        let mut set = CpuSet::new();
        self.0.iter().for_each(|&cpu| set.set(cpu));
        sched_setaffinity(None, &set).with_context(|| format!("cannot use the CPUs {self}; choose others"))
    }
}

impl FromStr for Cpus {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let range = |part: &str| {
            let (first, last) = part.split_once('-').unwrap_or((part, part));
            let (first, last): (usize, usize) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last && last < CpuSet::MAX_CPU).then_some(first..=last)
        };
        let ranges: Option<Vec<_>> = text.trim().split(',').map(range).collect();
        let ranges = ranges.with_context(|| format!("`{text}` is not a list of CPUs such as 0-3,8"))?;
        Ok(Self(ranges.into_iter().flatten().collect()))
    }
}

impl fmt::Display for Cpus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let cpus: Vec<_> = self.0.iter().copied().collect();
        let runs = cpus.chunk_by(|before, after| before + 1 == *after).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        f.pad(&runs.collect::<Vec<_>>().join(","))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_read_and_print_as_in_linux() {
        assert_eq!("8,0-2,3".parse::<Cpus>().unwrap().to_string(), "0-3,8");
        for text in ["", "3-1", "a", "0-99999999"] {
            assert!(text.parse::<Cpus>().is_err(), "{text}");
        }
    }
}
