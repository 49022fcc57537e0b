//! A *trial* rebuilds a job beside its frozen original, only to show that this can be done.

use crate::{FileKind, Inode, Manifest, Socket, SocketState, State, is_abstract};

const AF_UNIX: i32 = 1;

impl Manifest {
    /// Leaves out what the original holds, and what would let the copy's death change a file that both have mapped.
    pub fn reduce_for_trial(&mut self, has_private_network: bool) {
        for process in &mut self.processes {
            let State::Live(live) = &mut process.state else { continue };
            live.descriptors.iter_mut().for_each(|descriptor| descriptor.locks.clear());
            live.threads.iter_mut().for_each(|thread| (thread.robust_list, thread.tid_address) = (0, 0));
        }
        for inode in &mut self.inodes {
            // The copy opens the original's own FIFO, which has these bytes already.
            if let Inode::Pipe { name: Some(_), contents, .. } = inode {
                contents.clear();
            }
        }
        for file in &mut self.files {
            file.flock_of_mapping = None;
            if let FileKind::Socket(socket) = &mut file.kind
                && (socket.name.is_some() || !has_private_network && socket.has_network_address())
            {
                (socket.address, socket.name, socket.state) = (None, None, SocketState::Unconnected);
            }
        }
    }
}

impl Socket {
    /// Whether it may hold a port, or an abstract name.
    fn has_network_address(&self) -> bool {
        let mut addresses = self.address.iter().chain(self.former_addresses.iter().flatten());
        self.family != AF_UNIX || addresses.any(|it| is_abstract(it))
    }
}
