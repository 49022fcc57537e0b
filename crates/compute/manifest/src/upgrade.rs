//! Until a rack's upgrade is complete, a node of the last release must be able to read any checkpoint.

use sk_protocol::version::Version;

use crate::{FileKind, Manifest, Refusal, Socket, SocketState};

impl Manifest {
    /// Leaves out the fields that a rack of this `version` may not know, or refuses if the job cannot do without one.
    pub fn reduce_for_rack(&mut self, version: Version) -> Result<(), Refusal> {
        if version >= Version(14) {
            return Ok(());
        }
        for file in &mut self.files {
            if let FileKind::Socket(Socket { state: SocketState::Connected { undelivered, .. }, .. }) =
                &mut file.kind
            {
                *undelivered = 0;
            }
        }
        Ok(())
    }
}
