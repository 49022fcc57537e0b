//! A rebuilt job maps its programs and libraries afresh, so those must have the contents that it was running.

use sk_protocol::storage::CodeFile;

use crate::{FileClient, Result};

impl FileClient {
    /// Fills in the version that a frozen job runs of each file. It leaves out those that are being written on this node,
    /// and fails if no node could give the job one of the others again.
    pub async fn running_code(&self, files: Vec<CodeFile>) -> anyhow::Result<Vec<CodeFile>> {
        let mut found = Vec::new();
        for file in files {
            let inode = self.0.inodes.get(file.inode)?;
            let (running, is_written) = {
                let state = inode.state.lock();
                (state.runners.first_version(), state.handles.has_writer())
            };
            let version = match running {
                Some(version) => version,
                None if is_written => continue,
                None => self.0.session.attributes(file.inode).await?.version,
            };
            found.push(CodeFile { version, ..file });
        }
        self.find_overwritten(&found).await?.map_or(Ok(found), |reason| anyhow::bail!(reason))
    }

    /// If one of the files has another version by now, this says so in words for the job's user.
    pub async fn find_overwritten(&self, files: &[CodeFile]) -> Result<Option<String>> {
        for file in files {
            if self.0.session.attributes(file.inode).await?.version != file.version {
                return Ok(Some(format!(
                    "the file {:?}, whose code it runs, has been overwritten",
                    file.name
                )));
            }
        }
        Ok(None)
    }
}
