//! The read-only root that all of a node's jobs start from. It is built again when the host changes.
//!
//! It is a small tmpfs with the host's folders bound into it, so that `/rack` and the configured mount
//! points exist without anything being written to the host.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirEntryExt, MetadataExt, PermissionsExt, chown, symlink};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use rustix::fs::{CWD, FileType, Mode, XattrFlags};
use rustix::io::Errno;
use rustix::mount::{MountFlags, UnmountFlags};
use sk_protocol::compute::{
    JOB_COMMANDS_DIR, JOB_RACK_DIR, RELAY_SOCKET, SCRIPT_PATH, SLURM_COMMANDS, STEPS_PATH,
};
use sk_protocol::config::RackConfig;

use super::mounts::{Access, attach, bind, copy_of, make_read_only};
use super::secrets::Secrets;
use super::{IMAGE_DIR, NOT_FROM_HOST, in_image, is_plain, site_folders};

const OWN_BINARY: &str = "/proc/self/exe";
const DEVICES: [(&str, u32, u32); 6] =
    [("null", 1, 3), ("zero", 1, 5), ("full", 1, 7), ("random", 1, 8), ("urandom", 1, 9), ("tty", 5, 0)];
const DEVICE_LINKS: [(&str, &str); 5] = [
    ("fd", "/proc/self/fd"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
    ("stderr", "/proc/self/fd/2"),
    ("ptmx", "pts/ptmx"),
];

const ACL: &str = "system.posix_acl_access";
const RESOLVER: &str = "/etc/resolv.conf";
/// Outside the image, since what they hold must outlast each build.
const OWN_RACK_DIR: &str = "/tmp/job-rack";
const OWN_COMMANDS_DIR: &str = "/tmp/job-commands";

/// Use it only inside the sandbox.
pub struct Image {
    config: Arc<RackConfig>,
    secrets: Secrets,
    /// Absent if the last build failed.
    built_from: Option<Host>,
    builds: u64,
}

/// The parts of the host that an image does not follow by itself.
#[derive(PartialEq)]
struct Host {
    mounts: Vec<Vec<u8>>,
    /// Each folder comes before what it holds.
    parts: BTreeMap<PathBuf, Part>,
    resolver: Vec<u8>,
}

/// Something of the host's that is put into the image by itself.
#[derive(PartialEq)]
enum Part {
    /// A folder above a mount point, with its owner, group, mode and ACL.
    CopiedFolder(u32, u32, u32, Vec<u8>),
    Link(PathBuf),
    /// The image keeps this inode alive, so no replacement can have its number.
    Bound {
        is_folder: bool,
        inode: u64,
    },
    /// It is bound too, and jobs may write to it.
    SiteFolder {
        inode: u64,
    },
}

impl Image {
    /// Also returns the socket on which jobs will ask for the rack.
    pub fn new(
        config: Arc<RackConfig>,
        secrets: Secrets,
        binary: Option<OwnedFd>,
    ) -> anyhow::Result<(Self, UnixListener)> {
        fs::create_dir(IMAGE_DIR)?;
        let relay = make_rack_dir(&config)?;
        add_commands(binary).context("cannot give jobs this binary")?;
        let mut image = Self { config, secrets, built_from: None, builds: 0 };
        image.refresh()?;
        Ok((image, relay))
    }

    /// Builds it again if the host has changed, and returns the number of the build. Running jobs keep the image that
    /// they have. The host's mounts cannot simply propagate, since they would be writable.
    pub fn refresh(&mut self) -> anyhow::Result<u64> {
        self.secrets.check()?;
        let empty = mount_points(&self.config)?;
        let host = Host::read(&empty, &self.config.site_folders.keys().cloned().collect())?;
        if self.built_from.as_ref() != Some(&host) {
            self.built_from = None;
            _ = rustix::mount::unmount(IMAGE_DIR, UnmountFlags::DETACH);
            super::unmount_racks(|point| !point.starts_with(super::STAGE_DIR))?;
            build(&host, &empty, &self.secrets).context("cannot build the jobs' system image")?;
            (self.built_from, self.builds) = (Some(host), self.builds + 1);
        }
        Ok(self.builds)
    }
}

impl Host {
    fn read(empty: &BTreeSet<PathBuf>, writable: &BTreeSet<PathBuf>) -> anyhow::Result<Self> {
        let table = fs::read("/proc/thread-self/mountinfo")?;
        // The fifth field is the mount point: proc_pid_mountinfo(5).
        let is_shown = |line: &&[u8]| {
            let point = line.split(|&byte| byte == b' ').nth(4).map(OsStr::from_bytes);
            point.is_some_and(|point| !NOT_FROM_HOST.iter().any(|own| Path::new(point).starts_with(own)))
        };
        Ok(Self {
            mounts: table.split(|&byte| byte == b'\n').filter(is_shown).map(Vec::from).collect(),
            parts: parts_of(Path::new("/"), empty, writable)?,
            resolver: fs::read(RESOLVER).unwrap_or_default(),
        })
    }
}

/// Where jobs see something other than the host's folder.
pub fn mount_points(config: &RackConfig) -> anyhow::Result<BTreeSet<PathBuf>> {
    let mut points: BTreeSet<PathBuf> = NOT_FROM_HOST.iter().map(PathBuf::from).collect();
    for path in config.mounts.keys() {
        check_mount_point(path, &points)?;
        points.insert(path.clone());
    }
    Ok(points)
}

fn build(host: &Host, empty: &BTreeSet<PathBuf>, secrets: &Secrets) -> anyhow::Result<()> {
    rustix::mount::mount("image", IMAGE_DIR, "tmpfs", MountFlags::NOSUID, c"mode=0755")?;
    for (source, part) in &host.parts {
        match add_part(source, part) {
            // It was removed a moment ago.
            Err(_) if !source.exists() => {
                _ = fs::remove_file(in_image(source)).or(fs::remove_dir(in_image(source)))
            }
            outcome => outcome.with_context(|| format!("cannot add {}", source.display()))?,
        }
    }
    for path in empty {
        fs::create_dir_all(in_image(path))?;
    }
    make_devices()?;
    bind("/sys", in_image("/sys"), Access::ReadOnly)?;
    keep_resolver()?;
    let secrets = secrets.folders().filter_map(|folder| folder.canonicalize().ok());
    for secret in secrets.map(in_image).filter(|path| path.is_dir()) {
        rustix::mount::mount("hidden", &secret, "tmpfs", MountFlags::RDONLY, c"mode=0")?;
    }
    for (own, place) in [(OWN_RACK_DIR, JOB_RACK_DIR), (OWN_COMMANDS_DIR, JOB_COMMANDS_DIR)] {
        fs::create_dir(in_image(place))?;
        bind(own, in_image(place), Access::ReadOnlyTree)?;
    }
    Ok(make_read_only(Path::new(IMAGE_DIR))?)
}

/// For [`Image::new`]. It must be taken outside the sandbox's namespace, where the binary's folder may be covered.
pub fn own_binary() -> Option<OwnedFd> {
    copy_of(Path::new(OWN_BINARY)).ok()
}

fn add_commands(binary: Option<OwnedFd>) -> anyhow::Result<()> {
    let folder = Path::new(OWN_COMMANDS_DIR);
    fs::create_dir(folder)?;
    let path = folder.join("splitkernel");
    File::create(&path)?;
    // A binary that an upgrade has deleted cannot be mounted.
    if binary.is_none_or(|binary| attach(&binary, &path, Access::ReadOnly).is_err()) {
        fs::copy(OWN_BINARY, &path)?;
    }
    Ok(SLURM_COMMANDS.iter().try_for_each(|name| symlink("splitkernel", folder.join(name)))?)
}

fn check_mount_point(path: &Path, taken: &BTreeSet<PathBuf>) -> anyhow::Result<()> {
    ensure!(
        is_plain(path) && !taken.iter().any(|other| path.starts_with(other)),
        "rack.toml puts a folder at {}; use an absolute path outside {} and the other mounts",
        path.display(),
        NOT_FROM_HOST.join(", ")
    );
    Ok(())
}

/// What a host folder holds, entry by entry where an `empty` or a `writable` folder lies below.
fn parts_of(
    folder: &Path,
    empty: &BTreeSet<PathBuf>,
    writable: &BTreeSet<PathBuf>,
) -> anyhow::Result<BTreeMap<PathBuf, Part>> {
    let mut parts = BTreeMap::new();
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let entry = entry?;
        let (source, kind) = (entry.path(), entry.file_type()?);
        let part = if empty.contains(&source) {
            None
        } else if writable.contains(&source) {
            kind.is_dir().then(|| Part::SiteFolder { inode: entry.ino() })
        } else if empty.iter().chain(writable).any(|path| path.starts_with(&source)) {
            parts.append(&mut parts_of(&source, empty, writable)?);
            let (host, mut acl) = (fs::metadata(&source)?, vec![0; 64 << 10]);
            let length = match rustix::fs::getxattr(&source, ACL, &mut acl) {
                Err(Errno::NODATA | Errno::OPNOTSUPP) => 0,
                length => length?,
            };
            Some(Part::CopiedFolder(host.uid(), host.gid(), host.mode(), acl[..length].into()))
        } else if kind.is_symlink() {
            fs::read_link(&source).ok().map(Part::Link)
        } else {
            (kind.is_dir() || kind.is_file())
                .then(|| Part::Bound { is_folder: kind.is_dir(), inode: entry.ino() })
        };
        parts.extend(part.map(|part| (source, part)));
    }
    Ok(parts)
}

