//! Where a job's output may go.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use sk_protocol::compute::PRIVATE_FOLDERS;
use sk_protocol::job::User;

/// A pipe that belongs to the job's user, who could otherwise not open it as `/dev/stdout`.
pub fn pipe_for(user: &User) -> io::Result<(io::PipeReader, io::PipeWriter)> {
    let (reader, writer) = io::pipe()?;
    std::os::unix::fs::fchown(&reader, Some(user.uid), Some(user.gid))?;
    Ok((reader, writer))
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
