//! Finds out what the thread behind a request is writing, which FUSE does not say. The thread sleeps until we answer.

use std::fs::read_to_string;
use std::ops::Range;

use fuser::INodeNo;
use libc::{SYS_copy_file_range, SYS_io_submit, SYS_pwrite64, SYS_pwritev, SYS_pwritev2};
use libc::{SYS_sendfile, SYS_splice, SYS_write, SYS_writev};
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use sk_sys::ptrace::Tracee;

/// The kernel's limit on any one transfer.
const MOST_BYTES: u64 = 0x7fff_f000;

/// The system call that a thread is in.
pub struct Call {
    thread: u32,
    number: i64,
    arguments: [u64; 6],
}

pub struct Extent {
    pub bytes: Range<u64>,
    /// Otherwise the call copies from another file, and may end sooner.
    pub is_exact: bool,
    /// The file's, as the kernel has it.
    pub size: u64,
}

impl Call {
    /// Gives nothing while the thread has yet to fall asleep. One that we cannot see may be writing anything.
    pub fn of(thread: u32) -> Option<Self> {
        let text = read_to_string(format!("/proc/{thread}/syscall")).unwrap_or_default();
        let mut fields = text.split_ascii_whitespace();
        let number = match fields.next() {
            Some("running") => return None,
            number => number.and_then(|it| it.parse().ok()).unwrap_or(SYS_io_submit),
        };
        let mut next = || u64::from_str_radix(fields.next()?.strip_prefix("0x")?, 16).ok();
        Some(Self { thread, number, arguments: std::array::from_fn(|_| next().unwrap_or(0)) })
    }

    /// For the calls that make the kernel ask about a file's capabilities.
    pub fn is_write(&self) -> bool {
        self.is_plain()
            || [SYS_writev, SYS_pwritev, SYS_pwritev2, SYS_splice, SYS_copy_file_range, SYS_io_submit]
                .contains(&self.number)
    }

    /// Whether [`extent`](Self::extent) can do without the thread's memory, whose pages may have to be waited for.
    pub fn is_plain(&self) -> bool {
        [SYS_write, SYS_pwrite64, SYS_sendfile].contains(&self.number)
    }

    /// Gives nothing for AIO, or if another thread has replaced the descriptor.
    #[expect(non_upper_case_globals)]
    pub fn extent(&self, ino: INodeNo) -> Option<Extent> {
        let [a, b, c, d, e, f] = self.arguments;
        let (descriptor, offset, length) = match self.number {
            SYS_write => (a, None, c),
            SYS_pwrite64 => (a, Some(d), c),
            SYS_writev => (a, None, self.total_of_vectors(b, c)?),
            SYS_pwritev | SYS_pwritev2 => {
                (a, Some(d).filter(|&it| it != u64::MAX), self.total_of_vectors(b, c)?)
            }
            SYS_sendfile => (a, None, d),
            SYS_splice | SYS_copy_file_range if d == 0 => (c, None, e),
            SYS_splice | SYS_copy_file_range => (c, Some(self.memory().read_words::<1>(d).ok()?[0]), e),
            _ => return None,
        };
        let path = |folder| format!("/proc/{}/{folder}/{}", self.thread, descriptor as u32);
        let status = statx(CWD, path("fd"), AtFlags::STATX_DONT_SYNC, StatxFlags::SIZE).ok()?;
        let state = read_to_string(path("fdinfo")).ok().filter(|_| status.stx_ino == ino.0)?;
        let field = |name, radix| {
            u64::from_str_radix(state.lines().find_map(|line| line.strip_prefix(name))?.trim(), radix).ok()
        };
        let has = |flag| self.number == SYS_pwritev2 && f as i32 & flag != 0;
        let appends = has(libc::RWF_APPEND)
            || (field("flags:", 8)? as i32 & libc::O_APPEND != 0 && !has(libc::RWF_NOAPPEND));
        let start = if appends { status.stx_size } else { offset.or_else(|| field("pos:", 10))? };
        Some(Extent {
            bytes: start..start.checked_add(length.min(MOST_BYTES))?,
            is_exact: ![SYS_sendfile, SYS_splice, SYS_copy_file_range].contains(&self.number),
            size: status.stx_size,
        })
    }

    fn total_of_vectors(&self, address: u64, count: u64) -> Option<u64> {
        let mut vectors = vec![[[0; 8]; 2]; (count as u32).min(libc::UIO_MAXIOV as u32) as usize];
        self.memory().read(address, vectors.as_flattened_mut().as_flattened_mut()).ok()?;
        Some(vectors.into_iter().map(|[_, length]| u64::from_ne_bytes(length)).fold(0, u64::saturating_add))
    }

    fn memory(&self) -> Tracee {
        Tracee(self.thread as i32)
    }
}
