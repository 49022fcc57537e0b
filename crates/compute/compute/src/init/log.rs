//! Creates a batch job's log, before its program is let go. It shows that the attempt has run, should the managers forget.

use std::fs::File;
use std::io::ErrorKind;
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use sk_protocol::job::User;

use super::privileges::create_for;

pub struct PlannedLog {
    /// The folder of all logs, which is outside the job's root.
    pub logs: OwnedFd,
    /// A folder in that, and a name.
    pub path: PathBuf,
    pub user: User,
}

impl PlannedLog {
    pub fn create(self) -> anyhow::Result<File> {
        let Self { logs, path, user } = self;
        rustix::process::umask(Mode::from_bits_truncate(0o022));
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let create =
            || create_for(&user, || Ok(rustix::fs::openat(&logs, &path, flags, Mode::RUSR | Mode::WUSR)?));
        let after_making_way = |error: anyhow::Error| {
            match error.downcast_ref().map(std::io::Error::kind) {
                // No attempt starts twice, but ids begin again when all the managers' disks have been emptied.
                Some(ErrorKind::AlreadyExists) => rustix::fs::unlinkat(&logs, &path, AtFlags::empty())?,
                // Another job may have been quicker.
                _ => {
                    _ = rustix::fs::mkdirat(
                        &logs,
                        path.parent().unwrap_or(&path),
                        Mode::from_bits_truncate(0o755),
                    )
                }
            }
            create()
        };
        let log = File::from(create().or_else(after_making_way).context("cannot create the job's log")?);
        log.sync_all().context("cannot save the job's log")?;
        Ok(log)
    }
}
