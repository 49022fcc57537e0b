//! A task's mappings.

use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::ops::Range;
use std::path::PathBuf;

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
pub use sk_sys::maps::Mapping;
use sk_sys::maps::{LONG_PATH, Maps};

use super::malformed;

/// One line of `/proc/PID/maps`.
fn parse(line: &str) -> Option<Mapping> {
    let hex = |text| u64::from_str_radix(text, 16).ok();
    let mut fields = line.splitn(6, ' ');
    let (start, end) = fields.next()?.split_once('-')?;
    let permissions = fields.next()?;
    let protection = [('r', libc::PROT_READ), ('w', libc::PROT_WRITE), ('x', libc::PROT_EXEC)]
        .into_iter()
        .filter_map(|(letter, bit)| permissions.contains(letter).then_some(bit));
    Some(Mapping {
        range: hex(start)?..hex(end)?,
        protection: protection.sum(),
        shared: permissions.ends_with('s'),
        offset: hex(fields.next()?)?,
        device: fields
            .next()?
            .split_once(':')
            .and_then(|(major, minor)| Some(rustix::fs::makedev(hex(major)? as u32, hex(minor)? as u32)))?,
        inode: fields.next()?.parse().ok()?,
        name: Some(fields.next().unwrap_or_default().trim_start())
            .filter(|name| name.len() < libc::PATH_MAX as usize)
            .unwrap_or(LONG_PATH)
            .to_owned(),
    })
}

/// It may be too long to hold.
fn lines_of_smaps(pid: i32) -> io::Result<impl Iterator<Item = io::Result<String>>> {
    let smaps = BufReader::with_capacity(1 << 14, File::open(format!("/proc/{pid}/smaps"))?);
    Ok(smaps.split(b'\n').map(|line| Ok(String::from_utf8_lossy(&line?).into_owned())))
}

pub fn mappings(pid: i32) -> io::Result<Vec<Mapping>> {
    mappings_within(pid, &(0..u64::MAX))
}

/// Those that overlap `range`, whole. It takes no longer if the task has many others.
pub fn mappings_within(pid: i32, range: &Range<u64>) -> io::Result<Vec<Mapping>> {
    Maps::open(pid)?.within(range)
}

pub fn mapping_at(pid: i32, address: u64) -> io::Result<Option<Mapping>> {
    Ok(mappings_within(pid, &(address..address.saturating_add(1)))?.pop())
}

/// Finds a task's mappings of the files that the rack stores.
pub struct RackFiles {
    maps: Maps,
    devices: [u64; 2],
}

impl RackFiles {
    /// Gives nothing once the task has exited. The file systems are not asked.
    pub fn of(pid: i32) -> Option<Self> {
        let device = |folder| {
            let path = format!("/proc/{pid}/root/{folder}");
            let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
            Some(rustix::fs::makedev(status.stx_dev_major, status.stx_dev_minor))
        };
        Some(Self { maps: Maps::open(pid).ok()?, devices: [device("rack")?, device("tmp")?] })
    }

    /// Where the first shared one that overlaps `range` starts.
    pub fn first_shared_within(&self, range: &Range<u64>) -> Option<u64> {
        let shared = self.maps.shared_within(range).ok()?;
        shared.iter().find(|it| self.devices.contains(&it.device)).map(|it| it.range.start)
    }
}

pub fn mapped_file_path(pid: i32, mapping: &Mapping) -> PathBuf {
    format!("/proc/{pid}/map_files/{:x}-{:x}", mapping.range.start, mapping.range.end).into()
}

/// How many more mappings the task may have; see `max_map_count` in proc_sys_vm(5).
pub fn spare_mappings(pid: i32) -> io::Result<usize> {
    let limit: usize =
        std::fs::read_to_string("/proc/sys/vm/max_map_count")?.trim().parse().map_err(|_| malformed())?;
    Ok(limit.saturating_sub(Maps::open(pid)?.count()))
}

/// What a program has asked for in a mapping, besides its protection.
#[derive(Default)]
pub struct Settings {
    /// Whether `mprotect` could make it writable. The modes in `map_files` can be those of an earlier mapping.
    pub may_write: bool,
    pub is_locked: bool,
    pub is_omitted_on_fork: bool,
    /// With a userfaultfd, which only we can have asked for.
    pub is_registered: bool,
    pub protection_key: u64,
}

