//! Knows which output files only one job has written, so that its next attempt may empty them.
//!
//! The job's last node may have died, and cannot say who else has written. So each commit says whose bytes it has.

use imbl::OrdMap;
use sk_protocol::ids::JobId;
use sk_protocol::storage::{Attributes, FileError, InodeId};

use super::Outcome;

/// For each such file, the job that has printed all its bytes. An entry for an empty file means nothing.
#[derive(Clone, Default)]
pub struct Printers(pub OrdMap<InodeId, JobId>);

impl Printers {
    /// `file` is as it was before the commit.
    pub fn note_commit(&mut self, file: &Attributes, printed_by: Option<JobId>) {
        match printed_by {
            Some(job) if self.check_is_only_by(file, job).is_ok() => _ = self.0.insert(file.inode, job),
            _ => self.forget(file.inode),
        }
    }

    pub fn check_is_only_by(&self, file: &Attributes, job: JobId) -> Outcome<()> {
        if file.size == 0 || self.0.get(&file.inode) == Some(&job) { Ok(()) } else { Err(FileError::Exists) }
    }

    pub fn forget(&mut self, file: InodeId) {
        self.0.remove(&file);
    }
}
