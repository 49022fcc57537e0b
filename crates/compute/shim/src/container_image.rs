//! Follows a job's container image, its entries and the folders of `[mounts]` by their inode numbers. Users update them by turning a link or swapping folders.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CString, OsStr};
use std::fs;
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::fs::{AtFlags, CWD, FileType, Statx, StatxAttributes, StatxFlags, readlinkat, statx};
use sk_manifest::{ImageEntry, Manifest, Seed};
use sk_protocol::steps::Root;

use crate::sandbox::{CONTAINER_IMAGE_DIR, IMAGE_DIR, in_image};

/// The inodes that this job's root is made of, for the job's parts on other nodes.
pub fn root() -> io::Result<Root> {
    let mut manifest = Manifest::default();
    describe(&mut manifest)?;
    Ok(Root { image_inode: manifest.container_image, entries: manifest.image_entries, ..Root::default() })
}

/// Such a part finds those inodes as a resumed job does. It has no use for a seed's processes and clocks.
pub fn seed_for(root: &Root) -> Seed {
    Seed {
        first_process: 0,
        pids: Default::default(),
        clocks: Default::default(),
        container_image: root.image_inode,
        image_entries: root.entries.clone(),
        lists_entries: true,
        script_time: None,
        mount_points: None,
    }
}

/// It sends the rack's files no request.
fn look_at(path: &Path) -> io::Result<Statx> {
    let flags = AtFlags::STATX_DONT_SYNC | AtFlags::SYMLINK_NOFOLLOW;
    Ok(statx(CWD, path, flags, StatxFlags::INO | StatxFlags::TYPE)?)
}

fn is_mounted(found: &Statx) -> bool {
    found.stx_attributes.contains(StatxAttributes::MOUNT_ROOT)
}

/// The paths at which a job has a folder of `[mounts]`, or a closed one in its place. `mounts` are this node's.
///
/// A `seed` from before version 16 does not list them. Nothing marks them among the entries of a container image, and older
/// ones have no entry for the rack's top folder, or none at all.
pub fn mount_points(mounts: &BTreeMap<PathBuf, PathBuf>, seed: Option<&Seed>) -> BTreeSet<PathBuf> {
    let as_path = |path: &CString| PathBuf::from(OsStr::from_bytes(path.to_bytes()));
    match seed {
        Some(Seed { mount_points: Some(paths), .. }) => paths.iter().map(as_path).collect(),
        Some(seed) if seed.lists_entries => {
            let listed = seed.image_entries.iter().map(|(path, _)| as_path(path));
            let tops = mounts.iter().filter(|(_, folder)| is_top(folder)).map(|(path, _)| path.clone());
            listed
                .filter(|path| seed.container_image.is_none() || mounts.contains_key(path))
                .chain(tops)
                .collect()
        }
        _ => mounts.keys().cloned().collect(),
    }
}

/// For a folder as `[mounts]` names it.
pub fn is_top(folder: &Path) -> bool {
    folder.iter().all(|name| name == "/")
}

/// Notes the folders of `[mounts]`, for a job with no image.
fn describe_mounts(manifest: &mut Manifest) -> io::Result<()> {
    let files = look_at(&in_image("/rack"))?;
    for place in sk_fuse::places_of((files.stx_dev_major, files.stx_dev_minor))? {
        if let Ok(inner) = place.directory.strip_prefix(IMAGE_DIR)
            && inner != Path::new("rack")
        {
            let path = CString::new(Path::new("/").join(inner).as_os_str().as_bytes())?;
            manifest.image_entries.push((path, ImageEntry::Folder(look_at(&place.directory)?.stx_ino)));
        }
    }
    Ok(())
}

/// Notes the image that pid 1 has mounted, if the job has one, and the rack's folders that its root shows.
pub fn describe(manifest: &mut Manifest) -> io::Result<()> {
    let image = look_at(CONTAINER_IMAGE_DIR.as_ref())?;
    if !is_mounted(&image) {
        return describe_mounts(manifest);
    }
    manifest.container_image = Some(image.stx_ino);
    // Only pid 1's own tmpfs is searched, which holds the links and the mount points.
    let mut folders = vec![Path::new("/").to_owned()];
    while let Some(folder) = folders.pop() {
        for entry in fs::read_dir(in_image(&folder))? {
            let path = folder.join(entry?.file_name());
            let found = look_at(&in_image(&path))?;
            let is_racks =
                (found.stx_dev_major, found.stx_dev_minor) == (image.stx_dev_major, image.stx_dev_minor);
            let entry = match FileType::from_raw_mode(found.stx_mode.into()) {
                FileType::Symlink => ImageEntry::Link(readlinkat(CWD, in_image(&path), Vec::new())?),
                FileType::Directory if is_racks => ImageEntry::Folder(found.stx_ino),
                FileType::RegularFile if is_racks => ImageEntry::File(found.stx_ino),
                FileType::Directory if !is_mounted(&found) => {
                    folders.push(path);
                    continue;
                }
                _ => continue,
            };
            manifest.image_entries.push((CString::new(path.as_os_str().as_bytes())?, entry));
        }
    }
    Ok(())
}
