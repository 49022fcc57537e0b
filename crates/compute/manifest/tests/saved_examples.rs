//! An upgrade moves jobs from the last release to this one, so its checkpoints must be read.
//!
//! `version-1.checkpoint` is from a Python job that held one of each kind of object. Its unpaged pages were emptied.

use sk_manifest::{FileKind, PagerState, Reader, Region, SharedTree, Socket, SocketState, Table, Volume};
use sk_protocol::codec;

#[test]
fn a_checkpoint_of_the_last_release_is_read_to_its_end() {
    let mut file = Reader::new(std::io::Cursor::new(include_bytes!("version-1.checkpoint"))).unwrap();
    file.read::<PagerState>().unwrap();
    let manifest = file.read_manifest().unwrap();
    assert_eq!((manifest.processes.len(), manifest.held_inodes(Volume::Rack).count()), (2, 1));
    assert!(manifest.files.iter().any(|file| matches!(
        &file.kind,
        FileKind::Socket(Socket { state: SocketState::Connected { unread, .. }, .. }) if unread == b"y"
    )));
    assert!(file.read::<SharedTree>().unwrap().inodes.iter().any(|inode| inode.size == 1 << 24));

    let (mut tables, mut stored_pages) = (0, 0);
    while tables < 2 {
        let frame = file.read_bytes().unwrap();
        if !frame.is_empty() {
            tables += 1;
            for _ in 0..codec::decode_stored::<Table>(&frame).unwrap().regions {
                stored_pages +=
                    file.read::<Region>().unwrap().stored.map(u64::count_ones).iter().sum::<u32>();
            }
        }
    }
    assert!(stored_pages > 500 && file.read_bytes().is_err());
}
