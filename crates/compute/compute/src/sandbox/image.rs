//! The read-only root that all of a node's jobs start from. It is built once.
//!
//! It is a small tmpfs with the host's folders bound into it, so that `/rack` and the configured mount
//! points exist without anything being written to the host.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{PermissionsExt, symlink};
use std::os::unix::net::UnixListener;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{CWD, FileType, Mode};
use rustix::mount::MountFlags;
use sk_protocol::compute::{JOB_COMMANDS_DIR, JOB_RACK_DIR, RELAY_SOCKET, SCRIPT_PATH, SLURM_COMMANDS};
use sk_protocol::config::RackConfig;

use super::mounts::{Access, attach, bind, copy_of, make_read_only};
use super::{IMAGE_DIR, in_image};

const OWN_BINARY: &str = "/proc/self/exe";
/// Jobs get their own. The host's `/run` is full of sockets, which a read-only mount doesn't protect.
const NOT_FROM_HOST: [&str; 7] = ["/dev", "/proc", "/rack", "/run", "/sys", "/tmp", "/var/tmp"];
const DEVICES: [(&str, u32, u32); 6] =
    [("null", 1, 3), ("zero", 1, 5), ("full", 1, 7), ("random", 1, 8), ("urandom", 1, 9), ("tty", 5, 0)];
const DEVICE_LINKS: [(&str, &str); 5] = [
    ("fd", "/proc/self/fd"),
    ("stdin", "/proc/self/fd/0"),
    ("stdout", "/proc/self/fd/1"),
    ("stderr", "/proc/self/fd/2"),
    ("ptmx", "pts/ptmx"),
];

/// Returns the socket on which jobs will ask for the rack.
pub fn build(
    config: &RackConfig,
    secrets: &[PathBuf],
    binary: Option<OwnedFd>,
) -> anyhow::Result<UnixListener> {
    fs::create_dir(IMAGE_DIR)?;
    rustix::mount::mount("image", IMAGE_DIR, "tmpfs", MountFlags::NOSUID, c"mode=0755")?;
    let mut empty: BTreeSet<PathBuf> = NOT_FROM_HOST.iter().map(PathBuf::from).collect();
    for path in config.mounts.keys() {
        check_mount_point(path, &empty)?;
        empty.insert(path.clone());
    }
    mirror(Path::new("/"), &empty)?;
    for path in &empty {
        fs::create_dir_all(in_image(path))?;
    }
    make_devices()?;
    bind("/sys", in_image("/sys"), Access::ReadOnly)?;
    keep_resolver()?;
    for secret in secrets.iter().map(in_image).filter(|path| path.is_dir()) {
        rustix::mount::mount("hidden", &secret, "tmpfs", MountFlags::RDONLY, c"mode=0")?;
    }
    let relay = make_rack_dir(config)?;
    add_commands(binary).context("cannot give jobs this binary")?;
    make_read_only(Path::new(IMAGE_DIR))?;
    Ok(relay)
}

/// For [`build`]. It must be taken outside the sandbox's namespace, where the binary's folder may be covered.
pub fn own_binary() -> Option<OwnedFd> {
    copy_of(Path::new(OWN_BINARY)).ok()
}

fn add_commands(binary: Option<OwnedFd>) -> anyhow::Result<()> {
    let folder = in_image(JOB_COMMANDS_DIR);
    fs::create_dir(&folder)?;
    let path = folder.join("splitkernel");
    File::create(&path)?;
    // A binary that an upgrade has deleted cannot be mounted.
    if binary.is_none_or(|binary| attach(&binary, &path, Access::ReadOnly).is_err()) {
        fs::copy(OWN_BINARY, &path)?;
    }
    Ok(SLURM_COMMANDS.iter().try_for_each(|name| symlink("splitkernel", folder.join(name)))?)
}

fn check_mount_point(path: &Path, taken: &BTreeSet<PathBuf>) -> anyhow::Result<()> {
    let plain = path.components().skip(1).all(|part| matches!(part, Component::Normal(_)));
    ensure!(
        path.is_absolute()
            && plain
            && path.parent().is_some()
            && !taken.iter().any(|other| path.starts_with(other)),
        "rack.toml puts a folder at {}; use an absolute path outside {} and the other mounts",
        path.display(),
        NOT_FROM_HOST.join(", ")
    );
    Ok(())
}

/// Binds what a host folder holds, entry by entry where one of the `empty` folders must be made below.
fn mirror(folder: &Path, empty: &BTreeSet<PathBuf>) -> anyhow::Result<()> {
    for entry in fs::read_dir(folder).with_context(|| format!("cannot list {}", folder.display()))? {
        let entry = entry?;
        let (source, kind) = (entry.path(), entry.file_type()?);
        let target = in_image(&source);
        if empty.contains(&source) {
            continue;
        } else if empty.iter().any(|path| path.starts_with(&source)) {
            let host = fs::metadata(&source)?;
            fs::create_dir(&target)?;
            fs::set_permissions(&target, host.permissions())?;
            mirror(&source, empty)?;
        } else if kind.is_symlink() {
            symlink(fs::read_link(&source)?, target)?;
        } else if kind.is_dir() {
            fs::create_dir(&target)?;
            bind(&source, &target, Access::ReadOnlyTree)?;
        } else if kind.is_file() {
            File::create(&target)?;
            bind(&source, &target, Access::ReadOnly)?;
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
    let listed = fs::canonicalize("/etc/resolv.conf").unwrap_or_default();
    if let Some(folder) = listed.parent().filter(|folder| folder.starts_with("/run")) {
        fs::create_dir_all(in_image(folder))?;
        fs::copy(&listed, in_image(&listed))?;
    }
    Ok(())
}

fn make_rack_dir(config: &RackConfig) -> anyhow::Result<UnixListener> {
    let dir = in_image(JOB_RACK_DIR);
    fs::create_dir(&dir)?;
    fs::create_dir(in_image(SCRIPT_PATH).with_file_name(""))?;
    fs::write(dir.join("rack.toml"), toml::to_string(config)?)?;
    let relay = UnixListener::bind(dir.join(RELAY_SOCKET))?;
    fs::set_permissions(dir.join(RELAY_SOCKET), PermissionsExt::from_mode(0o666))?;
    Ok(relay)
}
