//! Mounting and unmounting.

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Weak};

use fuser::{BackgroundSession, Config, Filesystem, MountOption, Notifier, Session, SessionACL};
use rustix::fs::{AtFlags, CWD, Mode, OFlags, StatxFlags};
use rustix::mount::{MountAttrFlags, MountFlags, UnmountFlags};
pub use sk_sys::loop_device::EmptyLoopDevice;

use crate::replace;
use crate::table::Place;
use crate::watchdog::Watchdog;

const MINOR_BITS: u32 = 20;

pub struct MountSettings {
    /// The source that the mount table shows.
    pub name: &'static str,
    pub threads: usize,
    /// The kernel's read-ahead window. It keeps up to two in flight for each sequential reader.
    pub read_ahead_bytes: u64,
    /// The most that may be dirty in the kernel's cache before writers have to wait. Without it, only
    /// the host's own limit holds, and the file system must bound its cache by itself.
    pub dirty_bytes: Option<u64>,
    /// The kernel passes `sync` and `syncfs` on to a file system that is mounted from a block device, since Linux 6.18.
    pub block_device: Option<EmptyLoopDevice>,
}

/// A mounted file system. Dropping it fails whatever uses the mount, until [`detach_dead_mounts`].
pub struct Mount {
    directory: PathBuf,
    device: (u32, u32),
    id: u64,
    /// Where the mount that this one replaced was.
    dead_binds: Vec<Place>,
    // Fields drop in order: the watchdog ends the connection, so the session has nobody to wait for.
    _watchdog: Option<Watchdog>,
    channel: Arc<OwnedFd>,
    session: BackgroundSession,
    /// The end of a mount namespace asks the server of a block device's mount to finish, and waits for it. A killed server
    /// that is the last there would wait for itself. With this open, the kernel closes `/dev/fuse` first.
    _namespace: Option<File>,
}

/// Finds a mount although a folder above it is renamed. A descriptor would do so too, but would keep the mount busy.
#[derive(Clone)]
pub struct Whereabouts {
    first_path: PathBuf,
    pub device: (u32, u32),
    id: u64,
}

impl Whereabouts {
    /// Gives nothing once it has been unmounted or replaced.
    pub fn path(&self) -> Option<PathBuf> {
        let is_there = |path: &Path| device_of(path).is_ok_and(|device| device == self.device);
        let mut path = self.first_path.clone();
        while !is_there(&path) {
            let mounts = std::fs::read("/proc/thread-self/mountinfo").ok()?;
            let place = crate::table::places_in(&mounts, self.device).find(|place| place.id == self.id)?;
            path = Some(place.directory).filter(|newer| *newer != path)?;
        }
        Some(path)
    }
}

impl Mount {
    /// Mounts for all users, with the kernel checking permissions. A dead mount at `directory` is replaced.
    pub fn new(filesystem: impl Filesystem, directory: &Path, settings: &MountSettings) -> io::Result<Self> {
        let mount = Self::unwatched(filesystem, directory, settings)?;
        let watchdog = Watchdog::start(mount.connection()).inspect_err(|error| {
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
        let _namespace =
            settings.block_device.as_ref().map(|_| File::open("/proc/thread-self/ns/mnt")).transpose()?;
        let mount_at = |directory: &Path| -> io::Result<_> {
            let session = match &settings.block_device {
                None => Session::new(filesystem, directory, &config)?,
                Some(device) => {
                    let channel = mount_from_device(device, directory, settings.name)?;
                    Session::from_fd(filesystem, channel.into(), config.acl, config.clone())?
                }
            };
            Ok((Arc::new(session.as_fd().try_clone_to_owned()?), session.spawn()?))
        };
        let mut dead_binds = Vec::new();
        let (channel, session) = if replace::is_dead(directory) {
            dead_binds = replace::places_of(device_of(directory)?)?;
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
        let device = device_of(&directory)?;
        let id =
            rustix::fs::statx(CWD, &directory, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())?.stx_mnt_id;
        let mount = Self { directory, device, id, dead_binds, _watchdog: None, channel, session, _namespace };
        tune(mount.connection(), "read_ahead_kb", settings.read_ahead_bytes / 1024);
        limit_dirty_bytes(mount.connection(), settings.dirty_bytes);
        Ok(mount)
    }

    /// Takes the place of the dead mount's binds too. This sends the file system requests.
    pub fn restore_binds(&mut self) {
        for Place { directory, part, restrictions, .. } in std::mem::take(&mut self.dead_binds) {
            let restore =
                || replace::replace(replace::locate(&self.directory, &part)?, &directory, restrictions);
            if replace::is_dead(&directory)
                && let Err(error) = restore()
            {
                tracing::warn!(%error, "cannot bind {} to {} again", part.display(), directory.display());
            }
        }
    }

    /// The device's number, as the kernel writes it inside.
    pub fn connection(&self) -> u32 {
        self.device.0 << MINOR_BITS | self.device.1
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// False once somebody else has unmounted it.
    pub fn is_attached(&self) -> bool {
        self.whereabouts().path().is_some()
    }

    pub fn whereabouts(&self) -> Whereabouts {
        Whereabouts { first_path: self.directory.clone(), device: self.device, id: self.id }
    }

    pub fn notifier(&self) -> Notifier {
        self.session.notifier()
    }

    /// The open `/dev/fuse`, for notices that a [`Notifier`] cannot send.
    pub fn channel(&self) -> Weak<OwnedFd> {
        Arc::downgrade(&self.channel)
    }
}

/// With the same options as any other mount. Gives the connection.
fn mount_from_device(device: &EmptyLoopDevice, directory: &Path, name: &str) -> io::Result<File> {
    let channel = File::options().read(true).write(true).open("/dev/fuse")?;
    let options = CString::new(format!(
        "fd={},rootmode=40000,user_id=0,group_id=0,allow_other,default_permissions,blksize=4096,subtype={name}",
        channel.as_raw_fd()
    ))?;
    let flags = MountFlags::NOSUID | MountFlags::NODEV | MountFlags::NOATIME;
    rustix::mount::mount(device.path(), directory, "fuseblk", flags, options.as_c_str())?;
    Ok(channel)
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
    let path = match (connection >> MINOR_BITS, connection % (1 << MINOR_BITS)) {
        (0, minor) => format!("/sys/class/bdi/0:{minor}/{property}"),
        (major, minor) => format!("/sys/class/bdi/{major}:{minor}-fuseblk/{property}"),
    };
    if let Err(error) = std::fs::write(&path, value.to_string()) {
        tracing::warn!(%error, "cannot set {path}; the kernel's default stays");
    }
}
