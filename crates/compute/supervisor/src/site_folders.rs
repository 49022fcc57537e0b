//! Keeps checkpoints and moves right for a job that may write to its machine's own folders, such as an NFS mount.
//!
//! No file system of ours hears what a job does there. So while a standby checkpoint may exist, the job's own mounts of those
//! folders are *sealed*, which is to say read-only. The kernel refuses to seal a mount through which anything could still be
//! written, and then refuses every change with `EROFS`. A call that gets this error voids the checkpoint, and is made again
//! once the seal is off (`tracer/site_changes.rs`). A way to make changes that we do not know of can only fail.

use std::collections::HashSet;
use std::ffi::{CStr, OsStr};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use rustix::io::Errno;
use sk_fuse::{Place, all_places_in};
use sk_manifest::Refusal;

use crate::identity::Identity;

const LOCKED_FILES_MAX: usize = 4096;

#[derive(Clone, Debug)]
pub struct SiteFolder {
    /// As the job sees it.
    pub path: PathBuf,
    /// As we see it.
    pub mount: PathBuf,
    /// Every compute machine has the same files there.
    pub is_shared: bool,
}

pub struct SiteFolders {
    all: Vec<SiteFolder>,
    /// The mounts that we have made read-only.
    sealed: Vec<Place>,
    /// The devices and numbers of the files on which the job has used `flock`. `None` stands for too many.
    locked: Option<HashSet<(u64, u64)>>,
}

impl SiteFolders {
    pub fn new(all: Vec<SiteFolder>) -> Self {
        Self { all, sealed: Vec::new(), locked: Some(HashSet::new()) }
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn is_sealed(&self) -> bool {
        !self.sealed.is_empty()
    }

    /// For a path as the job sees it.
    pub fn contain(&self, path: &CStr) -> bool {
        self.all.iter().any(|folder| Path::new(OsStr::from_bytes(path.to_bytes())).starts_with(&folder.path))
    }

    /// The same, but for the site folders themselves, which cannot be renamed.
    pub fn have_below(&self, path: &CStr) -> bool {
        self.contain(path)
            && self.all.iter().all(|folder| folder.path != Path::new(OsStr::from_bytes(path.to_bytes())))
    }

    /// For one of our links in `/proc`. It does not touch the file system.
    pub fn contain_target_of(&self, link: &Path) -> bool {
        !self.is_empty()
            && link
                .read_link()
                .is_ok_and(|target| self.all.iter().any(|folder| target.starts_with(&folder.mount)))
    }

    /// We cannot tell whether the job has left files in a folder that no other machine has.
    pub fn refuse_if_any_is_local(&self) -> Result<(), Refusal> {
        self.all.iter().find(|folder| !folder.is_shared).map_or(Ok(()), |SiteFolder { path, .. }| {
            Err(Refusal::Lasting(format!(
                "it may have files in {}, which is local to its machine",
                path.display()
            )))
        })
    }

    /// Call it while the job is frozen. After a refusal, the seals are as they were.
    pub fn seal(&mut self) -> Result<(), Refusal> {
        if self.is_empty() || self.is_sealed() {
            return Ok(());
        }
        let table = std::fs::read("/proc/self/mountinfo")?;
        for SiteFolder { path, mount, .. } in self.all.clone() {
            let topmost = all_places_in(&table).filter(|place| place.directory == mount).last();
            let Some(place) = topmost.filter(Place::is_writable) else { continue };
            if let Err(error) = place.set_writable(&mount, false) {
                self.unseal()?;
                return Err(match error {
                    Errno::BUSY => Refusal::NotNow(format!(
                        "it has a file in {} open or mapped for writing, or its output goes there",
                        path.display()
                    )),
                    _ => io::Error::from(error).into(),
                });
            }
            self.sealed.push(place);
        }
        Ok(())
    }

    pub fn unseal(&mut self) -> io::Result<()> {
        self.sealed.drain(..).try_for_each(|place| Ok(place.set_writable(&place.directory, true)?))
    }

    /// A mapping keeps such a lock after the file's descriptor has been closed, and then nothing shows it.
    pub fn note_flock(&mut self, link: &Path) {
        let file = Identity::of(link).ok().map(|found| (found.device, found.number));
        self.locked.take_if(|locked| file.is_none() || locked.len() == LOCKED_FILES_MAX);
        self.locked.iter_mut().for_each(|locked| locked.extend(file));
    }

    pub fn may_be_locked(&self, link: &Path) -> io::Result<bool> {
        let found = Identity::of(link)?;
        Ok(self.locked.as_ref().is_none_or(|locked| locked.contains(&(found.device, found.number))))
    }
}
