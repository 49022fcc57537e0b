//! Refuses a folder or file that another account could have prepared, or could change.
//!
//! Whoever controls a rack's folder chooses its keys, the files that root overwrites and the processes that root kills.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, statx};

/// As in path_resolution(7).
const LINKS_MAX: u32 = 40;

/// Checks `path`, and every folder and link on the way to it.
pub fn check(path: &Path) -> io::Result<()> {
    check_one(&check_way_to(path)?, false).map(drop)
}

/// The same, for what need not exist.
pub fn check_if_present(path: &Path) -> io::Result<()> {
    unless_absent(check(path))
}

/// Gives where a folder really is. One that is absent is not looked for again, as a stranger's link may be there by then.
pub fn resolve(path: &Path) -> io::Result<PathBuf> {
    match check(path) {
        Ok(()) => path.canonicalize(),
        absent => unless_absent(absent).and_then(|()| std::path::absolute(path)),
    }
}

/// Makes a folder to mount on if need be. Whoever could put a link in its place could have `/etc` covered with their files.
///
/// A dead or frozen mount may be there, so its file system is asked nothing.
pub fn make_mount_point(path: &Path) -> io::Result<()> {
    let mut path = std::path::absolute(path)?;
    for _ in 0..LINKS_MAX {
        let parent = path.parent().unwrap_or(&path);
        unless_absent(check_way_to(parent).map(drop))?;
        let mut folders = DirBuilder::new();
        folders.mode(0o755).recursive(true).create(parent)?;
        let parent = check_way_to(parent)?;
        let point = parent.join(path.file_name().ok_or(ErrorKind::InvalidInput)?);
        _ = folders.recursive(false).create(&point);
        let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
        let found = statx(CWD, &point, flags, StatxFlags::TYPE | StatxFlags::UID)?;
        let is_link = FileType::from_raw_mode(found.stx_mode.into()).is_symlink();
        if is_link || check_one(&parent, false).is_err() {
            check_owner(&point, found.stx_uid)?;
        }
        if !is_link {
            return Ok(());
        }
        path = parent.join(fs::read_link(point)?);
    }
    Err(rustix::io::Errno::LOOP.into())
}

/// Makes the folder if need be, closes it to others if it is open to all as a new tmpfs is, and checks what it holds.
pub fn make_private_folder(path: &Path) -> io::Result<()> {
    unless_absent(check_way_to(path).map(drop))?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let folder = check_way_to(path)?;
    if check_one(&folder, false).is_err() {
        fs::set_permissions(&folder, Permissions::from_mode(0o700))?;
    }
    for entry in fs::read_dir(&folder)? {
        let entry = entry?;
        // The node's last incarnation may have left a dead mount.
        if let Ok(found) = entry.metadata() {
            check_owner(&entry.path(), found.uid())?;
        }
    }
    Ok(())
}

/// Keeps whatever this process and its children make from being writable by others.
pub fn restrict_umask() {
    let others_write = rustix::fs::Mode::from_raw_mode(0o022);
    rustix::process::umask(rustix::process::umask(others_write) | others_write);
}

fn unless_absent(checked: io::Result<()>) -> io::Result<()> {
    checked.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn check_way_to(path: &Path) -> io::Result<PathBuf> {
    follow(PathBuf::new(), &std::path::absolute(path)?, &mut 0)
}

/// Gives where `path` leads from `at`, without links.
fn follow(mut at: PathBuf, path: &Path, links: &mut u32) -> io::Result<PathBuf> {
    for component in path.components() {
        let next = at.join(component);
        if check_one(&next, true)?.is_symlink() {
            *links += 1;
            if *links > LINKS_MAX {
                return Err(rustix::io::Errno::LOOP.into());
            }
            at = follow(at, &fs::read_link(&next)?, links)?;
        } else {
            at = next;
        }
    }
    Ok(at)
}

/// A sticky folder such as `/var/tmp` may be on the way, since others cannot replace what is ours in it.
fn check_one(path: &Path, is_on_the_way: bool) -> io::Result<fs::Metadata> {
    let found = fs::symlink_metadata(path)?;
    check_owner(path, found.uid())?;
    let is_open = found.mode() & 0o022 != 0 && !found.is_symlink();
    let is_sticky = found.is_dir() && found.mode() & 0o1000 != 0;
    if is_open && !(is_sticky && is_on_the_way) {
        return refuse(
            path,
            "can be changed by other users, who could take the rack over; if none has, use `chmod go-w`",
        );
    }
    Ok(found)
}

/// Whoever called `sudo` may keep a rack in their own home.
fn check_owner(path: &Path, owner: u32) -> io::Result<()> {
    let called_sudo = std::env::var("SUDO_UID").is_ok_and(|caller| caller.parse() == Ok(owner));
    if owner == 0 || owner == rustix::process::geteuid().as_raw() || called_sudo {
        return Ok(());
    }
    refuse(path, &format!("belongs to user {owner}, who could take the rack over; choose a new folder"))
}

fn refuse<T>(path: &Path, complaint: &str) -> io::Result<T> {
    Err(io::Error::new(ErrorKind::PermissionDenied, format!("{} {complaint}", path.display())))
}
