//! Values on the command line, written as `sbatch` takes them.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result, bail, ensure};
use nix::sys::signal::Signal;
use sk_protocol::ids::{JobId, NodeName};
use sk_protocol::job::{Array, JobInfo, Recipients, Warning};
use sk_protocol::size::{ByteSize, MIB};

/// Only so that a slip of the finger fills no memory. The manager has its own, lower bound.
const ARRAY_TASKS_MAX: usize = 1_000_000;

/// A size for our own commands. A bare number counts megabytes, unless it is so large that it must mean bytes.
pub fn size(text: &str) -> Result<ByteSize> {
    match text.trim().parse::<u64>() {
        Ok(bytes) if bytes >= MIB => Ok(ByteSize(bytes)),
        _ => slurms_size(text),
    }
}

/// A size for Slurm's commands and `#SBATCH` lines, where a bare number always counts megabytes.
pub fn slurms_size(text: &str) -> Result<ByteSize> {
    let text = text.trim();
    let is_bare = text.ends_with(|letter: char| letter.is_ascii_digit());
    Ok(format!("{text}{}", if is_bare { "M" } else { "" }).parse()?)
}

/// Makes `option` read sizes as Slurm does, if it is one of Slurm's that take a size.
pub fn with_slurms_sizes(option: clap::Arg) -> clap::Arg {
    match option.get_id().as_str() {
        "mem" | "mem_per_cpu" | "mem_max" => option.value_parser(slurms_size),
        _ => option,
    }
}

/// A time limit. Zero means none.
pub fn seconds(text: &str) -> Result<u64> {
    Ok(text.parse::<sk_protocol::config::TimeLimit>().map_err(anyhow::Error::msg)?.seconds().unwrap_or(0))
}

/// Such as `0-15`, `1,3,8-20:4` or `0-99%5`, where 5 may run at once.
pub fn array(text: &str) -> Result<Array> {
    let number =
        |text: &str| text.parse::<u32>().ok().context("write indexes such as 0-15, 1,3,5 or 0-99:2%4");
    let (ranges, running_max) =
        text.split_once('%').map_or((text, None), |(ranges, most)| (ranges, Some(most)));
    let mut indexes = Vec::new();
    for range in ranges.split(',') {
        let (range, step) = range.split_once(':').unwrap_or((range, "1"));
        let (first, last) = range.split_once('-').unwrap_or((range, range));
        let (first, last, step) = (number(first)?, number(last)?, number(step)?);
        ensure!(first <= last && step > 0, "a range must count upwards");
        indexes.extend((first..=last).step_by(step as usize).take(ARRAY_TASKS_MAX));
        ensure!(indexes.len() < ARRAY_TASKS_MAX, "that is too many tasks; split the array");
    }
    indexes.sort_unstable();
    indexes.dedup();
    let running_max = running_max.map(number).transpose()?;
    ensure!(running_max != Some(0), "at least one task must be allowed to run");
    Ok(Array { indexes, running_max })
}

/// A name with or without `SIG`, or a number.
pub fn signal(text: &str) -> Result<i32> {
    let name = format!("SIG{}", text.to_uppercase().trim_start_matches("SIG"));
    let number = name.parse::<Signal>().map(|signal| signal as i32).ok().or(text.parse().ok());
    number
        .filter(|number| (1..=libc::SIGRTMAX()).contains(number))
        .context("write a signal such as USR1 or 10")
}

/// Such as `B:USR1@120`.
pub fn warning(text: &str) -> Result<Warning> {
    let (flags, text) = text.split_once(':').unwrap_or(("", text));
    ensure!(flags.chars().all(|flag| "BR".contains(flag)), "only B: may come before the signal");
    let (name, seconds) = text.split_once('@').unwrap_or((text, "60"));
    Ok(Warning {
        signal: signal(name)?,
        recipients: if flags.contains('B') { Recipients::FirstProcess } else { Recipients::Steps },
        seconds_before: seconds.parse().ok().context("write the seconds after the @ as a number")?,
    })
}

/// A number, or a range such as `2-4`.
pub fn node_counts(text: &str) -> Result<NodeCounts> {
    let counts = array(text).ok().filter(|counts| counts.running_max.is_none() && counts.indexes[0] > 0);
    counts.map(|it| NodeCounts(it.indexes)).context("write a number of nodes, or a range")
}

/// The numbers of nodes that a job would accept, from the least. There is at least one.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeCounts(pub Vec<u32>);

impl NodeCounts {
    /// The least that is no less than `needed`, or else the largest.
    pub fn nearest_to(&self, needed: u32) -> u32 {
        self.0.iter().copied().find(|&count| count >= needed).unwrap_or(self.0[self.0.len() - 1])
    }
}

/// Such as `compute-1,compute-[4-7,9]`. A node that is named twice counts once.
#[derive(Clone, Debug, PartialEq)]
pub struct NodeList(pub Vec<NodeName>);

