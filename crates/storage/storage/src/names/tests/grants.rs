//! What a lease brings along.

use super::*;

#[test]
fn the_grants_for_a_folder_of_long_links_fit_in_a_small_message() {
    let (mut rack, session, _) = Rack::with_file(3);
    let parent = rack.create(session, InodeId::FILES, "links", FileKind::Directory);
    for number in 0..4096 {
        let inode = NewInode {
            target: vec![b't'; SYMLINK_BYTES_MAX],
            ..NewInode::new(FileKind::Symlink, 0o777, 0, 0)
        };
        rack.change(session, Change::Create { parent, name: format!("{number:0255}").into(), inode })
            .unwrap();
    }
    let wants = vec![Want::new(parent, LeaseMode::Shared, LeaseScope::Tree)];
    rack.names
        .update_leases(session, LeaseUpdate { wants: wants.clone(), ..Default::default() }, NOW)
        .unwrap();
    let grants = rack.names.grants(session, &wants);
    assert_eq!(
        grants.grants.len(),
        rack.names.leases().count(),
        "a lease was granted that its holder is not told of"
    );
    assert!(sk_protocol::codec::encoded_bytes(&grants) < 4 << 20);
}
