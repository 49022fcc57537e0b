//! What `/proc` says about a task. See proc(5).

use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};
use rustix::process::Rlimit;

use crate::call::PAGE;

/// One line of `/proc/PID/maps`.
#[derive(Debug, PartialEq, Eq)]
pub struct Mapping {
    pub range: Range<u64>,
    pub protection: i32,
    pub shared: bool,
    pub offset: u64,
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
            inode: fields.nth(1)?.parse().ok()?,
            name: fields.next().unwrap_or_default().trim_start().to_owned(),
        })
    }
}

pub fn mappings(pid: i32) -> io::Result<Vec<Mapping>> {
    read(pid, "maps")?.lines().map(|line| Mapping::parse(line).ok_or_else(malformed)).collect()
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Sizes {
    pub mapped_bytes: u64,
    /// Private writable mappings and the stack, touched or not.
    pub writable_bytes: u64,
    pub anonymous_resident_bytes: u64,
}

pub fn sizes(pid: i32) -> io::Result<Sizes> {
    let text = read(pid, "statm")?;
    let pages: Vec<u64> = text.split_ascii_whitespace().filter_map(|field| field.parse().ok()).collect();
    let [mapped, resident, file_backed, _, _, writable, ..] = pages[..] else { return Err(malformed()) };
    Ok(Sizes {
        mapped_bytes: mapped * PAGE,
        writable_bytes: writable * PAGE,
        anonymous_resident_bytes: resident.saturating_sub(file_backed) * PAGE,
    })
}

/// Reads even what the task may not, but fails at a page that is evicted.
pub fn peek(pid: i32, address: u64, into: &mut [u8]) -> io::Result<()> {
    File::open(format!("/proc/{pid}/mem"))?.read_exact_at(into, address)
}

pub fn descriptor_path(pid: i32, descriptor: i32) -> PathBuf {
    format!("/proc/{pid}/fd/{descriptor}").into()
}

pub fn own_path(file: &File) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_raw_fd()).into()
}

pub fn mapped_file_path(pid: i32, mapping: &Mapping) -> PathBuf {
    format!("/proc/{pid}/map_files/{:x}-{:x}", mapping.range.start, mapping.range.end).into()
}

/// Whether `mprotect` could make a shared mapping writable.
pub fn may_write(pid: i32, mapping: &Mapping) -> bool {
    std::fs::symlink_metadata(mapped_file_path(pid, mapping)).is_ok_and(|link| link.mode() & 0o200 != 0)
}

/// What a program has asked for in a mapping, besides its protection.
pub struct Settings {
    pub is_locked: bool,
    pub is_omitted_on_fork: bool,
    pub protection_key: u64,
}

pub fn settings(pid: i32, mapping: &Mapping) -> Option<Settings> {
    let smaps = read(pid, "smaps").unwrap_or_default();
    let start = format!("{:08x}-", mapping.range.start);
    let field = |label| {
        smaps.lines().skip_while(|line| !line.starts_with(&start)).find_map(|line| line.strip_prefix(label))
    };
    let flags = field("VmFlags:")?;
    Some(Settings {
        is_locked: flags.contains(" lo"),
        is_omitted_on_fork: flags.contains(" dc"),
        protection_key: field("ProtectionKey:").map_or(Ok(0), |key| key.trim().parse()).ok()?,
    })
}

/// The type and device number of one of the task's open files. Its file system is not asked.
pub fn open_file(pid: i32, descriptor: i32) -> Option<(FileType, (u32, u32))> {
    let status =
        statx(CWD, descriptor_path(pid, descriptor), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).ok()?;
    Some((FileType::from_raw_mode(status.stx_mode.into()), (status.stx_rdev_major, status.stx_rdev_minor)))
}

/// Whether the descriptor is some `/proc/PID/mem`, opened for writing.
pub fn writes_to_memory(pid: i32, descriptor: i32) -> bool {
    let path = descriptor_path(pid, descriptor);
    // Asking what kind of file system it is on could wait for storage nodes.
    let device = |path: &Path| {
        let status = statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()).ok()?;
        Some((status.stx_dev_major, status.stx_dev_minor))
    };
    std::fs::read_link(&path).is_ok_and(|name| name.ends_with("mem") || name.ends_with("mem (deleted)"))
        && device(&path) == device(format!("/proc/{pid}/root/proc").as_ref())
        && std::fs::symlink_metadata(&path).is_ok_and(|link| link.mode() & 0o200 != 0)
}

