//! The operator's defaults and limits for jobs, from `[jobs]` and `[partitions]` in `rack.toml`.
//!
//! A *partition* is a named set of those. Unlike Slurm's, every one has all the nodes, and all share one queue.

use std::collections::BTreeMap;
use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use super::RackConfig;
use crate::job::DEFAULT_PARTITION;
use crate::size::{ByteSize, MIB};

const NAME_BYTES_MAX: usize = 64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct JobSettings {
    /// This and the next two are for every partition that does not set its own.
    pub memory_per_cpu: Option<ByteSize>,
    pub default_time: Option<TimeLimit>,
    pub max_time: Option<TimeLimit>,
    pub default_partition: Option<String>,
    /// A program that the leading manager runs for each job that has ended.
    pub on_end: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PartitionSettings {
    /// For a job that asks for no memory, as Slurm's `DefMemPerCPU`.
    pub memory_per_cpu: Option<ByteSize>,
    pub default_time: Option<TimeLimit>,
    pub max_time: Option<TimeLimit>,
}

pub type Partitions = BTreeMap<String, PartitionSettings>;

/// A partition, with what it inherits filled in.
#[derive(Clone, Debug, PartialEq)]
pub struct Partition {
    pub name: String,
    pub is_default: bool,
    pub memory_per_cpu: Option<ByteSize>,
    pub default_time: Option<TimeLimit>,
    pub max_time: TimeLimit,
}

impl Partition {
    /// For a job that has `asked` for this, if for anything. As under Slurm, the longest time is the default's default.
    pub fn time_for(&self, asked: Option<TimeLimit>) -> TimeLimit {
        asked.or(self.default_time).unwrap_or(self.max_time)
    }
}

impl RackConfig {
    /// There is at least one, and exactly one is the default.
    pub fn all_partitions(&self) -> Vec<Partition> {
        let default = self.jobs.default_partition.as_deref().unwrap_or(DEFAULT_PARTITION);
        let mut all = self.partitions.clone();
        all.entry(default.into()).or_default();
        let complete = |(name, own): (String, PartitionSettings)| {
            let max_time = own.max_time.or(self.jobs.max_time).unwrap_or(TimeLimit::Unlimited);
            Partition {
                is_default: name == default,
                name,
                memory_per_cpu: own.memory_per_cpu.or(self.jobs.memory_per_cpu),
                default_time: own.default_time.or(self.jobs.default_time).map(|time| time.min(max_time)),
                max_time,
            }
        };
        all.into_iter().map(complete).collect()
    }

    /// Those of a list such as `short,long`. On a rack that has no named partitions, every name stands for the whole rack.
    pub fn partitions_called(&self, names: Option<&str>) -> Result<Vec<Partition>, String> {
        let all = self.all_partitions();
        let names = names.filter(|names| !self.partitions.is_empty() && !names.trim().is_empty());
        let Some(names) = names else { return Ok(all.into_iter().filter(|it| it.is_default).collect()) };
        let find = |name: &str| {
            all.iter().find(|it| it.name == name.trim()).cloned().ok_or_else(|| {
                let known: Vec<_> = all.iter().map(|it| &*it.name).collect();
                format!("invalid partition specified: {name:?}; the rack has {}", known.join(", "))
            })
        };
        names.split(',').map(find).collect()
    }

    /// The first of a job's partitions that allows the time which it has `asked` for.
    pub fn choose_partition(
        &self,
        names: Option<&str>,
        asked: Option<TimeLimit>,
    ) -> Result<Partition, String> {
        let named = self.partitions_called(names)?;
        named.iter().find(|it| it.time_for(asked) <= it.max_time).cloned().ok_or_else(|| {
            let longest = named.iter().max_by_key(|it| it.max_time).expect("a list has a name");
            let (name, most, asked) = (&longest.name, longest.max_time, longest.time_for(asked));
            format!(
                "--time {asked} is over the limit of {most} in partition {name}; `sinfo` lists the limits"
            )
        })
    }

    /// Refuses settings that no job could work with.
    pub fn check_partitions(&self) -> Result<(), String> {
        let JobSettings { memory_per_cpu, default_time, max_time, ref default_partition, ref on_end } =
            self.jobs;
        let of_rack = ("[jobs]".to_owned(), PartitionSettings { memory_per_cpu, default_time, max_time });
        let named = self.partitions.iter().map(|(name, &own)| (format!("[partitions.{name}]"), own));
        for (table, own) in named.chain([of_rack]) {
            if own.memory_per_cpu.is_some_and(|size| size.0 < MIB) {
                return Err(format!(
                    "memory_per_cpu in {table} is under 1M; write a size with its unit, such as \"4G\""
                ));
            }
            if let Some((usual, most)) =
                own.default_time.zip(own.max_time.or(max_time)).filter(|(usual, most)| usual > most)
            {
                return Err(format!(
                    "default_time in {table} is {usual}, which is over the max_time of {most}"
                ));
            }
        }
        let is_fit = |letter: char| letter.is_ascii_alphanumeric() || "-_.".contains(letter);
        let is_unfit =
            |name: &&String| !(1..=NAME_BYTES_MAX).contains(&name.len()) || !name.chars().all(is_fit);
        if let Some(name) = self.partitions.keys().find(is_unfit) {
            return Err(format!(
                "{name:?} cannot name a partition; use up to {NAME_BYTES_MAX} letters, digits, `-`, `_` and `.`"
            ));
        }
        if let Some(name) = default_partition.as_ref().filter(|name| !self.partitions.contains_key(*name)) {
            return Err(format!("default_partition is {name:?}, and there is no [partitions.{name}]"));
        }
        match on_end.as_ref().filter(|path| !path.is_absolute()) {
            Some(path) => {
                Err(format!("on_end is {path:?}; write the absolute path of a program, with no arguments"))
            }
            None => Ok(()),
        }
    }
}

/// A length of time in one of Slurm's forms, in which zero means no limit.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TimeLimit {
    Seconds(u64),
    Unlimited,
}

