//! Refuses what would fill disks: too long a queue, and the drain of a storage node whose data does not fit elsewhere.

use sk_protocol::ids::{NodeName, Role};
use sk_protocol::job::JobSpec;
use sk_protocol::manager::NodeState;
use sk_protocol::storage::{COPIES, WRITERS_PARTS};

use crate::monitor::Monitor;
use crate::state::sizes::charged_bytes;

/// Each manager has a snapshot, a log that is as long, and the next snapshot. Three may share a file system, and they leave
/// half of its free space to the metadata service.
const DISK_BYTES_PER_QUEUE_BYTE: u64 = 3 * 3 * 2;
/// Any user may queue this much, so that a job can be started to delete files.
const ASSURED_BYTES: usize = 256 << 10;

impl Monitor {
    /// A manager whose disk is full cannot even cancel a job. This goes by our own disk.
    pub fn has_room_to_queue(&self, spec: &JobSpec) -> bool {
        let (mut own, mut all) = (charged_bytes(spec), charged_bytes(spec));
        self.read(|state| {
            for (&(_, uid), usage) in &state.queue.usage {
                all += usage.bytes;
                own += if uid == spec.user.uid { usage.bytes } else { 0 };
            }
        });
        let free_bytes = || {
            rustix::fs::statvfs(&self.config.nodes[&self.name].data_dir)
                .map_or(0, |disk| disk.f_bavail * disk.f_frsize)
        };
        own <= ASSURED_BYTES || all as u64 * DISK_BYTES_PER_QUEUE_BYTE <= free_bytes()
    }

    /// Whether the other storage nodes can hold all copies, each in a failure domain of its own if there are enough.
    pub fn files_fit_without(&self, name: NodeName) -> bool {
        self.survey(|survey| {
            let nodes: Vec<_> =
                survey.nodes().into_iter().filter(|node| node.name.role == Role::Storage).collect();
            let one_copy = nodes.iter().map(|node| node.used_bytes).sum::<u64>() / COPIES as u64;
            let others = nodes.iter().filter(|node| node.name != name && node.state == NodeState::Up);
            let rooms: Vec<_> = others
                .map(|node| {
                    let measured = survey.heard(node.name).and_then(|status| status.capacity_bytes);
                    let bytes = measured.unwrap_or(node.capacity_bytes);
                    (node.name, bytes - bytes / WRITERS_PARTS)
                })
                .collect();
            let mut domains = survey.state.members.view.domains.group(rooms.iter().copied());
            if domains.len() < COPIES {
                domains = rooms.iter().map(|&(_, bytes)| vec![bytes]).collect();
            }
            // With too few nodes, the leader refuses for that reason.
            domains.len() < COPIES
                || domains.iter().map(|rooms| one_copy.min(rooms.iter().sum())).sum::<u64>()
                    >= one_copy * COPIES as u64
        })
    }
}
