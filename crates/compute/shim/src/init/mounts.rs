//! Shows a job the rack's folders of `[mounts]`. A moved or resumed job keeps those that it began with, whatever this node's
//! settings say, or else the node declines it.

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use rustix::fs::{Mode, OFlags, ResolveFlags};
use rustix::io::Errno;
use rustix::mount::MountFlags;
use sk_manifest::{ImageEntry, Seed};
use sk_protocol::storage::HOMES_NAME;

use super::home::MOUNTED_HOMES;
use super::saved_inodes::{Saved, may_have_been_replaced};
use crate::container_image::{is_top, mount_points};
use crate::control::Launch;
use crate::sandbox::mounts::{Access, bind_open, make_read_only};
use crate::sandbox::{IMAGE_DIR, in_image};

/// For a job that starts from its beginning. Gives the warnings for its user.
pub fn bind_named(launch: &Launch) -> anyhow::Result<Vec<String>> {
    let mut warnings = Vec::new();
    for (path, folder) in &launch.mounts {
        let failure = format!("cannot put the rack's folder {} at {}", folder.display(), path.display());
        match reach_rack_folder(&launch.files, folder, Some(mode_for(folder, path))) {
            // A user may have put a link or a file there, which must not fail everybody's jobs.
            Err(Errno::LOOP | Errno::NOTDIR) => {
                warnings.push(format!("warning: {failure}, since a link or a file is in its way"));
                close(path)
            }
            found => found.map_err(Into::into).and_then(|found| bind_writable(found, &in_image(path))),
        }
        .context(failure)?;
    }
    Ok(warnings)
}

/// A node cannot decline a job's steps without ending the job. So for those, a path that it cannot show as the job's first
/// node does is closed or missing, and only a task that uses it fails.
pub fn bind_earlier(launch: &Launch, seed: &Seed) -> anyhow::Result<()> {
    let is_for_steps = launch.shared_root.is_some();
    let own = mount_points(&launch.mounts, Some(seed));
    for path in launch.mounts.keys().filter(|path| !own.contains(*path)) {
        // The node's image leaves out what the machine has there. A job with an image of its own never saw that.
        let hides_nothing = fs::read_dir(path)
            .map_or_else(|error| error.kind() == ErrorKind::NotFound, |mut entries| entries.next().is_none());
        ensure!(
            hides_nothing || launch.program.image.is_some() || is_for_steps,
            "it began with the machine's own {}, where this node's [mounts] has a folder of the rack's",
            path.display()
        );
        close(path)?;
    }
    for path in &own {
        let rules = ResolveFlags::IN_ROOT | ResolveFlags::NO_SYMLINKS;
        let has_place = sk_sys::paths::locate(File::open(IMAGE_DIR)?, path, rules).is_ok();
        if !has_place && is_for_steps {
            continue;
        }
        ensure!(
            has_place,
            "it has a folder of the rack's at {}, which neither this node's [mounts] nor its machine has",
            path.display()
        );
        let failure = || format!("cannot give it its folder at {}", path.display());
        if !bind_earlier_folder(seed, path, launch).with_context(failure)? {
            close(path).with_context(failure)?;
        }
    }
    Ok(())
}

/// Puts an empty folder there, which only root can list.
fn close(path: &Path) -> anyhow::Result<()> {
    let target = in_image(path);
    Ok(cover(&target, || Ok(rustix::fs::chmod(&target, Mode::empty())?))?)
}

/// Gives this job a read-only folder of its own, with what `fill` puts there.
pub fn cover(folder: &Path, fill: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    rustix::mount::mount("cover", folder, "tmpfs", MountFlags::empty(), c"mode=0755")?;
    fill()?;
    make_read_only(folder)
}

fn bind_writable(folder: OwnedFd, target: &Path) -> anyhow::Result<()> {
    Ok(bind_open(folder.as_fd(), target, Access::Writable)?)
}

/// Binds the folder that a resumed job had at `path`, and never another that has its name by now.
///
/// Gives false if that has been removed, or if the job had none.
fn bind_earlier_folder(seed: &Seed, path: &Path, launch: &Launch) -> anyhow::Result<bool> {
    let bind = |found| bind_writable(found, &in_image(path));
    let (folder, reach) = (launch.mounts.get(path).map(PathBuf::as_path), |folder| {
        reach_rack_folder(&launch.files, folder, None)
    });
    let entry = seed.image_entries.iter().find(|(at, _)| OsStr::from_bytes(at.to_bytes()) == path);
    match (entry, folder) {
        (Some(&(_, ImageEntry::Folder(number))), _) => {
            let named = folder.and_then(|folder| reach(folder).ok());
            Ok(Saved::Folder(number).bind(&launch.files, named, bind)?.is_some())
        }
        (_, Some(folder)) if !seed.lists_entries || is_top(folder) => {
            bind(reach(folder)?)?;
            ensure!(
                !may_have_been_replaced(&launch.files, folder, launch.submitted.unwrap_or_default())?,
                "it may have been replaced since the job began, and a checkpoint from before protocol version 14 \
                 does not say which folder the job had"
            );
            Ok(true)
        }
        _ => Ok(false),
    }
}

/// Like `/tmp`, until an operator says otherwise. But among the homes, one user could then take another's name.
fn mode_for(folder: &Path, path: &Path) -> Mode {
    let holds_homes =
        path == Path::new(MOUNTED_HOMES) || folder.iter().find(|&it| it != "/") == Some(HOMES_NAME.as_ref());
    Mode::from_bits_truncate(if holds_homes { 0o755 } else { 0o1777 })
}

/// With a `mode`, it makes the folder if that is missing. Users may own its parents, so no link is followed on the way.
fn reach_rack_folder(files: &Path, folder: &Path, mode: Option<Mode>) -> rustix::io::Result<OwnedFd> {
    let mut reached = rustix::fs::open(files, OFlags::CLOEXEC, Mode::empty())?;
    for name in folder.strip_prefix("/").unwrap_or(folder) {
        let open = || {
            let resolve = ResolveFlags::BENEATH | ResolveFlags::NO_SYMLINKS;
            let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC;
            rustix::fs::openat2(&reached, name, flags, Mode::empty(), resolve)
        };
        let next = open().or_else(|error| {
            let mode = mode.ok_or(error)?;
            rustix::process::umask(Mode::empty());
            // Another job may have been quicker.
            _ = rustix::fs::mkdirat(&reached, name, mode);
            open()
        });
        reached = next?;
    }
    Ok(reached)
}
