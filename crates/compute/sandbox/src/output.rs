//! Where a job's output may go.

use std::fs::{DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::Path;

use sk_protocol::compute::PRIVATE_FOLDERS;
use sk_protocol::job::User;

/// A pipe that belongs to the job's user, who could otherwise not open it as `/dev/stdout`.
pub fn pipe_for(user: &User) -> io::Result<(io::PipeReader, io::PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    std::os::unix::fs::fchown(&reader, Some(user.uid), Some(user.gid))?;
    Ok((reader, writer))
}

/// Opens an output file with `open`. As under Slurm, its folders are made if they are missing.
pub fn open_with_folders(path: &Path, open: impl Fn(&Path) -> io::Result<File>) -> io::Result<File> {
    match (open(path), path.parent()) {
        (Err(error), Some(folder)) if error.kind() == io::ErrorKind::NotFound => {
            DirBuilder::new().recursive(true).mode(0o755).create(folder)?;
            open(path)
        }
        (opened, _) => opened,
    }
}

/// Refuses an output file that would vanish with the job that we are in.
pub fn check_outlasts_job(file: &File) -> io::Result<()> {
    let found = file.metadata()?;
    let holds_it = |folder: &&str| std::fs::metadata(folder).is_ok_and(|folder| folder.dev() == found.dev());
    match PRIVATE_FOLDERS.iter().find(|folder| found.is_file() && holds_it(folder)) {
        Some(folder) => Err(io::Error::other(format!("it is in {folder}, which ends with the job"))),
        None => Ok(()),
    }
}
