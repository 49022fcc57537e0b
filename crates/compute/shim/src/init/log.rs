//! A batch job's log. It is made before the program is let go, and so shows that the attempt has run, should the
//! managers forget.

use std::fs::File;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::fd::OwnedFd;
use std::path::PathBuf;

use anyhow::Context;
use rustix::fs::{AtFlags, Mode, OFlags};
use sk_protocol::job::User;
use sk_protocol::size::{ByteSize, MIB};

use super::privileges::create_for;

/// Unless the operator has set a limit, a log may take this share of the rack's room for files, within these bounds.
const RACK_SHARE: u64 = 10;
const DEFAULT_LIMIT_MIN: u64 = MIB;
const DEFAULT_LIMIT_MAX: u64 = 10 << 30;

pub struct PlannedLog {
    /// The folder of all logs, which is outside the job's root.
    pub logs: OwnedFd,
    /// A folder in that, and a name.
    pub path: PathBuf,
    pub user: User,
    /// The attempt has begun it on another node.
    pub is_continued: bool,
    pub limit: Option<ByteSize>,
}

pub struct Log {
    file: File,
    length: u64,
    limit: Option<ByteSize>,
    /// It depends on the rack's size, which is asked for whenever the log would pass it.
    default_limit: u64,
}

impl Log {
    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    /// Keeps what fits within the limit, and fails if that is not all.
    pub fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        if self.limit.is_none() && self.length + bytes.len() as u64 > self.default_limit {
            let rack = rustix::fs::fstatvfs(&self.file)?;
            let share = (rack.f_blocks * rack.f_frsize / RACK_SHARE).next_multiple_of(MIB);
            self.default_limit = share.clamp(self.default_limit, DEFAULT_LIMIT_MAX);
        }
        let limit = self.limit.unwrap_or(ByteSize(self.default_limit));
        let kept = (bytes.len() as u64).min(limit.0.saturating_sub(self.length));
        self.file.write_all(&bytes[..kept as usize])?;
        self.length += kept;
        if kept < bytes.len() as u64 {
            return Err(io::Error::other(format!(
                "its log has reached the limit of {limit}; send the output to a file with -o, or have \
                 log_limit raised in rack.toml"
            )));
        }
        Ok(())
    }
}

impl PlannedLog {
    pub fn create(self) -> anyhow::Result<Log> {
        let Self { logs, path, user, is_continued, limit } = self;
        if is_continued {
            let log = rustix::fs::openat(&logs, &path, OFlags::WRONLY | OFlags::CLOEXEC, Mode::empty());
            let mut file = File::from(log.context("cannot open the job's log")?);
            return Ok(Log {
                length: file.seek(SeekFrom::End(0))?,
                file,
                limit,
                default_limit: DEFAULT_LIMIT_MIN,
            });
        }
        rustix::process::umask(Mode::from_bits_truncate(0o022));
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::EXCL | OFlags::CLOEXEC;
        let create =
            || create_for(&user, || Ok(rustix::fs::openat(&logs, &path, flags, Mode::RUSR | Mode::WUSR)?));
        let after_making_way = |error: anyhow::Error| {
            match error.downcast_ref().map(io::Error::kind) {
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
        Ok(Log { file: log, length: 0, limit, default_limit: DEFAULT_LIMIT_MIN })
    }
}
