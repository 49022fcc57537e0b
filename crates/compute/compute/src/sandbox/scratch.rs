//! A job's `/tmp` and `/var/tmp`. Both are in its one scratch folder on the storage nodes, and so move and end together.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use sk_protocol::version::Version;

use super::in_image;
use super::mounts::{Access, bind_open};

/// Each subfolder's name, and where the job sees it.
const PARTS: [(&str, &str); 2] = [("splitkernel-tmp", "/tmp"), ("splitkernel-var-tmp", "/var/tmp")];

/// The subfolders for a new job. It gets none while it could be moved to an older node, which shows the whole folder as `/tmp`.
pub fn subfolders(rack: Version) -> Vec<&'static str> {
    PARTS.into_iter().filter(|_| rack >= Version(13)).map(|(name, _)| name).collect()
}

pub fn contains(path: &Path) -> bool {
    PARTS.iter().any(|(_, place)| path.starts_with(place))
}

/// Without subfolders the job has chosen the names in `folder`, so no link is followed.
pub fn mount(folder: &Path) -> std::io::Result<()> {
    let whole = File::options().read(true).custom_flags(libc::O_PATH).open(folder)?;
    for (name, place) in PARTS {
        let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        match rustix::fs::openat(&whole, name, flags, Mode::empty()) {
            Err(Errno::NOENT | Errno::NOTDIR) => {
                return bind_open(whole.as_fd(), &in_image("/tmp"), Access::Writable);
            }
            part => bind_open(part?.as_fd(), &in_image(place), Access::Writable)?,
        }
    }
    Ok(())
}
