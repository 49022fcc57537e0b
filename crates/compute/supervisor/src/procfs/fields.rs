//! Files of `/proc` with a labelled value on each line, such as `status` and `fdinfo`.

use std::io;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use sk_manifest::{Clocks, Credentials};

use super::{malformed, read};

pub struct Fields(pub String);

impl Fields {
    pub fn of(pid: i32, file: &str) -> io::Result<Self> {
        read(pid, file).map(Self)
    }

    /// What follows `label` on each line that begins with it.
    pub fn all<'a>(&'a self, label: &'a str) -> impl Iterator<Item = &'a str> {
        self.0.lines().filter_map(move |line| Some(line.strip_prefix(label)?.trim()))
    }

    pub fn text<'a>(&'a self, label: &'a str) -> io::Result<&'a str> {
        self.all(label).next().ok_or_else(malformed)
    }

    pub fn numbers(&self, label: &str, radix: u32) -> io::Result<Vec<u64>> {
        self.text(label)?.split_ascii_whitespace().map(|digits| number(digits, radix)).collect()
    }

    /// From a `status`.
    pub fn credentials(&self) -> io::Result<Credentials> {
        let ids =
            |label| io::Result::Ok(Vec::from_iter(self.numbers(label, 10)?.into_iter().map(|id| id as u32)));
        let four = |label| ids(label)?.try_into().map_err(|_| io::Error::from(io::ErrorKind::InvalidData));
        let set = |label| self.number(label, 16);
        Ok(Credentials {
            users: four("Uid:")?,
            groups: four("Gid:")?,
            other_groups: ids("Groups:")?,
            capabilities: [set("CapEff:")?, set("CapPrm:")?, set("CapInh:")?],
        })
    }

    /// The last on its line, which for a pid is that of the innermost namespace.
    pub fn number(&self, label: &str, radix: u32) -> io::Result<u64> {
        self.numbers(label, radix)?.pop().ok_or_else(malformed)
    }
}

/// A negative number wraps round.
pub fn number(digits: &str, radix: u32) -> io::Result<u64> {
    i128::from_str_radix(digits, radix).map(|value| value as u64).map_err(|_| malformed())
}

/// The fields of a task's `stat`, under the numbers that proc_pid_stat(5) gives them. The first three are zero.
pub fn stat(pid: i32) -> io::Result<[u64; 53]> {
    parse_stat(&read(pid, "stat")?)
}

/// The same, with the faults and times of that thread alone.
pub fn stat_of_thread(thread: i32) -> io::Result<[u64; 53]> {
    parse_stat(&read(thread, &format!("task/{thread}/stat"))?)
}

fn parse_stat(text: &str) -> io::Result<[u64; 53]> {
    let mut fields = sk_sys::procfs::stat_fields(text).skip(1);
    let mut all = [0; 53];
    for value in &mut all[4..] {
        *value = number(fields.next().ok_or_else(malformed)?, 10)?;
    }
    Ok(all)
}

/// As the task sees them. A job that has been resumed before has a time namespace, and we do not.
pub fn clocks(pid: i32) -> io::Result<Clocks> {
    let offsets = Fields::of(pid, "timens_offsets")?;
    let read = |clock, label| {
        let (now, offset) = (clock_gettime(clock), offsets.numbers(label, 10)?);
        let [seconds, nanoseconds] = offset[..] else {
            return Err(io::Error::from(io::ErrorKind::InvalidData));
        };
        Ok(Duration::new((now.tv_sec as u64).wrapping_add(seconds), now.tv_nsec as u32 + nanoseconds as u32))
    };
    Ok(Clocks {
        monotonic: read(ClockId::Monotonic, "monotonic")?,
        boot: read(ClockId::Boottime, "boottime")?,
    })
}

pub fn oom_score_adjustment(pid: i32) -> Option<i32> {
    read(pid, "oom_score_adj").ok()?.trim().parse().ok()
}

/// Those of one thread, oldest first.
pub fn children(thread: i32) -> io::Result<Vec<i32>> {
    let text = read(thread, &format!("task/{thread}/children"))?;
    text.split_ascii_whitespace().map(|digits| digits.parse().map_err(|_| malformed())).collect()
}
