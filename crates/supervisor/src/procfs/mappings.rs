//! A task's mappings.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use super::{malformed, read};

/// One line of `/proc/PID/maps`.
#[derive(Debug, PartialEq, Eq)]
pub struct Mapping {
    pub range: Range<u64>,
    pub protection: i32,
    pub shared: bool,
    pub offset: u64,
    pub device: u64,
    pub inode: u64,
    pub name: String,
}

impl Mapping {
    /// Whether it is private memory with no file behind it, other than the kernel's own pages.
    pub fn is_anonymous(&self) -> bool {
        let name = self.name.as_str();
        !self.shared && (matches!(name, "" | "[heap]" | "[stack]") || name.starts_with("[anon:"))
    }

    pub fn is_private_file(&self) -> bool {
        !self.shared && self.inode != 0
    }

    pub fn is_writable(&self) -> bool {
        self.protection & libc::PROT_WRITE != 0
    }

    pub fn bytes(&self) -> u64 {
        self.range.end - self.range.start
    }

    fn parse(line: &str) -> Option<Self> {
        let hex = |text| u64::from_str_radix(text, 16).ok();
        let mut fields = line.splitn(6, ' ');
        let (start, end) = fields.next()?.split_once('-')?;
        let permissions = fields.next()?;
        let protection = [('r', libc::PROT_READ), ('w', libc::PROT_WRITE), ('x', libc::PROT_EXEC)]
            .into_iter()
            .filter_map(|(letter, bit)| permissions.contains(letter).then_some(bit));
        Some(Self {
            range: hex(start)?..hex(end)?,
            protection: protection.sum(),
            shared: permissions.ends_with('s'),
            offset: hex(fields.next()?)?,
            device: fields.next()?.split_once(':').and_then(|(major, minor)| {
                Some(rustix::fs::makedev(hex(major)? as u32, hex(minor)? as u32))
            })?,
            inode: fields.next()?.parse().ok()?,
            name: fields.next().unwrap_or_default().trim_start().to_owned(),
        })
    }
}

pub fn mappings(pid: i32) -> io::Result<Vec<Mapping>> {
    read(pid, "maps")?.lines().map(|line| Mapping::parse(line).ok_or_else(malformed)).collect()
}

pub fn mapped_file_path(pid: i32, mapping: &Mapping) -> PathBuf {
    format!("/proc/{pid}/map_files/{:x}-{:x}", mapping.range.start, mapping.range.end).into()
}

/// How many more mappings the task may have; see `max_map_count` in proc_sys_vm(5).
pub fn spare_mappings(pid: i32) -> io::Result<usize> {
    let limit: usize =
        std::fs::read_to_string("/proc/sys/vm/max_map_count")?.trim().parse().map_err(|_| malformed())?;
    Ok(limit.saturating_sub(read(pid, "maps")?.lines().count()))
}

/// What a program has asked for in a mapping, besides its protection.
#[derive(Default)]
pub struct Settings {
    /// Whether `mprotect` could make it writable. The modes in `map_files` can be those of an earlier mapping.
    pub may_write: bool,
    pub is_locked: bool,
    pub is_omitted_on_fork: bool,
    pub protection_key: u64,
}

/// Those of the mapping that holds `address`.
pub fn settings(pid: i32, address: u64) -> Option<Settings> {
    let smaps = read(pid, "smaps").unwrap_or_default();
    let is_heading = |line: &str| Mapping::parse(line).is_some_and(|it| it.range.contains(&address));
    let lines: Vec<_> = smaps.lines().skip_while(|line| !is_heading(line)).collect();
    let field = |label| lines.iter().find_map(|line| line.strip_prefix(label));
    let flags = field("VmFlags:")?;
    Some(Settings {
        may_write: flags.contains(" mw"),
        is_locked: flags.contains(" lo"),
        is_omitted_on_fork: flags.contains(" dc"),
        protection_key: field("ProtectionKey:").map_or(Ok(0), |key| key.trim().parse()).ok()?,
    })
}

pub fn locked_ranges(pid: i32) -> io::Result<Vec<Range<u64>>> {
    let (mut locked, mut last) = (Vec::new(), None);
    for line in read(pid, "smaps")?.lines() {
        match line.strip_prefix("VmFlags:") {
            Some(flags) => locked.extend(last.take().filter(|_| flags.contains(" lo"))),
            None => last = last.or_else(|| Some(Mapping::parse(line)?.range)),
        }
    }
    Ok(locked)
}

/// What decides whether a core file holds a mapping.
#[derive(Default)]
pub struct DumpTraits {
    /// By `MADV_DONTDUMP`, or as a device's memory.
    pub is_excluded: bool,
    pub has_private_pages: bool,
}

pub fn mappings_for_dump(pid: i32) -> io::Result<Vec<(Mapping, DumpTraits)>> {
    let mut all: Vec<(Mapping, DumpTraits)> = Vec::new();
    for line in read(pid, "smaps")?.lines() {
        match (line.split_once(':'), all.last_mut()) {
            (Some(("Anonymous", size)), Some((_, traits))) => {
                traits.has_private_pages = size.trim() != "0 kB"
            }
            (Some(("VmFlags", flags)), Some((_, traits))) => {
                traits.is_excluded = [" dd", " io", " pf"].iter().any(|flag| flags.contains(flag));
            }
            _ => all.extend(Mapping::parse(line).map(|mapping| (mapping, DumpTraits::default()))),
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_programs_own_fileless_memory_is_anonymous() {
        let is_anonymous = |line| Mapping::parse(line).unwrap().is_anonymous();
        assert!(is_anonymous("7f00-8f00 rw-p 00000000 00:00 0 "));
        assert!(is_anonymous("7f00-8f00 rw-p 00000000 00:00 0          [stack]"));
        assert!(!is_anonymous("7f00-8f00 r-xp 00000000 00:00 0          [vdso]"));
        assert!(!is_anonymous("7f00-8f00 rw-s 00000000 00:01 7          /dev/zero (deleted)"));
        assert!(!is_anonymous("7f00-8f00 rw-p 00001000 fe:00 12         /a file/[heap]"));
    }
}
