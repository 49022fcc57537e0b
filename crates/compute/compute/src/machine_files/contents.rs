//! What the files that describe a machine say of a virtual node. Formats are from proc(5) and cgroups(7).
//!
//! A text changes its length only when the job's reservation gains a digit. The kernel learns a file's size and its bytes separately, so while several
//! threads read, one could get a new text at the old size.

use std::fmt::Write;

use sk_protocol::job::Usage;

use crate::cpus::cpu_line;

/// The most that a counter and the space before it can take.
const WORD_BYTES: usize = 21;

pub struct Machine<'a> {
    pub memory_bytes: u64,
    pub used_bytes: u64,
    pub peak_bytes: u64,
    pub usage: Usage,
    pub oom_kills: u32,
    pub tasks: u64,
    /// Under their real numbers, which `sched_getcpu` and `rseq` would give away in any case.
    pub cpus: &'a [usize],
    /// That of the job's first machine, if it has been rebuilt. Its processes' start times count from then.
    pub boot_time: Option<u64>,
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
        for line in host.lines().filter(|line| !line.starts_with("cpu")) {
            if let Some(time) = self.boot_time.filter(|_| line.starts_with("btime ")) {
                _ = writeln!(text, "btime {time}");
                continue;
            }
            // Of the interrupts only the total is kept, because devices come and go.
            let words = if line.starts_with("intr ") { 2 } else { usize::MAX };
            _ = writeln!(text, "{}", line.split(' ').take(words).collect::<Vec<_>>().join(" "));
        }
        let width = text.split_whitespace().count() * WORD_BYTES;
        // A format's own width cannot pass 65,535, which 280 CPUs do.
        let text = text.trim_end();
        format!("{text}{}\n", " ".repeat(width.saturating_sub(text.len())))
    }

    pub fn memory_current(&self) -> String {
        self.lone_size(self.used_bytes)
    }

    pub fn memory_peak(&self) -> String {
        self.lone_size(self.peak_bytes.max(self.used_bytes))
    }

    /// Padded with empty lines, which parsers skip more readily than spaces. Shells would read leading zeros as octal.
    fn lone_size(&self, bytes: u64) -> String {
        let width = self.memory_bytes.to_string().len();
        format!("{:\n<width$}\n", bytes.min(self.memory_bytes))
    }

    /// As in `meminfo`, all memory counts as anonymous. It is padded with zeros before the last zero.
    pub fn memory_stat(&self) -> String {
        let used = self.used_bytes.min(self.memory_bytes).to_string();
        let none = [
            "inactive_anon",
            "file",
            "active_file",
            "inactive_file",
            "file_mapped",
            "shmem",
            "kernel",
            "slab",
        ];
        let none: String = none.iter().map(|name| format!("{name} 0\n")).collect();
        let padding = "00".repeat(self.memory_bytes.to_string().len() - used.len());
        format!("anon {used}\nactive_anon {used}\n{none}unevictable 0{padding}\n")
    }

    /// The job is never throttled, since its CPUs are its own.
    pub fn cpu_stat(&self) -> String {
        let [user, system] =
            [self.usage.user_cpu_seconds, self.usage.system_cpu_seconds].map(|it| (it * 1e6).round() as u64);
        let counts = format!("usage_usec {}\nuser_usec {user}\nsystem_usec {system}\n", user + system);
        padded(format!("{counts}nr_periods 0\nnr_throttled 0\nthrottled_usec 0"))
    }

    pub fn memory_events(&self) -> String {
        padded(format!("low 0\nhigh 0\nmax {0}\noom {0}\noom_kill {0}\noom_group_kill 0", self.oom_kills))
    }

    /// The rack's files have no device, and their requests are not counted.
    pub fn io_stat(&self) -> String {
        let Usage { file_read_bytes: read, file_written_bytes: written, .. } = self.usage;
        padded(format!("0:0 rbytes={read} wbytes={written} rios=0 wios=0 dbytes=0 dios=0"))
    }

    pub fn pids_current(&self) -> String {
        format!("{:\n<8}", self.tasks)
    }

    /// Such as `0-3,8`.
    pub fn cpu_list(&self) -> String {
        sk_sys::cpus::format_list(self.cpus.iter().copied()) + "\n"
    }
}

/// For a text that has up to three counters, and ends in a zero. More zeros keep its length the same.
fn padded(text: String) -> String {
    let letters = text.bytes().filter(|byte| !byte.is_ascii_digit()).count();
    format!("{text:0<width$}\n", width = letters + 3 * WORD_BYTES + 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    const MACHINE: Machine = Machine {
        memory_bytes: 1 << 30,
        used_bytes: 1 << 20,
        peak_bytes: 1 << 20,
        usage: Usage {
            user_cpu_seconds: 1.5,
            system_cpu_seconds: 0.25,
            file_read_bytes: 0,
            file_written_bytes: 0,
        },
        oom_kills: 0,
        tasks: 1,
        cpus: &[1, 2, 5],
        boot_time: None,
    };

    #[test]
    fn a_job_sees_its_reservation_as_all_of_memory() {
        assert!(MACHINE.meminfo().starts_with("MemTotal:        1048576 kB\nMemFree:         1047552 kB\n"));
    }

    #[test]
    fn growing_numbers_leave_a_texts_length_alone() {
        let large = |used_bytes| Machine { memory_bytes: 200 << 30, used_bytes, ..MACHINE }.meminfo().len();
        assert_eq!(large(0), large(150 << 30));
        let stat = |used_bytes| Machine { used_bytes, ..MACHINE }.memory_stat().len();
        assert_eq!(stat(0), stat(1 << 30));
        let usage = Usage { user_cpu_seconds: 1e12, file_read_bytes: u64::MAX, ..MACHINE.usage };
        let lengths = |it: Machine| {
            [it.cpu_stat(), it.io_stat(), it.memory_events(), it.pids_current()].map(|it| it.len())
        };
        assert_eq!(
            lengths(MACHINE),
            lengths(Machine { usage, oom_kills: u32::MAX, tasks: 4 << 20, ..MACHINE })
        );
        let current = |used_bytes| Machine { used_bytes, ..MACHINE }.memory_current();
        assert_eq!([current(9999999), current(2 << 30)], ["9999999\n\n\n\n", "1073741824\n"]);
        assert_eq!(MACHINE.stat("cpu1 9\nintr 9 9\n").len(), MACHINE.stat("cpu1 10\nintr 10 9 1\n").len());
    }

    #[test]
    fn a_job_may_have_a_thousand_cpus() {
        let cpus: Vec<_> = (0..1000).collect();
        let host: String = cpus.iter().map(|cpu| format!("cpu{cpu} 1 2 3 4 5 6 7 8 9 10\n")).collect();
        assert!(Machine { cpus: &cpus, ..MACHINE }.stat(&host).contains("\ncpu999 1 2"));
    }

    #[test]
    fn a_moved_job_sees_the_boot_time_of_its_first_machine() {
        let stat = Machine { boot_time: Some(5), ..MACHINE }.stat("ctxt 1\nbtime 9\nprocesses 2\n");
        assert!(stat.contains("\nctxt 1\nbtime 5\nprocesses 2"));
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
