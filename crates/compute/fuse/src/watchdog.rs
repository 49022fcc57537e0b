//! Ends a FUSE connection when its server is killed.
//!
//! The kernel ends a connection once its descriptor closes, which takes the exit of every thread. But a
//! thread that is dropping cached pages waits, unkillably, for the lock of a page whose read a killed thread
//! was to answer. The process would never finish dying, and its mount's users would hang with it. So a
//! process outside waits for the first sign of death and aborts the connection.
//!
//! It may be killed too. So a thread that makes calls on its own mount has a descriptor table of its own
//! ([`sk_sys::descriptors::spawn_apart`]), and never keeps the connection open.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use rustix::fs::{Mode, OFlags};
use rustix::mount::{FsMountFlags, FsOpenFlags, MountAttrFlags};
use sk_sys::lifeline::Lifeline;

pub struct Watchdog {
    abort: File,
    _lifeline: Lifeline,
}

impl Watchdog {
    pub fn start(connection: u32) -> io::Result<Self> {
        let abort = Connections::open()?.abort_file(connection)?;
        let (lifeline, far_end) = Lifeline::new()?;
        // The shell leaves an orphan in a group of its own, so that killing this process's group or tree spares it.
        let status = Command::new("/bin/sh")
            .args(["-c", "exec 3<&0; (read -r _ <&3; echo 1) &", "splitkernel-fuse-watchdog"])
            .env_clear()
            .current_dir("/")
            .process_group(0)
            .stdin(far_end)
            .stdout(abort.try_clone()?)
            .stderr(Stdio::null())
            .status()?;
        if !status.success() {
            return Err(io::Error::other(format!("the watchdog's shell ended with {status}")));
        }
        Ok(Self { abort, _lifeline: lifeline })
    }
}

impl Drop for Watchdog {
    fn drop(&mut self) {
        // It fails only if the connection has ended already.
        let _ = self.abort.write(b"1");
    }
}

/// The control files of the machine's FUSE connections: a mount of `fusectl` that is attached nowhere.
pub struct Connections(OwnedFd);

impl Connections {
    pub fn open() -> io::Result<Self> {
        let context = rustix::mount::fsopen("fusectl", FsOpenFlags::FSOPEN_CLOEXEC)?;
        rustix::mount::fsconfig_create(&context)?;
        Ok(Self(rustix::mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, MountAttrFlags::empty())?))
    }

    /// Writing to it ends that connection, and never a later one that has its number.
    pub fn abort_file(&self, connection: u32) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CLOEXEC;
        Ok(rustix::fs::openat(&self.0, format!("{connection}/abort"), flags, Mode::empty())?.into())
    }
}