impl FromStr for NodeList {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (mut nodes, mut rest) = (Vec::new(), text);
        while !rest.is_empty() {
            let (name, after) = rest.split_at(rest.find([',', '[']).unwrap_or(rest.len()));
            rest = match after.strip_prefix('[') {
                Some(after) => {
                    let (ranges, after) = after.split_once(']').context("a ] is missing")?;
                    for index in array(ranges)?.indexes {
                        nodes.push(format!("{name}{index}").parse()?);
                    }
                    after
                }
                None => {
                    nodes.push(name.parse()?);
                    after
                }
            }
            .trim_start_matches(',');
        }
        let mut seen = BTreeSet::new();
        nodes.retain(|&node: &NodeName| seen.insert(node));
        Ok(Self(nodes))
    }
}

/// For compute nodes, in their order.
impl fmt::Display for NodeList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0[..] {
            [] => Ok(()),
            [only] => write!(f, "{only}"),
            all => write!(f, "{}-[{}]", all[0].role, ranges(all.iter().map(|node| node.index.into()))),
        }
    }
}

/// Such as `0-3,7`.
pub fn ranges(numbers: impl IntoIterator<Item = u32>) -> String {
    let numbers: Vec<_> = numbers.into_iter().collect();
    let runs = numbers.chunk_by(|a, b| a.checked_add(1) == Some(*b)).map(|run| match run {
        [first, .., last] => format!("{first}-{last}"),
        _ => run[0].to_string(),
    });
    runs.collect::<Vec<_>>().join(",")
}

/// A job's id, or as in `40_3` an array's id and the index of one of its tasks.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct JobName {
    pub id: JobId,
    pub array_index: Option<u32>,
}

impl JobName {
    pub fn of(job: &JobInfo) -> Self {
        let id = job.array_task.map_or(job.attempt.job, |task| task.array);
        Self { id, array_index: job.array_task.map(|task| task.index) }
    }
}

impl FromStr for JobName {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let (id, index) = text.split_once('_').map_or((text, None), |(id, index)| (id, Some(index)));
        match (id.parse(), index.map(str::parse).transpose()) {
            (Ok(id), Ok(array_index)) => Ok(Self { id: JobId(id), array_index }),
            _ => bail!("write a job's id, such as 40, or for one task of an array 40_3"),
        }
    }
}

impl fmt::Display for JobName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.id)?;
        self.array_index.map_or(Ok(()), |index| write!(f, "_{index}"))
    }
}

/// A bound, or `none`.
pub fn limit<T>(text: &str, parse: fn(&str) -> Result<T>) -> Result<Option<T>> {
    let is_none = ["none", "unlimited"].contains(&&*text.trim().to_lowercase());
    (!is_none).then(|| parse(text.trim())).transpose()
}

pub fn count(text: &str) -> Result<u64> {
    text.parse().ok().context("write a whole number, or none")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn time_limits_read_as_under_slurm() {
        let limits = [("5", 300), ("0:30", 30), ("2:00:01", 7201), ("1-2", 93_600), ("1-0:1:2", 86_462)];
        for (text, expected) in limits {
            assert_eq!(seconds(text).unwrap(), expected, "{text}");
        }
        assert!(["", "soon", "1:2:3:4", "-5", "1-"].iter().all(|text| seconds(text).is_err()));
    }

    #[test]
    fn arrays_read_as_under_slurm() {
        assert_eq!(array("7,0-8:4,4%2").unwrap(), Array { indexes: vec![0, 4, 7, 8], running_max: Some(2) });
        assert!(["", "3-1", "1-5:0", "1%0", "0-4000000000"].iter().all(|text| array(text).is_err()));
    }

    #[test]
    fn a_bare_size_is_megabytes_unless_that_would_be_a_terabyte() {
        assert_eq!(size("512").unwrap(), size("536870912").unwrap());
        assert_eq!(size("1.5").unwrap(), size("1536K").unwrap());
        assert_eq!(slurms_size("2097152").unwrap(), size("2T").unwrap());
    }

    #[test]
    fn lists_of_nodes_read_and_print_as_under_slurm() {
        let list: NodeList = "compute-1,compute-[2-4,9],compute-0,compute-3".parse().unwrap();
        assert_eq!(list.to_string(), "compute-[1-4,9,0]");
        assert!(["node7", "compute-[1", "compute-[x]"].iter().all(|text| text.parse::<NodeList>().is_err()));
    }

    #[test]
    fn a_warning_goes_to_the_steps_a_minute_early_unless_it_says_otherwise() {
        let read = |text| warning(text).map(|it| (it.signal, it.recipients, it.seconds_before)).ok();
        assert_eq!(read("usr1"), Some((libc::SIGUSR1, Recipients::Steps, 60)));
        assert_eq!(read("B:SIGTERM@5"), Some((libc::SIGTERM, Recipients::FirstProcess, 5)));
        assert!(["0", "LOUD", "X:10", "10@soon"].iter().all(|text| read(text).is_none()));
    }
}
