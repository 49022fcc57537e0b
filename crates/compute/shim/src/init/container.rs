//! Gives a job an unpacked image among the rack's files as its root, in place of the node's system.
//!
//! The image is a user's, and may change while root mounts it. So it is opened with that user's rights, no link in it is
//! followed, and every mount point is made in a tmpfs of our own, into which the image's entries are bound.

use std::collections::BTreeMap;
use std::ffi::{CString, OsStr};
use std::fs::{self, File};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{AtFlags, CWD, Dir, FileType, Mode, OFlags, ResolveFlags, StatxFlags, fstat, openat, statx};
use rustix::mount::{MountFlags, MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use sk_manifest::{ImageEntry, Seed};

use super::privileges;
use super::saved_inodes::Saved;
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
///
/// Gives the files that it has bound. The job keeps each, even if it is replaced, for as long as this stays open.
pub fn replace_root(image: &Path, seed: Option<&Seed>, launch: &Launch) -> anyhow::Result<Vec<File>> {
    let usual = File::open(IMAGE_DIR)?;
    let locate = |path: &Path| {
        sk_sys::paths::locate(&usual, path, ResolveFlags::IN_ROOT | ResolveFlags::NO_MAGICLINKS)
    };
    let named = privileges::as_user(&launch.user, || Ok(locate(image)?));
    let bind = |image: OwnedFd| {
        ensure!(
            fstat(&image)?.st_dev == fstat(locate("/rack".as_ref())?)?.st_dev,
            "it is not among the rack's files"
        );
        bind_open(image.as_fd(), CONTAINER_IMAGE_DIR.as_ref(), Access::ReadOnly)?;
        Ok(image)
    };
    let image = match seed.and_then(|it| it.container_image) {
        None => bind(named?)?,
        Some(saved) => {
            Saved::Folder(saved).bind(&launch.files, named.ok(), bind)?.context("it has been removed")?
        }
    };

    let mount_points = crate::container_image::mount_points(&launch.mounts, seed);
    let mut paths: Vec<_> =
        KEPT.map(Path::new).into_iter().chain(mount_points.iter().map(PathBuf::as_path)).collect();
    paths.extend(launch.site_folders.iter().chain([&launch.rack_dir]).map(PathBuf::as_path));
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
    let files = match seed.map(|it| &it.image_entries).filter(|entries| !entries.is_empty()) {
        Some(entries) => restore(&image, entries, &kept, launch)?,
        None => mirror(&image, "/".as_ref(), &kept, launch)?,
    };
    make_read_only(IMAGE_DIR.as_ref())?;
    Ok(files)
}

/// Binds what the job had of its image on its last node. An entry that is gone is left out, since the job could not have used it there either.
fn restore(
    image: &OwnedFd,
    entries: &[(CString, ImageEntry)],
    kept: &[&Path],
    launch: &Launch,
) -> anyhow::Result<Vec<File>> {
    let mut files = Vec::new();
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
        let saved = match *entry {
            ImageEntry::Link(ref link) => {
                rustix::fs::symlink(link, target)?;
                continue;
            }
            ImageEntry::Folder(number) => Saved::Folder(number),
            ImageEntry::File(number) => Saved::File(number),
        };
        let rules = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
        let named = privileges::as_user(&launch.user, || Ok(sk_sys::paths::locate(image, inner, rules)?));
        let bound = saved.bind(&launch.files, named.ok(), |source| add_entry(&source, path, kept, launch));
        files.extend(
            bound.with_context(|| format!("cannot find its {}", path.display()))?.into_iter().flatten(),
        );
    }
    Ok(files)
}

/// Binds what one of the image's folders holds, entry by entry where something `kept` lies below.
fn mirror(folder: &OwnedFd, at: &Path, kept: &[&Path], launch: &Launch) -> anyhow::Result<Vec<File>> {
    let mut files = Vec::new();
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
        let source = openat(folder, name, PLACE | OFlags::NOFOLLOW, Mode::empty())?;
        files.extend(add_entry(&source, &path, kept, launch)?);
    }
    Ok(files)
}

fn add_entry(source: &OwnedFd, path: &Path, kept: &[&Path], launch: &Launch) -> anyhow::Result<Vec<File>> {
    let (target, leads_to_kept) = (in_image(path), kept.iter().any(|it| it.starts_with(path)));
    let mut files = Vec::new();
    match FileType::from_raw_mode(fstat(source)?.st_mode) {
        FileType::Directory if leads_to_kept => return mirror(source, path, kept, launch),
        _ if leads_to_kept => anyhow::bail!("its {} is no folder", path.display()),
        FileType::Symlink => rustix::fs::symlink(rustix::fs::readlinkat(source, "", Vec::new())?, target)?,
        kind @ (FileType::Directory | FileType::RegularFile) => {
            if kind == FileType::RegularFile {
                let link = format!("/proc/self/fd/{}", source.as_raw_fd());
                files.push(File::open(link).with_context(|| format!("cannot open its {}", path.display()))?);
            }
            make_mount_point(&target, source)?;
            // A resume tries again.
            bind_open(source.as_fd(), &target, Access::ReadOnly)
                .inspect_err(|_| _ = fs::remove_dir(&target).or_else(|_| fs::remove_file(&target)))?;
        }
        _ => {}
    }
    Ok(files)
}

/// It fails if the name is taken, as by a link from a folder that has listed that name twice.
fn make_mount_point(target: &Path, source: &OwnedFd) -> std::io::Result<()> {
    // A site folder's server may have hung.
    let found = statx(source, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE)?;
    match FileType::from_raw_mode(found.stx_mode.into()) {
        FileType::Directory => fs::create_dir(target),
        _ => File::create_new(target).map(drop),
    }
}
