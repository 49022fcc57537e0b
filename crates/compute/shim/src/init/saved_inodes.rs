//! Gives a moved or resumed job the very folders and files that were bound into its root, whatever has their names by now.

use std::fs::{self, File};
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use rustix::fs::{FileType, Mode, OFlags, fstat, openat};
use sk_protocol::job::Timestamp;
use sk_sys::file_handle::locate_fuse_inode;
use sk_sys::rack_files::locate_folder;
use sk_sys::stand_in::{Role, StandIn};

/// A folder that keeps being renamed is chased for so long. Then the node declines the job.
const PATIENCE: Duration = Duration::from_secs(5);
const PAUSE: Duration = Duration::from_millis(5);

#[derive(Clone, Copy)]
pub enum Saved {
    Folder(u64),
    File(u64),
}

impl Saved {
    /// Finds the inode among the rack's `files`, and gives it to `bind`. Returns nothing only if it is known to be gone.
    ///
    /// `named` is what its old path leads to. `bind` is called again if it fails, as it does if a rename has just come between.
    pub fn bind<T>(
        self,
        files: &Path,
        named: Option<OwnedFd>,
        mut bind: impl FnMut(OwnedFd) -> anyhow::Result<T>,
    ) -> anyhow::Result<Option<T>> {
        let (Self::Folder(number) | Self::File(number)) = self;
        let named = named.filter(|it| fstat(it).is_ok_and(|it| it.st_ino == number));
        if let Some(Ok(bound)) = named.map(&mut bind) {
            return Ok(Some(bound));
        }
        let (files, began) = (File::open(files)?, Instant::now());
        loop {
            match self.find(&files).and_then(|found| found.map(&mut bind).transpose()) {
                Err(_) if began.elapsed() < PATIENCE => std::thread::sleep(PAUSE),
                outcome => return outcome,
            }
        }
    }

    fn find(self, files: &File) -> anyhow::Result<Option<OwnedFd>> {
        match self {
            Self::Folder(number) => match locate_folder(files.as_fd(), number) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
                located => located
                    .and_then(|()| locate_fuse_inode(files.as_fd(), number))
                    .map(Some)
                    .context("it is being renamed"),
            },
            Self::File(number) => {
                // Linux mounts only a file that has a name. This one is seen by no other thread.
                let name = format!(".splitkernel-image-entry-{number}");
                let folder = files.metadata()?.ino();
                StandIn { folder, name: (&name).into(), role: Role::File(number) }.send(files.as_fd())?;
                let found =
                    openat(files, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
                // An empty folder stands in for an inode that is gone.
                let is_file = FileType::from_raw_mode(fstat(&found)?.st_mode) == FileType::RegularFile;
                Ok(is_file.then_some(found))
            }
        }
    }
}

/// Whether the path `folder` below `top` may have led elsewhere at that time. It is for checkpoints that name no inode.
///
/// Giving a folder its name sets its change time and its parent's.
pub fn may_have_been_replaced(top: &Path, folder: &Path, since: Timestamp) -> io::Result<bool> {
    let has_changed = |path: &Path| {
        let found = fs::symlink_metadata(path)?;
        io::Result::Ok(found.ctime() * 1000 + found.ctime_nsec() / 1_000_000 >= since.0 as i64)
    };
    let mut path = top.to_owned();
    for name in folder.strip_prefix("/").unwrap_or(folder) {
        let has_parent_changed = has_changed(&path)?;
        path.push(name);
        if has_changed(&path)? && has_parent_changed {
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_checkpoint_that_names_no_inode_trusts_only_a_path_that_cannot_have_been_swapped() {
        for (script, is_suspect) in [
            ("touch a/b/file other", false),
            ("mv a/b a/old; mv next/b a/b", true),
            ("mv a old; mv next a", true),
        ] {
            let top = tempfile::tempdir().unwrap();
            let run = |script| {
                let mut shell = std::process::Command::new("sh");
                assert!(shell.args(["-ec", script]).current_dir(&top).status().unwrap().success());
            };
            // Files' times come from a coarser clock.
            run("mkdir -p a/b next/b; sleep 0.05");
            let since = Timestamp::now();
            run("sleep 0.05");
            run(script);
            assert_eq!(
                may_have_been_replaced(top.path(), "a/b".as_ref(), since).unwrap(),
                is_suspect,
                "{script}"
            );
        }
    }
}
