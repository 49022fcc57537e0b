//! A job's `/tmp`, `/var/tmp` and file of steps. All are in its one scratch folder on the storage nodes, and so move and end together.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use sk_protocol::compute::STEPS_PATH;
use sk_protocol::storage::FileKind;

use super::in_image;
use super::mounts::{Access, bind_open};

/// Each subfolder's name, and where the job sees it.
const PARTS: [(&str, &str); 2] = [("splitkernel-tmp", "/tmp"), ("splitkernel-var-tmp", "/var/tmp")];
const STEPS_NAME: &str = "splitkernel-steps";

/// What a new job's folder begins with.
pub fn entries() -> Vec<(&'static str, FileKind)> {
    let folders = PARTS.into_iter().map(|(name, _)| (name, FileKind::Directory));
    folders.chain([(STEPS_NAME, FileKind::Regular)]).collect()
}

pub fn contains(path: &Path) -> bool {
    PARTS.iter().any(|(_, place)| path.starts_with(place))
}

/// Without subfolders the job has chosen the names in `folder`, so no link is followed.
pub fn mount(folder: &Path) -> std::io::Result<()> {
    let whole = File::options().read(true).custom_flags(libc::O_PATH).open(folder)?;
    let find = |name, flags| {
        rustix::fs::openat(
            &whole,
            name,
            flags | OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
            Mode::empty(),
        )
    };
    for (name, place) in PARTS {
        match find(name, OFlags::DIRECTORY) {
            Err(Errno::NOENT | Errno::NOTDIR) => {
                return bind_open(whole.as_fd(), &in_image("/tmp"), Access::Writable);
            }
            part => bind_open(part?.as_fd(), &in_image(place), Access::Writable)?,
        }
    }
    match find(STEPS_NAME, OFlags::empty()) {
        Err(Errno::NOENT) => Ok(()),
        steps => bind_open(steps?.as_fd(), &in_image(STEPS_PATH), Access::Writable),
    }
}