/// Those of the mapping that holds `address`. The kernel has to describe every mapping below it first.
pub fn settings(pid: i32, address: u64) -> Option<Settings> {
    let lines = lines_of_smaps(pid).ok()?.map_while(Result::ok);
    let mut lines = lines.skip_while(|line| parse(line).is_none_or(|it| it.range.end <= address));
    parse(&lines.next()?).filter(|it| it.range.contains(&address))?;
    let mut protection_key = 0;
    for line in lines {
        match line.split_once(':')? {
            ("ProtectionKey", key) => protection_key = key.trim().parse().ok()?,
            ("VmFlags", flags) => {
                let [may_write, is_locked, is_omitted_on_fork, is_registered] =
                    [" mw", " lo", " dc", " um"].map(|it| flags.contains(it));
                return Some(Settings {
                    may_write,
                    is_locked,
                    is_omitted_on_fork,
                    is_registered,
                    protection_key,
                });
            }
            _ => {}
        }
    }
    None
}

/// What only `smaps` says of a mapping.
#[derive(Default)]
pub struct Details {
    flags: String,
    /// In memory, or in swap.
    pub has_private_pages: bool,
}

impl Details {
    /// `flag` is one of the `VmFlags` of proc_pid_smaps(5).
    pub fn has(&self, flag: &str) -> bool {
        self.flags().any(|it| it == flag)
    }

    pub fn flags(&self) -> impl Iterator<Item = &str> {
        self.flags.split_ascii_whitespace()
    }

    /// By `MADV_DONTDUMP`, or as a device's memory.
    pub fn is_left_out_of_cores(&self) -> bool {
        ["dd", "io", "pf"].iter().any(|flag| self.has(flag))
    }
}

pub fn mappings_in_detail(pid: i32) -> io::Result<Vec<(Mapping, Details)>> {
    parse_smaps(lines_of_smaps(pid)?)
}

fn parse_smaps(lines: impl Iterator<Item = io::Result<String>>) -> io::Result<Vec<(Mapping, Details)>> {
    let mut all: Vec<(Mapping, Details)> = Vec::new();
    for line in lines {
        let line = line?;
        match (line.split_once(':'), all.last_mut()) {
            (Some(("Anonymous" | "Swap", size)), Some((_, traits))) => {
                traits.has_private_pages |= size.trim() != "0 kB"
            }
            (Some(("VmFlags", flags)), Some((_, traits))) => {
                traits.flags = flags.into();
            }
            _ => all.extend(parse(&line).map(|mapping| (mapping, Details::default()))),
        }
    }
    Ok(all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mapping_that_is_wholly_in_swap_has_private_pages() {
        for (resident, swapped, expected) in [(0, 8, true), (8, 0, true), (0, 0, false)] {
            let text = format!(
                "7f00-9f00 rw-p 00000000 00:00 0 \nAnonymous: {resident:>12} kB\nSwap: {swapped:>17} kB\n\
                 SwapPss: {swapped:>14} kB\nVmFlags: rd wr mr mw me ac"
            );
            let all = parse_smaps(text.lines().map(|line| Ok(line.into()))).unwrap();
            assert_eq!(Vec::from_iter(all.iter().map(|(_, it)| it.has_private_pages)), [expected], "{text}");
        }
    }

    #[test]
    fn only_the_programs_own_fileless_memory_is_anonymous() {
        let is_anonymous = |line| parse(line).unwrap().is_anonymous();
        assert!(is_anonymous("7f00-8f00 rw-p 00000000 00:00 0 "));
        assert!(is_anonymous("7f00-8f00 rw-p 00000000 00:00 0          [stack]"));
        assert!(!is_anonymous("7f00-8f00 r-xp 00000000 00:00 0          [vdso]"));
        assert!(!is_anonymous("7f00-8f00 rw-s 00000000 00:01 7          /dev/zero (deleted)"));
        assert!(!is_anonymous("7f00-8f00 rw-p 00001000 fe:00 12         /a file/[heap]"));
    }
}
