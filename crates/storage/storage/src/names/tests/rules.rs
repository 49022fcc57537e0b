//! What commands do is part of the disk's format, since a log is applied by later releases too.

use bytes::Bytes;
use twox_hash::XxHash3_64;

use super::*;

impl Rack {
    fn digest(&self) -> String {
        format!("{:016x}", XxHash3_64::oneshot(&self.names.snapshot()))
    }

    pub(super) fn set_names_limit(&mut self, names_bytes: u64) {
        let room = Room { capacity_bytes: 1 << 30, names_bytes, ..Room::default() };
        (0..3).for_each(|disk| _ = self.apply(Command::DiskMeasured(Disk(disk), room)));
    }

    fn folder_of(&mut self, session: SessionId, parent: InodeId, files: usize, name_bytes: usize) -> InodeId {
        let name = self.next().to_string();
        let folder = self.create(session, parent, &name, FileKind::Directory);
        (0..files).for_each(|file| {
            _ = self.create(session, folder, &format!("{file:0name_bytes$}"), FileKind::Regular)
        });
        folder
    }
}

/// Each part runs into the limits that it is named for. If this fails, replicas of two releases would come to different
/// states: give the new rule a new command, or a field whose default is the old rule. Never change the digests.
#[test]
fn commands_do_what_they_have_always_done() {
    let mut digests = Vec::new();

    let (mut rack, session, _) = Rack::with_file(3);
    let tree = rack.folder_of(session, InodeId::FILES, 0, 1);
    (0..100).for_each(|_| _ = rack.folder_of(session, tree, 9, 1));
    let sizes = [(4097, 1), (4096, 255), (16_384, 1), (16_385, 1)];
    let folders = sizes.map(|(files, name_bytes)| rack.folder_of(session, InodeId::FILES, files, name_bytes));
    for inode in folders.into_iter().chain([tree]) {
        let wants = vec![Want::new(inode, LeaseMode::Exclusive, LeaseScope::Tree)];
        rack.names.update_leases(session, LeaseUpdate { wants, ..Default::default() }, NOW).unwrap();
    }
    digests.push(("the choice of leases", rack.digest()));

    let (mut rack, session, _) = Rack::with_file(3);
    for extents in 60..70 {
        let file = rack.create(session, InodeId::FILES, &extents.to_string(), FileKind::Regular);
        for offset in 0..extents {
            let chunk = rack.store(session, 1, &[0, 1]);
            rack.commit(file, offset, &chunk).unwrap();
        }
        rack.lease(session, file, LeaseMode::Exclusive);
    }
    for length in (60..70).map(|kilobytes| kilobytes << 10) {
        let file = rack.create(session, InodeId::FILES, &length.to_string(), FileKind::Regular);
        let chunk = rack.store(session, length, &[0, 1]);
        rack.commit(file, 0, &chunk).unwrap();
        rack.change(session, Change::Punch { inode: file, offset: 1, length: length.into() }).unwrap();
    }
    digests.push(("fragmented and wasteful files", rack.digest()));

    let (mut rack, session, file) = Rack::with_file(3);
    for (offset, length) in (0..).step_by(1 << 20).zip([65_537, 65_536].into_iter().chain([1; 9000])) {
        let chunk = rack.store(session, length, &[]);
        let inline = Some(Blocks::seal(chunk.id, Bytes::from(vec![0; length as usize])));
        _ = rack.commit(file, offset, &NewChunk { inline, ..chunk });
    }
    digests.push(("inline chunks", rack.digest()));

    let (mut rack, session, file) = Rack::with_file(3);
    for limit in [(64 << 20) + (64 << 10), (1 << 20) + (256 << 10)] {
        rack.set_names_limit(limit);
        for _ in 0..300 {
            let (name, inode) = (rack.next().to_string().into(), NewInode::new(FileKind::Regular, 0, 0, 0));
            if let Ok(new) = rack.change(session, Change::Create { parent: InodeId::FILES, name, inode }) {
                rack.lease(session, new.inode, LeaseMode::Exclusive);
            }
            let chunk = rack.store(session, 1, &[0, 1]);
            _ = rack.commit(file, chunk.id.sequence, &chunk);
        }
    }
    digests.push(("room for names", rack.digest()));

    let digests: Vec<_> = digests.iter().map(|(part, digest)| format!("{part}: {digest}")).collect();
    assert_eq!(
        digests,
        [
            "the choice of leases: 67ca76adb40551e7",
            "fragmented and wasteful files: 8754f5aff4554e6e",
            "inline chunks: fe4c2e32a63b8302",
            "room for names: 6f151355e492e1a9"
        ]
    );
}