fn add_part(source: &Path, part: &Part) -> anyhow::Result<()> {
    let target = in_image(source);
    match part {
        Part::CopiedFolder(uid, gid, mode, acl) => {
            fs::create_dir(&target)?;
            chown(&target, Some(*uid), Some(*gid))?;
            fs::set_permissions(&target, PermissionsExt::from_mode(*mode))?;
            if !acl.is_empty() {
                rustix::fs::setxattr(&target, ACL, acl, XattrFlags::empty())?;
            }
        }
        Part::Link(text) => symlink(text, target)?,
        Part::Bound { is_folder: true, .. } => {
            fs::create_dir(&target)?;
            bind(source, &target, Access::ReadOnlyTree)?;
        }
        Part::SiteFolder { .. } => {
            fs::create_dir(&target)?;
            bind(source, &target, Access::ReadOnlyTree)?;
            site_folders::make_writable(source)?;
        }
        Part::Bound { .. } => {
            File::create(&target)?;
            bind(source, &target, Access::ReadOnly)?;
        }
    }
    Ok(())
}

fn make_devices() -> anyhow::Result<()> {
    let dev = in_image("/dev");
    for (name, major, minor) in DEVICES {
        let device = rustix::fs::makedev(major, minor);
        rustix::fs::mknodat(CWD, dev.join(name), FileType::CharacterDevice, Mode::empty(), device)?;
        fs::set_permissions(dev.join(name), PermissionsExt::from_mode(0o666))?;
    }
    DEVICE_LINKS.iter().try_for_each(|(name, target)| symlink(target, dev.join(name)))?;
    Ok(["pts", "shm"].iter().try_for_each(|name| fs::create_dir(dev.join(name)))?)
}