/// The number of the task's descriptor for a seccomp filter's listener.
pub fn seccomp_listener(pid: i32) -> io::Result<i32> {
    let is_listener =
        |path| std::fs::read_link(path).is_ok_and(|it| it.as_os_str() == "anon_inode:seccomp notify");
    let entry =
        std::fs::read_dir(format!("/proc/{pid}/fd"))?.flatten().find(|entry| is_listener(entry.path()));
    entry.and_then(|entry| entry.file_name().to_str()?.parse().ok()).ok_or_else(malformed)
}

/// The process that one of the task's descriptors names, if that is a pidfd.
pub fn pidfd_target(pid: i32, descriptor: i32) -> Option<i32> {
    let text = read(pid, &format!("fdinfo/{descriptor}")).ok()?;
    text.lines().find_map(|line| line.strip_prefix("Pid:")?.trim().parse().ok())
}

pub fn heap_start(pid: i32) -> io::Result<u64> {
    stat_field(pid, 47)?.parse().map_err(|_| malformed())
}

pub fn arguments_and_environment(pid: i32) -> io::Result<[Range<u64>; 2]> {
    let address = |field| stat_field(pid, field)?.parse::<u64>().map_err(|_| malformed());
    Ok([address(48)?..address(49)?, address(50)?..address(51)?])
}

pub fn has_exited(pid: i32) -> bool {
    stat_field(pid, 3).map_or(true, |state| state == "Z" || state == "X")
}

/// Whether it is stopped for its tracer, or dead.
pub fn is_still(pid: i32) -> bool {
    stat_field(pid, 3).map_or(true, |state| matches!(&*state, "t" | "Z" | "X"))
}

/// Whether delivering `signal` would do nothing at all.
pub fn ignores(pid: i32, signal: i32) -> io::Result<bool> {
    let ignored_by_default = matches!(signal, libc::SIGCHLD | libc::SIGCONT | libc::SIGURG | libc::SIGWINCH);
    Ok(is_in_set(pid, "SigIgn:", signal)? || ignored_by_default && !catches(pid, signal)?)
}

pub fn catches(pid: i32, signal: i32) -> io::Result<bool> {
    is_in_set(pid, "SigCgt:", signal)
}

fn is_in_set(pid: i32, set: &str, signal: i32) -> io::Result<bool> {
    let mask = u64::from_str_radix(&status_field(pid, set)?, 16).map_err(|_| malformed())?;
    Ok(mask >> (signal - 1) & 1 == 1)
}

/// The rule of kill(2), with root for `CAP_KILL`.
pub fn may_signal(sender: i32, target: i32) -> bool {
    let [sender, target] = [sender, target].map(|pid| status_field(pid, "Uid:").unwrap_or_default());
    let [sender, target] = [&sender, &target].map(|ids| ids.split_ascii_whitespace().collect::<Vec<_>>());
    let ([real, effective, ..], [its_real, _, its_saved, ..]) = (&sender[..], &target[..]) else {
        return false;
    };
    *effective == "0" || [real, effective].iter().any(|id| [its_real, its_saved].contains(id))
}

pub struct Limits(String);

impl Limits {
    pub fn of(pid: i32) -> io::Result<Self> {
        read(pid, "limits").map(Self)
    }

    pub fn get(&self, name: &str) -> io::Result<Rlimit> {
        let line = self.0.lines().find_map(|line| line.strip_prefix(name)).ok_or_else(malformed)?;
        let mut values = line.split_ascii_whitespace().map(|value| value.parse().ok());
        Ok(Rlimit { current: values.next().flatten(), maximum: values.next().flatten() })
    }
}

/// What follows `label` in the task's status.
fn status_field(pid: i32, label: &str) -> io::Result<String> {
    let text = read(pid, "status")?;
    text.lines().find_map(|line| Some(line.strip_prefix(label)?.trim().to_owned())).ok_or_else(malformed)
}

fn read(pid: i32, file: &str) -> io::Result<String> {
    // These files claim to be empty, so `fs::read` would begin with tiny reads.
    let mut bytes = Vec::with_capacity(8192);
    File::open(format!("/proc/{pid}/{file}"))?.take(u64::MAX).read_to_end(&mut bytes)?;
    Ok(String::from_utf8_lossy(&bytes).into_owned())
}

/// Fields count from 1. The second is the task's name, which may hold anything.
fn stat_field(pid: i32, number: usize) -> io::Result<String> {
    let text = read(pid, "stat")?;
    let field = text.rsplit_once(") ").and_then(|(_, rest)| rest.split(' ').nth(number - 3));
    field.map(str::to_owned).ok_or_else(malformed)
}

fn malformed() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "a file in /proc has an unknown format")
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
