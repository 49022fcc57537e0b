//! What the files that describe a machine say of a virtual node. Formats are from proc(5) and cgroups(7).
//!
//! Texts keep their length where the format allows. The kernel learns a file's size and its bytes separately, so
//! while several threads read, one may get a new text at the old size.

use std::fmt::Write;

use crate::cpus::cpu_line;

/// The last line of `stat` is padded to a multiple of this.
const STAT_BYTES_STEP: usize = 4096;

pub struct Machine<'a> {
    pub memory_bytes: u64,
    pub used_bytes: u64,
    /// Under their real numbers, which `sched_getcpu` and `rseq` would give away in any case.
    pub cpus: &'a [usize],
}

impl Machine<'_> {
    pub fn meminfo(&self) -> String {
        let (total, used) = (self.memory_bytes >> 10, self.used_bytes.min(self.memory_bytes) >> 10);
        let mut rows = vec![("MemTotal", total), ("MemFree", total - used), ("MemAvailable", total - used)];
        rows.extend(["Buffers", "Cached", "SwapCached"].map(|name| (name, 0)));
        rows.extend([("Active", used), ("Inactive", 0), ("Active(anon)", used)]);
        let none = [
            "Inactive(anon)",
            "Active(file)",
            "Inactive(file)",
            "SwapTotal",
            "SwapFree",
            "Dirty",
            "Writeback",
        ];
        rows.extend(none.map(|name| (name, 0)));
        rows.push(("AnonPages", used));
        rows.extend(["Mapped", "Shmem", "Slab", "SReclaimable", "SUnreclaim"].map(|name| (name, 0)));
        rows.extend([("CommitLimit", total), ("Committed_AS", used), ("Hugepagesize", 2048)]);
        let width = total.to_string().len().max(8);
        rows.iter().map(|(name, kib)| format!("{:<16}{kib:>width$} kB\n", format!("{name}:"))).collect()
    }

    pub fn cpuinfo(&self, host: &str) -> String {
        let mut text = String::new();
        let ours = host.split_terminator("\n\n").filter(|entry| self.has_processor(entry));
        // Each CPU is a core of its own in one package, so that counting cores also gives `-c`.
        for (core, entry) in ours.enumerate() {
            for line in entry.lines() {
                let label = line.split(':').next().unwrap_or_default();
                _ = match label.trim() {
                    "physical id" => writeln!(text, "{label}: 0"),
                    "core id" => writeln!(text, "{label}: {core}"),
                    "siblings" | "cpu cores" => writeln!(text, "{label}: {}", self.cpus.len()),
                    _ => writeln!(text, "{line}"),
                };
            }
            text.push('\n');
        }
        text
    }

    fn has_processor(&self, entry: &str) -> bool {
        let number = entry.lines().next().and_then(|line| line.split_once(':')?.1.trim().parse().ok());
        number.is_some_and(|number| self.cpus.contains(&number))
    }

    pub fn stat(&self, host: &str) -> String {
        let ours: Vec<_> =
            host.lines().filter_map(cpu_line).filter(|(cpu, _)| self.cpus.contains(cpu)).collect();
        let columns = ours.first().map_or(0, |(_, ticks)| ticks.len());
        let total: Vec<u64> =
            (0..columns).map(|at| ours.iter().filter_map(|(_, ticks)| ticks.get(at)).sum()).collect();
        let row = |ticks: &[u64]| ticks.iter().map(|ticks| format!(" {ticks}")).collect::<String>();
        let mut text = format!("cpu {}\n", row(&total));
        text.extend(ours.iter().map(|(cpu, ticks)| format!("cpu{cpu}{}\n", row(ticks))));
        text.extend(host.lines().filter(|line| !line.starts_with("cpu")).map(|line| format!("{line}\n")));
        let text = text.trim_end();
        format!("{text}{}\n", " ".repeat((text.len() + 1).next_multiple_of(STAT_BYTES_STEP) - text.len() - 1))
    }

    /// Such as `0-3,8`.
    pub fn cpu_list(&self) -> String {
        let runs = self.cpus.chunk_by(|left, right| left + 1 == *right).map(|run| match run {
            [first, .., last] => format!("{first}-{last}"),
            _ => run[0].to_string(),
        });
        runs.collect::<Vec<_>>().join(",") + "\n"
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINE: Machine = Machine { memory_bytes: 1 << 30, used_bytes: 1 << 20, cpus: &[1, 2, 5] };

    #[test]
    fn a_job_sees_its_reservation_as_all_of_memory() {
        assert!(MACHINE.meminfo().starts_with("MemTotal:        1048576 kB\nMemFree:         1047552 kB\n"));
    }

    #[test]
    fn growing_numbers_leave_a_texts_length_alone() {
        let large = |used_bytes| Machine { memory_bytes: 200 << 30, used_bytes, ..MACHINE }.meminfo().len();
        assert_eq!(large(0), large(150 << 30));
        assert_eq!(MACHINE.stat("cpu1 9\nctxt 9\n").len(), MACHINE.stat("cpu1 10\nctxt 10\n").len());
    }

    #[test]
    fn a_job_sees_only_its_own_cpus() {
        assert_eq!(MACHINE.cpu_list(), "1-2,5\n");
        let stat = MACHINE.stat("cpu  7 70\ncpu0 1 10\ncpu1 2 20\ncpu2 4 40\nbtime 9\n");
        assert_eq!(stat.trim_end(), "cpu  6 60\ncpu1 2 20\ncpu2 4 40\nbtime 9");
        let cpuinfo =
            MACHINE.cpuinfo("processor\t: 0\ncpu cores\t: 16\n\nprocessor\t: 1\ncpu cores\t: 16\n\n");
        assert_eq!(cpuinfo, "processor\t: 1\ncpu cores\t: 3\n\n");
    }
}