impl TimeLimit {
    pub fn of(seconds: u64) -> Self {
        if seconds == 0 { Self::Unlimited } else { Self::Seconds(seconds) }
    }

    pub fn seconds(self) -> Option<u64> {
        if let Self::Seconds(seconds) = self { Some(seconds) } else { None }
    }
}

impl FromStr for TimeLimit {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let text = text.trim();
        if ["unlimited", "infinite"].contains(&&*text.to_lowercase()) {
            return Ok(Self::Unlimited);
        }
        let (days, clock) = text.split_once('-').map_or((None, text), |(days, clock)| (Some(days), clock));
        let parts: Vec<_> = days.into_iter().chain(clock.split(':')).collect();
        let units: &[u64] = match (days, parts.len()) {
            (Some(_), 2..=4) => &[86_400, 3600, 60, 1],
            (None, 1 | 2) => &[60, 1],
            (None, 3) => &[3600, 60, 1],
            _ => &[],
        };
        let total = parts
            .iter()
            .zip(units)
            .map(|(part, unit)| Some(u64::from(part.parse::<u32>().ok()?) * unit))
            .sum();
        Option::filter(total, |_| !units.is_empty())
            .map(Self::of)
            .ok_or("write minutes, or a time such as 0:30, 2:00:00 or 1-12")
    }
}

/// As `scontrol` shows it.
impl fmt::Display for TimeLimit {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self::Seconds(all) = *self else { return f.pad("UNLIMITED") };
        let days = if all < 86_400 { String::new() } else { format!("{}-", all / 86_400) };
        f.pad(&format!("{days}{:02}:{:02}:{:02}", all / 3600 % 24, all / 60 % 60, all % 60))
    }
}

impl Serialize for TimeLimit {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

impl<'de> Deserialize<'de> for TimeLimit {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "write minutes, or a time in quotes such as \"2:00:00\" or \"1-12\"")]
        enum Written {
            Minutes(u32),
            Text(String),
        }
        match Written::deserialize(deserializer)? {
            Written::Minutes(minutes) => Ok(Self::of(u64::from(minutes) * 60)),
            Written::Text(text) => text.parse().map_err(de::Error::custom),
        }
    }
}
