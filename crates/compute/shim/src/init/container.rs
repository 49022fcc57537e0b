//! Gives a job an unpacked image among the rack's files as its root, in place of the node's system.
//!
//! The image is a user's, and may change while root mounts it. So it is opened with that user's rights, no link in it is
//! followed, and every mount point is made in a tmpfs of our own, into which the image's entries are bound.

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr};
use std::fs::{self, File};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{CWD, Dir, FileType, Mode, OFlags, ResolveFlags, fstat, openat};
use rustix::mount::{MountFlags, MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use sk_manifest::{ImageEntry, Seed};
use sk_sys::file_handle::locate_fuse_inode;

use super::privileges;
use crate::control::Launch;
use crate::sandbox::mounts::{Access, bind_open, make_read_only};
use crate::sandbox::{CONTAINER_IMAGE_DIR, IMAGE_DIR, in_image};

/// These stay as any job has them.
const KEPT: [&str; 12] = [
    "/dev",
    "/proc",
    "/rack",
    "/run",
    "/sys",
    "/tmp",
    "/var/tmp",
    "/etc/group",
    "/etc/hostname",
    "/etc/hosts",
    "/etc/passwd",
    "/etc/resolv.conf",
];
/// Each entry of a folder that has something kept below it takes a mount.
const ENTRIES_MAX: usize = 1000;
const PLACE: OFlags = OFlags::PATH.union(OFlags::CLOEXEC);

/// Call it once the job's usual root is complete. A resumed job's image is the one in its `seed`, wherever its path now leads.
pub fn replace_root(image: &Path, seed: Option<&Seed>, launch: &Launch) -> anyhow::Result<()> {
    let usual = File::open(IMAGE_DIR)?;
    let locate = |path: &Path| {
        sk_sys::paths::locate(&usual, path, ResolveFlags::IN_ROOT | ResolveFlags::NO_MAGICLINKS)
    };
    let named = privileges::as_user(&launch.user, || Ok(locate(image)?));
    let image = match seed.and_then(|it| it.container_image) {
        None => named?,
        Some(saved) => find_again(saved, named.ok(), launch).context("it has been removed")?,
    };
    ensure!(
        fstat(&image)?.st_dev == fstat(locate("/rack".as_ref())?)?.st_dev,
        "it is not among the rack's files"
    );
    bind_open(image.as_fd(), CONTAINER_IMAGE_DIR.as_ref(), Access::ReadOnly)?;

    let mut paths: Vec<_> =
        KEPT.map(Path::new).into_iter().chain(launch.mounts.keys().map(PathBuf::as_path)).collect();
    paths.push(&launch.rack_dir);
    paths.sort();
    paths.dedup_by(|later, earlier| later.starts_with(earlier));
    let mut kept = BTreeMap::new();
    for (path, place) in paths.into_iter().filter_map(|path| Some((path, locate(path).ok()?))) {
        let copy =
            OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC | OpenTreeFlags::AT_RECURSIVE;
        kept.insert(path, open_tree(place, "", copy | OpenTreeFlags::AT_EMPTY_PATH)?);
    }

    rustix::mount::mount("image", IMAGE_DIR, "tmpfs", MountFlags::NOSUID | MountFlags::NODEV, c"mode=0755")?;
    rustix::process::umask(Mode::from_bits_truncate(0o022));
    for (path, tree) in &kept {
        let target = in_image(path);
        fs::create_dir_all(target.parent().expect("it is below the root"))?;
        make_mount_point(&target, tree)?;
        move_mount(tree, "", CWD, target, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?;
    }
    let kept: Vec<_> = kept.into_keys().collect();
    // Older checkpoints list no entries.
    match seed.map(|it| &it.image_entries).filter(|entries| !entries.is_empty()) {
        Some(entries) => restore(&image, entries, &kept, launch)?,
        None => mirror(&image, "/".as_ref(), &kept, launch)?,
    }
    Ok(make_read_only(IMAGE_DIR.as_ref())?)
}

/// Finds a saved inode that still has a name. `named` is what its old path leads to.
pub(super) fn find_again(number: u64, named: Option<OwnedFd>, launch: &Launch) -> Option<OwnedFd> {
    named.filter(|it| fstat(it).is_ok_and(|it| it.st_ino == number)).or_else(|| {
        let found = locate_fuse_inode(File::open(&launch.files).ok()?.as_fd(), number).ok();
        found.filter(|it| fstat(it).is_ok_and(|it| it.st_nlink > 0))
    })
}

/// Binds what the job had of its image on its last node.
fn restore(
    image: &OwnedFd,
    entries: &[(CString, ImageEntry)],
    kept: &[&Path],
    launch: &Launch,
) -> anyhow::Result<()> {
    let entries: BTreeMap<_, _> =
        entries.iter().map(|(path, entry)| (Path::new(OsStr::from_bytes(path.to_bytes())), entry)).collect();
    for (&path, &entry) in &entries {
        let (inner, target) = (path.strip_prefix("/")?, in_image(path));
        if kept.iter().any(|it| path.starts_with(it)) {
            continue;
        }
        // Root makes its folders, which must lie in no link and no mount.
        let is_below_another = path.ancestors().skip(1).any(|above| entries.contains_key(above));
        let is_plain = inner.components().all(|part| matches!(part, Component::Normal(_)));
        ensure!(is_plain && !is_below_another, "its {} cannot be an entry", path.display());
        fs::create_dir_all(target.parent().expect("it is below the root"))?;
        match *entry {
            ImageEntry::Link(ref link) => rustix::fs::symlink(link, target)?,
            ImageEntry::Folder(number) | ImageEntry::File(number) => {
                let rules = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
                let named =
                    privileges::as_user(&launch.user, || Ok(sk_sys::paths::locate(image, inner, rules)?));
                let source = find_again(number, named.ok(), launch)
                    .with_context(|| format!("its {} has been renamed", path.display()))?;
                add_entry(&source, path, kept, launch)?;
            }
        }
    }
    Ok(())
}

/// Binds what one of the image's folders holds, entry by entry where something `kept` lies below.
fn mirror(folder: &OwnedFd, at: &Path, kept: &[&Path], launch: &Launch) -> anyhow::Result<()> {
    let listed = privileges::as_user(&launch.user, || {
        Ok(Dir::new(openat(folder, ".", OFlags::DIRECTORY | OFlags::CLOEXEC, Mode::empty())?)?)
    });
    for (count, entry) in listed.with_context(|| format!("cannot list its {}", at.display()))?.enumerate() {
        ensure!(count < ENTRIES_MAX, "its {} has over {ENTRIES_MAX} entries", at.display());
        let entry = entry?;
        let name = OsStr::from_bytes(entry.file_name().to_bytes());
        let path = at.join(name);
        if name == "." || name == ".." || kept.contains(&path.as_path()) {
            continue;
        }
        add_entry(&openat(folder, name, PLACE | OFlags::NOFOLLOW, Mode::empty())?, &path, kept, launch)?;
    }
    Ok(())
}

fn add_entry(source: &OwnedFd, path: &Path, kept: &[&Path], launch: &Launch) -> anyhow::Result<()> {
    let (target, leads_to_kept) = (in_image(path), kept.iter().any(|it| it.starts_with(path)));
    match FileType::from_raw_mode(fstat(source)?.st_mode) {
        FileType::Directory if leads_to_kept => mirror(source, path, kept, launch)?,
        _ if leads_to_kept => anyhow::bail!("its {} is no folder", path.display()),
        FileType::Symlink => rustix::fs::symlink(rustix::fs::readlinkat(source, "", Vec::new())?, target)?,
        FileType::Directory | FileType::RegularFile => {
            make_mount_point(&target, source)?;
            bind_open(source.as_fd(), &target, Access::ReadOnly)?;
        }
        _ => {}
    }
    Ok(())
}

/// It fails if the name is taken, as by a link from a folder that has listed that name twice.
fn make_mount_point(target: &Path, source: &OwnedFd) -> std::io::Result<()> {
    match FileType::from_raw_mode(fstat(source)?.st_mode) {
        FileType::Directory => fs::create_dir(target),
        _ => File::create_new(target).map(drop),
    }
}
