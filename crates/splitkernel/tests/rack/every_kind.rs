//! One job uses every kind of memory and file at once, while nodes of both kinds die under it.

use sk_testkit::{Rack, Running, wait_until};

use crate::storage::{HOME_INODES, SCRATCH_ENTRIES, names_leader, stored_inodes};

/// Has the job add to its `/tmp` and check all that it holds.
#[track_caller]
fn grow_and_check(job: &mut Running) {
    job.write_line("");
    assert_eq!(job.read_line(), "right");
}

#[test]
fn shared_sealed_mapped_and_scratch_data_outlive_a_memory_node_and_then_a_storage_node() {
    let rack = Rack::up("");
    wait_until("the inodes are counted", || stored_inodes(&rack) > 0);
    let before = stored_inodes(&rack) + HOME_INODES;
    let mut job = rack.spawn("-c 2 --cache 32M", &["python3", "-u", "-c", include_str!("every_kind.py")]);
    grow_and_check(&mut job);
    // Its three mappings have 72 MiB, of which 64 are not also in a file.
    wait_until("what does not fit has two copies", || rack.used_bytes("memory") >= 2 * (32 << 20));

    rack.kill("memory-0");
    grow_and_check(&mut job);
    // The third growth passes the 8 MiB at which a draft ends, just as the names group has lost its leader.
    rack.kill(&names_leader(&rack));
    grow_and_check(&mut job);
    grow_and_check(&mut job);

    // A draft that had not ended would keep the last name to itself.
    job.write_line("rest");
    let made: u64 = job.read_line().parse().unwrap();
    wait_until("the storage nodes have every name", || {
        stored_inodes(&rack) == before + made + SCRATCH_ENTRIES
    });
    job.finish().succeeded();
    wait_until("the memory is reclaimed", || rack.used_bytes("memory") == 0);
}
