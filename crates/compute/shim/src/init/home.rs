//! Gives a job a `$HOME` that it can write to, and that lasts: a folder of the rack's.

use std::fs::{self, DirBuilder};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use anyhow::ensure;
use sk_protocol::job::User;
use sk_protocol::storage::HOMES_NAME;

use super::privileges::create_for;
use crate::control::Launch;

/// Where the homes are if the rack has a folder there, and not in `/rack`.
pub const MOUNTED_HOMES: &str = "/home";

/// The user's name, if it had to be looked up before the root was changed.
pub struct EarlyName(Option<String>);

impl EarlyName {
    /// A look-up loads the libraries that `/etc/nsswitch.conf` names. Inside an image, root would so run the user's code.
    pub fn for_job(launch: &Launch) -> Self {
        Self(launch.program.image.is_some().then(|| name_of(&launch.user)))
    }
}

/// The caller's own home if that is on the rack or in a site folder. Otherwise the user's folder among the homes, which is made if need be.
pub fn find(launch: &Launch, EarlyName(name): EarlyName) -> anyhow::Result<PathBuf> {
    let is_lasting = |path: &Path| {
        path.starts_with("/rack")
            || launch.mounts.keys().chain(&launch.site_folders).any(|at| path.starts_with(at))
    };
    let inherited = launch.program.variable("HOME").map(Path::new);
    if let Some(home) = inherited.filter(|home| is_lasting(home) && is_folder_of(home, launch.user.uid)) {
        return Ok(home.into());
    }
    let is_mounted = launch.mounts.contains_key(Path::new(MOUNTED_HOMES));
    let homes = &if is_mounted { MOUNTED_HOMES.into() } else { Path::new("/rack").join(HOMES_NAME) };
    let home = homes.join(name.unwrap_or_else(|| name_of(&launch.user)));
    if !is_folder_of(&home, launch.user.uid) {
        rustix::process::umask(rustix::fs::Mode::empty());
        // Another job may have been quicker.
        _ = DirBuilder::new().mode(0o755).create(homes);
        if is_folder_of(homes, 0) {
            _ = create_for(&launch.user, || DirBuilder::new().mode(0o700).create(&home));
        }
    }
    // Anybody may make folders in `/rack`, and whoever owned these could plant a `.bashrc`.
    ensure!(is_folder_of(homes, 0), "{} must be a folder of root's", homes.display());
    ensure!(is_folder_of(&home, launch.user.uid), "{} must be a folder of yours", home.display());
    Ok(home)
}

/// From this node's accounts, since a name that the caller gave could be another's.
fn name_of(user: &User) -> String {
    let account = nix::unistd::User::from_uid(user.uid.into()).ok().flatten();
    account.map_or(user.uid.to_string(), |account| account.name)
}

fn is_folder_of(path: &Path, uid: u32) -> bool {
    fs::symlink_metadata(path).is_ok_and(|found| found.is_dir() && found.uid() == uid)
}
