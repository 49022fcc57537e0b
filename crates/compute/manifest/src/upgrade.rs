//! Until a rack's upgrade is complete, a node of the last release must be able to read any checkpoint.

use sk_protocol::version::Version;

use crate::{Inode, Manifest, Refusal};

impl Manifest {
    /// Leaves out what a rack of this `version` may not know, and can do without.
    pub fn reduce_for(&mut self, version: Version) {
        if version < Version(16) {
            self.mount_points = None;
            for inode in &mut self.inodes {
                if let Inode::Local { digest, .. } = inode {
                    *digest = None;
                }
            }
        }
    }

    /// Refuses if the job has something that a rack of this `version` may not know.
    pub fn check_readable_by(&self, version: Version) -> Result<(), Refusal> {
        if self.live_processes().any(|live| live.space.is_light) {
            let feature = "saving a process that could not be paged";
            version.require(crate::LIGHT_PROCESSES_SINCE, feature).map_err(Refusal::Lasting)?;
        }
        if self.files.iter().any(|file| file.next_offset.is_some()) {
            version
                .require(Version(15), "saving a job that has opened /dev/stdout")
                .map_err(Refusal::Lasting)?;
        }
        if self.live_processes().any(|live| live.space.paging.locks_future) {
            version
                .require(Version(15), "saving a process that has called `mlockall`")
                .map_err(Refusal::Lasting)?;
        }
        Ok(())
    }
}
