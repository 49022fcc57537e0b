//! The folders of a compute machine to which jobs may write.
//!
//! One may be on a file server that has hung, and only the jobs that use it may wait for that. So nothing here looks into a
//! site folder, or asks for its attributes. The mount table and the listing of its parent say all that we need.

use std::fs;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use sk_fuse::{Place, all_places_in};
use sk_protocol::config::RackConfig;

use super::{NOT_FROM_HOST, in_image, is_plain};

const MOUNT_TABLE: &str = "/proc/thread-self/mountinfo";
/// File systems that need no server, though they have no device either.
const LOCAL_KINDS: [&str; 5] = ["overlay", "ramfs", "rootfs", "tmpfs", "zfs"];

/// Refuses paths that could work on no machine.
pub fn check_paths(config: &RackConfig) -> anyhow::Result<()> {
    let mut taken: Vec<&Path> = NOT_FROM_HOST.iter().map(Path::new).collect();
    taken.extend(config.mounts.keys().map(|path| path.as_path()));
    for path in config.site_folders.keys() {
        let name = path.display();
        ensure!(is_plain(path), "[site_folders] has \"{name}\"; write the absolute path of a folder below /");
        if let Some(other) = taken.iter().find(|other| path.starts_with(other) || other.starts_with(path)) {
            bail!(
                "[site_folders] has {name}, which overlaps {}, where jobs see another folder",
                other.display()
            );
        }
        taken.push(path);
    }
    Ok(())
}

/// Refuses those that cannot work on this machine.
pub fn check_machine(config: &RackConfig) -> anyhow::Result<()> {
    let (table, kinds) = (fs::read(MOUNT_TABLE)?, fs::read_to_string("/proc/filesystems")?);
    // The kernel's list has `nodev` in front of all other kinds. `fuseblk` has a device, and a server too.
    let is_on_disk =
        |kind: &str| kind != "fuseblk" && kinds.lines().any(|it| it.strip_prefix('\t') == Some(kind));
    for path in config.site_folders.keys() {
        let check = || {
            let from_the_top: Vec<_> = path.ancestors().collect();
            for pair in from_the_top.windows(2).rev() {
                let (step, parent) = (pair[0], pair[1]);
                if let Some(Place { kind, directory, .. }) = mount_of(&table, parent) {
                    ensure!(
                        is_on_disk(&kind) || LOCAL_KINDS.contains(&kind.as_str()),
                        "it lies within {0} ({kind}), and no job could start while that hangs; name {0} itself",
                        directory.display()
                    );
                }
                let entry = fs::read_dir(parent)?.flatten().find(|entry| entry.path() == step);
                let kind = entry.context("this machine has no such folder")?.file_type()?;
                ensure!(
                    !kind.is_symlink(),
                    "{} is a link; name the folder to which it leads",
                    step.display()
                );
                ensure!(kind.is_dir(), "{} is no folder", step.display());
            }
            ensure!(mount_of(&table, path).is_none_or(|it| it.is_writable()), "it is mounted read-only");
            Ok(())
        };
        check().with_context(|| format!("[site_folders] in rack.toml has {}", path.display()))?;
    }
    Ok(())
}

/// For a folder that has been bound into the image. What is mounted below it stays read-only.
pub fn make_writable(path: &Path) -> anyhow::Result<()> {
    match mount_of(&fs::read(MOUNT_TABLE)?, path).filter(Place::is_writable) {
        Some(hosts) => Ok(hosts.set_writable(&in_image(path), true)?),
        None => Ok(()),
    }
}

fn mount_of(table: &[u8], path: &Path) -> Option<Place> {
    let above = all_places_in(table).filter(|place| path.starts_with(&place.directory));
    above.max_by_key(|place| place.directory.components().count())
}

#[cfg(test)]
mod tests {
    use sk_protocol::config::Sharing;

    use super::*;

    #[test]
    fn a_site_folder_cannot_overlap_what_jobs_see_in_its_place() {
        let check = |paths: &[&str]| {
            let mut config = RackConfig::default();
            config.mounts.insert("/srv/data".into(), "data".into());
            config.site_folders.extend(paths.iter().map(|&path| (path.into(), Sharing::Shared)));
            check_paths(&config)
        };
        assert!(check(&["/home/", "/srv/database", "/var/lib/site"]).is_ok());
        for path in ["", "/", "home", "/home/../tmp", "/tmp/a", "/var", "/rack", "/srv", "/srv/data/a"] {
            assert!(check(&[path]).is_err(), "{path}");
        }
        assert!(check(&["/home", "/home/a"]).is_err());
    }
}
