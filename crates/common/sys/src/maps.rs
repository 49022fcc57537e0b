//! Asks for another process's mappings one at a time, where reading `/proc/PID/maps` would list them all.
//!
//! Paths in that file have no limit, so a small process can make it gigabytes long.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;

const IS_SHARED: u64 = libc::PROCMAP_QUERY_VMA_SHARED as u64;
const COVERING_OR_NEXT: u64 = libc::PROCMAP_QUERY_COVERING_OR_NEXT_VMA as u64;
/// Stands for a path that is longer than `PATH_MAX`.
pub const LONG_PATH: &str = "/...";

/// As a line of `/proc/PID/maps`.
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
}

/// The kernel's `procmap_query`.
#[derive(Default)]
#[repr(C)]
struct Query {
    size: u64,
    wanted: u64,
    address: u64,
    start: u64,
    end: u64,
    /// The lowest three are as `PROT_READ`, `PROT_WRITE` and `PROT_EXEC`.
    flags: u64,
    page_bytes: u64,
    offset: u64,
    inode: u64,
    device: [u32; 2],
    name_bytes: u32,
    build_id_bytes: u32,
    name: u64,
    build_id: u64,
}

pub struct Maps(File);

impl Maps {
    pub fn open(pid: i32) -> io::Result<Self> {
        File::open(format!("/proc/{pid}/maps")).map(Self)
    }

    /// Those that overlap `range`, whole and in order.
    pub fn within(&self, range: &Range<u64>) -> io::Result<Vec<Mapping>> {
        self.list(range, 0)
    }

    pub fn shared_within(&self, range: &Range<u64>) -> io::Result<Vec<Mapping>> {
        self.list(range, IS_SHARED)
    }

    /// The addresses of the first that ends above `address`.
    pub fn first_from(&self, address: u64) -> Option<Range<u64>> {
        self.next(address, 0, &mut []).ok().map(|mapping| mapping.range)
    }

    pub fn count(&self) -> usize {
        let next = |address| self.first_from(address).map(|range| range.end);
        std::iter::successors(next(0), |&end| next(end)).count()
    }

    fn list(&self, range: &Range<u64>, wanted: u64) -> io::Result<Vec<Mapping>> {
        let (mut found, mut address, mut name) = (Vec::new(), range.start, [0; libc::PATH_MAX as usize]);
        while address < range.end {
            let next = self.next(address, wanted, &mut name).or_else(|error| match error.raw_os_error() {
                Some(libc::ENAMETOOLONG) => {
                    self.next(address, wanted, &mut []).map(|it| Mapping { name: LONG_PATH.into(), ..it })
                }
                _ => Err(error),
            });
            match next {
                Ok(mapping) => {
                    address = mapping.range.end;
                    found.extend((mapping.range.start < range.end).then_some(mapping));
                }
                // There are no more, or the process has exited and has none.
                Err(error) if matches!(error.raw_os_error(), Some(libc::ENOENT | libc::ESRCH)) => break,
                Err(error) => return Err(error),
            }
        }
        Ok(found)
    }

    fn next(&self, address: u64, wanted: u64, name: &mut [u8]) -> io::Result<Mapping> {
        let mut query = Query {
            size: size_of::<Query>() as u64,
            wanted: wanted | COVERING_OR_NEXT,
            address,
            name_bytes: name.len() as u32,
            name: if name.is_empty() { 0 } else { name.as_mut_ptr() as u64 },
            ..Query::default()
        };
        // SAFETY: the argument is a `procmap_query`, whose one buffer is as long as it says.
        if unsafe { libc::ioctl(self.0.as_raw_fd(), libc::PROCMAP_QUERY, &raw mut query) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Mapping {
            range: query.start..query.end,
            protection: query.flags as i32 & (libc::PROT_READ | libc::PROT_WRITE | libc::PROT_EXEC),
            shared: query.flags & IS_SHARED != 0,
            offset: query.offset,
            device: libc::makedev(query.device[0], query.device[1]),
            inode: query.inode,
            name: String::from_utf8_lossy(&name[..query.name_bytes.saturating_sub(1) as usize]).into_owned(),
        })
    }
}
