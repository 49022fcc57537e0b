//! Processes that outlive the command that started them.

use std::ffi::OsStr;
use std::fs;
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Result;
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::process::{Pid, PidfdFlags, Signal, pidfd_open, pidfd_send_signal};
use sk_sys::procfs;

const HELP_INTERVAL: Duration = Duration::from_millis(500);

/// Names one process for good, even after its number has been given to another.
pub struct Process {
    pub pid: u32,
    handle: OwnedFd,
}

impl Process {
    pub fn open(pid: u32) -> Option<Self> {
        let handle = pidfd_open(Pid::from_raw(pid.try_into().ok()?)?, PidfdFlags::empty()).ok()?;
        Some(Self { pid, handle })
    }

    /// The process that [`Process::record`] wrote down, if it still runs.
    pub fn recall(record: &Path) -> Option<Self> {
        let text = fs::read_to_string(record).ok()?;
        let (pid, birth) = text.trim().split_once(' ')?;
        Self::open(pid.parse().ok()?)
            .filter(|process| process.birth().as_deref() == Some(birth) && !process.has_ended())
    }

    pub fn record(&self, record: &Path) -> Result<()> {
        Ok(fs::write(record, format!("{} {}\n", self.pid, self.birth().unwrap_or_default()))?)
    }

    /// The boot and the clock tick in which it started: field 22 in proc_pid_stat(5).
    fn birth(&self) -> Option<String> {
        let boot = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let stat = procfs::read(self.pid, "stat").ok()?;
        Some(format!("{} {}", procfs::stat_field(&stat, 22)?, boot.trim()).trim().into())
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        match pidfd_send_signal(&self.handle, signal) {
            Ok(()) | Err(rustix::io::Errno::SRCH) => Ok(()),
            Err(error) => anyhow::bail!("cannot stop process {} ({error}); try as root", self.pid),
        }
    }

    /// Whether it has been sent `SIGKILL` or is exiting already.
    pub fn is_dying(&self) -> bool {
        let status = procfs::read(self.pid, "status").unwrap_or_default();
        procfs::has_kill(&status, "ShdPnd:") || procfs::field(&status, "VmSize:").is_none()
    }

    /// Whether it was started for another rack's folder, which is still there. A copy of a folder has the records of the
    /// original's processes.
    pub fn serves_another_rack(&self, folder: &Path) -> bool {
        let line = fs::read(format!("/proc/{}/cmdline", self.pid)).unwrap_or_default();
        let its = line.split(|&byte| byte == 0).skip_while(|&word| word != b"--rack").nth(1);
        let inode = |path: &Path| path.metadata().ok().map(|found| (found.dev(), found.ino()));
        its.and_then(|its| inode(OsStr::from_bytes(its).as_ref()))
            .is_some_and(|its| Some(its) != inode(folder))
    }

    pub fn is_named(&self, name: &str) -> bool {
        procfs::read(self.pid, "comm").is_ok_and(|own| own.trim_end() == name)
    }

    pub fn has_ended(&self) -> bool {
        self.ends_by(Instant::now())
    }

    /// Ended means that every thread is gone, and so its port and its locks are free.
    pub fn ends_by(&self, deadline: Instant) -> bool {
        loop {
            let left = Timespec::try_from(deadline.saturating_duration_since(Instant::now())).ok();
            if let Ok(ready) = poll(&mut [PollFd::new(&self.handle, PollFlags::IN)], left.as_ref()) {
                return ready > 0;
            }
        }
    }

    /// The same for one that has been killed, and may need help.
    pub fn dies_by(&self, deadline: Instant) -> bool {
        while !self.ends_by(deadline.min(Instant::now() + HELP_INTERVAL)) && Instant::now() < deadline {
            sk_fuse::free_killed_servers();
        }
        self.has_ended()
    }

    pub fn children(&self) -> Vec<Self> {
        let threads = fs::read_dir(format!("/proc/{}/task", self.pid)).into_iter().flatten().flatten();
        let lists: String =
            threads.filter_map(|thread| fs::read_to_string(thread.path().join("children")).ok()).collect();
        lists.split_whitespace().filter_map(|pid| Self::open(pid.parse().ok()?)).collect()
    }
}
