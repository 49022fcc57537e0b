//! Mounting and unmounting.

use std::io;
use std::path::{Path, PathBuf};

use fuser::{BackgroundSession, Config, Filesystem, MountOption, Notifier, Session, SessionACL};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::{MountAttrFlags, UnmountFlags};

use crate::replace;
use crate::table::Place;
use crate::watchdog::Watchdog;

#[derive(Clone, Debug)]
pub struct MountSettings {
    /// The source that the mount table shows.
    pub name: &'static str,
    pub threads: usize,
    /// The kernel's read-ahead window. It keeps up to two in flight for each sequential reader.
    pub read_ahead_bytes: u64,
    /// The most that may be dirty in the kernel's cache before writers have to wait. Without it, only
    /// the host's own limit holds, and the file system must bound its cache by itself.
    pub dirty_bytes: Option<u64>,
}

/// A mounted file system. Dropping it fails whatever uses the mount, until [`detach_dead_mounts`].
pub struct Mount {
    directory: PathBuf,
    connection: u32,
    /// Where the mount that this one replaced was.
    dead_binds: Vec<Place>,
    // Fields drop in order: the watchdog ends the connection, so the session has nobody to wait for.
    _watchdog: Option<Watchdog>,
    session: BackgroundSession,
}

impl Mount {
    /// Mounts for all users, with the kernel checking permissions. A dead mount at `directory` is replaced.
    pub fn new(filesystem: impl Filesystem, directory: &Path, settings: &MountSettings) -> io::Result<Self> {
        let mount = Self::unwatched(filesystem, directory, settings)?;
        let watchdog = Watchdog::start(mount.connection).inspect_err(|error| {
            tracing::warn!(%error, "no watchdog: if this process is killed, run `umount -f` on its mount");
        });
        Ok(Self { _watchdog: watchdog.ok(), ..mount })
    }

    /// For a process whose connection somebody else will abort when it is killed.
    pub fn unwatched(
        filesystem: impl Filesystem,
        directory: &Path,
        settings: &MountSettings,
    ) -> io::Result<Self> {
        let mut config = Config::default();
        config.acl = SessionACL::All;
        config.n_threads = Some(settings.threads);
        config.mount_options = vec![
            MountOption::FSName(settings.name.into()),
            MountOption::DefaultPermissions,
            MountOption::NoSuid,
            MountOption::NoDev,
            MountOption::NoAtime,
        ];
        let mount_at = |directory: &Path| Session::new(filesystem, directory, &config)?.spawn();
        let mut dead_binds = Vec::new();
        let session = if replace::is_dead(directory) {
            dead_binds = replace::places_of(device_of(directory)?.1)?;
            let stage = tempfile::tempdir()?.keep();
            let session = mount_at(&stage).and_then(|session| {
                let root = rustix::fs::open(&stage, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?;
                let replaced = replace::replace(root, directory, MountAttrFlags::empty());
                rustix::mount::unmount(&stage, UnmountFlags::DETACH)?;
                replaced.map(|()| session)
            });
            _ = std::fs::remove_dir(stage);
            session?
        } else {
            std::fs::create_dir_all(directory)?;
            mount_at(directory)?
        };

        let directory = directory.canonicalize()?;
        let (_, connection) = device_of(&directory)?;
        tune(connection, "read_ahead_kb", settings.read_ahead_bytes / 1024);
        limit_dirty_bytes(connection, settings.dirty_bytes);
        Ok(Self { directory, connection, dead_binds, _watchdog: None, session })
    }

    /// Takes the place of the dead mount's binds too. This sends the file system requests.
    pub fn restore_binds(&mut self) {
        for Place { directory, part, restrictions } in std::mem::take(&mut self.dead_binds) {
            let restore =
                || replace::replace(replace::locate(&self.directory, &part)?, &directory, restrictions);
            if replace::is_dead(&directory)
                && let Err(error) = restore()
            {
                tracing::warn!(%error, "cannot bind {} to {} again", part.display(), directory.display());
            }
        }
    }

    pub fn connection(&self) -> u32 {
        self.connection
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// False once somebody else has unmounted it.
    pub fn is_attached(&self) -> bool {
        device_of(&self.directory).is_ok_and(|device| device == (0, self.connection))
    }

    pub fn notifier(&self) -> Notifier {
        self.session.notifier()
    }
}

/// With no fields wanted and no sync, this sends the file system no request.
pub fn device_of(path: &Path) -> io::Result<(u32, u32)> {
    let found = rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?;
    Ok((found.stx_dev_major, found.stx_dev_minor))
}

pub fn detach_dead_mounts(directory: &Path) {
    while replace::is_dead(directory) && rustix::mount::unmount(directory, UnmountFlags::DETACH).is_ok() {}
}

/// Changes [`MountSettings::dirty_bytes`].
pub fn limit_dirty_bytes(connection: u32, bytes: Option<u64>) {
    match bytes {
        Some(bytes) => tune(connection, "max_bytes", bytes),
        None => tune(connection, "max_ratio", 100),
    }
    tune(connection, "strict_limit", bytes.is_some().into());
}

/// Sets a property of this one mount's backing device. FUSE's own handshake can only lower them.
fn tune(connection: u32, property: &str, value: u64) {
    let path = format!("/sys/class/bdi/0:{connection}/{property}");
    if let Err(error) = std::fs::write(&path, value.to_string()) {
        tracing::warn!(%error, "cannot set {path}; the kernel's default stays");
    }
}