/// Jobs use the node's network, and on many hosts the name servers are listed under `/run`.
fn keep_resolver() -> anyhow::Result<()> {
    let listed = fs::canonicalize(RESOLVER).unwrap_or_default();
    if let Some(folder) = listed.parent().filter(|folder| folder.starts_with("/run")) {
        fs::create_dir_all(in_image(folder))?;
        fs::copy(&listed, in_image(&listed))?;
    }
    Ok(())
}

fn make_rack_dir(config: &RackConfig) -> anyhow::Result<UnixListener> {
    let dir = Path::new(OWN_RACK_DIR);
    fs::create_dir_all(dir.join(Path::new(SCRIPT_PATH).strip_prefix(JOB_RACK_DIR)?).with_file_name(""))?;
    fs::write(dir.join("rack.toml"), toml::to_string(config)?)?;
    // Where nothing is mounted on it, this mode makes every user's `open` fail with `EROFS`.
    let steps = File::create(dir.join(Path::new(STEPS_PATH).strip_prefix(JOB_RACK_DIR)?))?;
    steps.set_permissions(PermissionsExt::from_mode(0o666))?;
    let relay = UnixListener::bind(dir.join(RELAY_SOCKET))?;
    fs::set_permissions(dir.join(RELAY_SOCKET), PermissionsExt::from_mode(0o666))?;
    Ok(relay)
}
