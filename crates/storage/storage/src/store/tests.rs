use std::io::Write;
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use futures::FutureExt;
use sk_protocol::storage::{BLOCK_BYTES, SessionId};
use tokio::runtime::Builder;
use zerocopy::IntoBytes;

use super::*;

const LENGTHS: [usize; 5] = [1, BLOCK_BYTES, PACKED_BYTES_MAX, PACKED_BYTES_MAX + 1, CHUNK_BYTES_MAX];

fn chunk(sequence: usize, length: usize) -> (ChunkId, Blocks) {
    let id = ChunkId { session: SessionId(1), sequence: sequence as u64 };
    (id, Blocks::seal(id, (0..length).map(|at| (at / 3 + sequence) as u8).collect()))
}

async fn put(store: &ChunkStore, sequence: usize, length: usize) -> ChunkId {
    let (id, blocks) = chunk(sequence, length);
    store.put(id, blocks).await.unwrap();
    id
}

fn overwrite(store: &ChunkStore, id: ChunkId, at: i64) {
    let (path, offset) = store.find(id, store.index.lock().get(id).unwrap().place);
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(b"garbage", offset.strict_add_signed(at)).unwrap();
}

#[tokio::test]
async fn chunks_of_every_size_survive_a_restart_and_can_be_read_in_part() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    for length in LENGTHS {
        put(&store, length, length).await;
    }
    let store = ChunkStore::open(folder.path(), None).unwrap();
    assert_eq!(store.used_bytes(), LENGTHS.iter().sum::<usize>() as u64);
    for length in LENGTHS {
        let (id, blocks) = chunk(length, length);
        assert!(store.vouch(id, length as u32).await);
        assert_eq!(store.get(id, 0..u32::MAX).await, Ok(blocks));
        let last = ((length - 1) / BLOCK_BYTES) as u32;
        assert!(store.get(id, last..last + 1).await.unwrap().are_intact(id, last));
    }
}

#[tokio::test]
async fn a_torn_chunk_is_not_vouched_for_until_it_is_written_again() {
    for length in [BLOCK_BYTES, CHUNK_BYTES_MAX] {
        let folder = tempfile::tempdir().unwrap();
        let store = ChunkStore::open(folder.path(), None).unwrap();
        let id = put(&store, 0, length).await;
        overwrite(&store, id, 100);
        let store = ChunkStore::open(folder.path(), None).unwrap();
        assert!(!store.vouch(id, length as u32).await && !store.has(id));
        put(&store, 0, length).await;
        let store = ChunkStore::open(folder.path(), None).unwrap();
        assert_eq!(store.check(id).await, Ok(length as u32));
    }
}

#[tokio::test]
async fn a_chunk_whose_file_a_power_loss_left_empty_is_written_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let ids = [put(&store, 0, CHUNK_BYTES_MAX).await, put(&store, 1, CHUNK_BYTES_MAX).await];
    ids.iter().for_each(|&id| drop(File::create(store.own_files.path(id)).unwrap()));
    let store = ChunkStore::open(folder.path(), None).unwrap();
    assert_eq!(store.check(ids[1]).await, Err(ChunkError::Damaged));
    put(&store, 0, CHUNK_BYTES_MAX).await;
    assert_eq!(store.get(ids[0], 0..u32::MAX).await, Ok(chunk(0, CHUNK_BYTES_MAX).1));
}

#[tokio::test]
async fn a_chunk_whose_file_is_too_short_does_not_count_even_before_it_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let id = put(&store, 0, CHUNK_BYTES_MAX).await;
    File::options().write(true).open(store.own_files.path(id)).unwrap().set_len(1 << 20).unwrap();
    assert!(!ChunkStore::open(folder.path(), None).unwrap().has_all_of(id, CHUNK_BYTES_MAX as u32));
}

#[tokio::test]
async fn a_chunk_whose_pack_ends_in_the_middle_of_it_does_not_count() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let ids = [put(&store, 0, 999).await, put(&store, 1, 999).await];
    let (pack, offset) = store.find(ids[1], store.index.lock().get(ids[1]).unwrap().place);
    File::options().write(true).open(pack).unwrap().set_len(offset + 500).unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    assert_eq!(ids.map(|id| store.has_all_of(id, 999)), [true, false]);
}

#[tokio::test]
async fn a_users_bytes_never_pass_for_a_record_behind_a_damaged_header() {
    // The forger makes a record with this very code, for the very offset at which it will lie.
    let (victim, genuine) = chunk(0, 16);
    let (workshop, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let forger = ChunkStore::open(workshop.path(), None).unwrap();
    put(&forger, 1, 5000).await;
    forger.put(victim, Blocks::seal(victim, vec![0xff; 16].into())).await.unwrap();
    let (pack, offset) = forger.find(victim, forger.index.lock().get(victim).unwrap().place);
    let forged =
        fs::read(pack).unwrap()[body::SECTOR_BYTES + record::HEADER_BYTES..offset as usize + 32].to_vec();

    let store = ChunkStore::open(folder.path(), None).unwrap();
    let carrier = ChunkId { sequence: 2, ..victim };
    store.put(victim, genuine.clone()).await.unwrap();
    store.put(carrier, Blocks::seal(carrier, forged.into())).await.unwrap();
    overwrite(&store, carrier, -20);
    let store = ChunkStore::open(folder.path(), None).unwrap();
    assert_eq!(store.get(victim, 0..1).await, Ok(genuine));
}

#[tokio::test]
async fn a_damaged_header_costs_a_pack_only_that_chunk() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let ids = [put(&store, 0, 999).await, put(&store, 1, 999).await, put(&store, 2, 999).await];
    overwrite(&store, ids[1], -20);
    let store = ChunkStore::open(folder.path(), None).unwrap();
    assert_eq!(ids.map(|id| store.has(id)), [true, false, true]);
}

#[tokio::test]
async fn a_damaged_header_or_size_is_found_by_the_scrub_and_not_only_by_the_next_start() {
    for (length, damaged_at) in [(1, -20), (CHUNK_BYTES_MAX, 2 * CHUNK_BYTES_MAX as i64)] {
        let folder = tempfile::tempdir().unwrap();
        let store = ChunkStore::open(folder.path(), None).unwrap();
        let id = put(&store, 0, length).await;
        assert_eq!(store.check(id).await, Ok(length as u32));
        overwrite(&store, id, damaged_at);
        assert_eq!(store.check(id).await, Err(ChunkError::Damaged));
        put(&store, 0, length).await;
        assert_eq!(ChunkStore::open(folder.path(), None).unwrap().check(id).await, Ok(length as u32));
    }
}

#[tokio::test]
async fn compaction_frees_the_space_of_deleted_small_chunks_and_keeps_the_rest() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let ids = futures::future::join_all((0..400).map(|sequence| put(&store, sequence, 100_000))).await;
    put(&store, 400, 1).await;
    for id in ids.iter().filter(|id| id.sequence % 10 != 0) {
        store.delete(*id).await;
    }
    store.compact_packs().await;
    let packs = fs::read_dir(folder.path().join("packs")).unwrap();
    assert!(packs.map(|pack| pack.unwrap().metadata().unwrap().len()).sum::<u64>() < 14 << 20);
    let store = ChunkStore::open(folder.path(), None).unwrap();
    for id in ids.iter().step_by(10) {
        assert_eq!(store.check(*id).await, Ok(100_000));
    }
}

#[tokio::test]
async fn a_chunk_that_was_vouched_for_escapes_the_sweep_under_way() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let ids = [put(&store, 0, 10).await, put(&store, 1, 10).await];
    ids.into_iter().for_each(|id| store.condemn(id));
    assert!(store.vouch(ids[0], 10).await);
    for id in ids {
        store.delete_condemned(id).await;
    }
    assert_eq!(ids.map(|id| store.has(id)), [true, false]);
}

#[tokio::test]
async fn a_full_store_and_a_bad_checksum_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), Some(1000)).unwrap();
    let (id, blocks) = chunk(0, 1001);
    assert_eq!(store.put(id, blocks).await, Err(ChunkError::Full));
    assert_eq!(store.put(id, chunk(1, 10).1).await, Err(ChunkError::Damaged));
}

#[tokio::test]
async fn chunks_that_arrive_together_do_not_count_on_the_same_room() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), Some(1000)).unwrap();
    let puts = (0..8).map(|sequence| chunk(sequence, 600)).map(|(id, blocks)| store.put(id, blocks));
    futures::future::join_all(puts).await;
    assert_eq!(store.used_bytes(), 600);
}

#[tokio::test]
async fn a_pack_that_could_not_be_read_at_one_start_is_still_there_at_the_next() {
    let folder = tempfile::tempdir().unwrap();
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let id = put(&store, 0, 10).await;
    let (pack, _) = store.find(id, store.index.lock().get(id).unwrap().place);
    let [moved, link] = ["moved", "link"].map(|name| folder.path().join(name));
    fs::rename(&pack, &moved).unwrap();
    std::os::unix::fs::symlink(&link, &pack).unwrap();

    let store = ChunkStore::open(folder.path(), None).unwrap();
    put(&store, 1, 10).await;
    store.compact_packs().await;
    fs::rename(moved, link).unwrap();
    assert_eq!(ChunkStore::open(folder.path(), None).unwrap().check(id).await, Ok(10));
}

#[test]
fn a_deletion_that_was_given_up_while_the_disk_was_stuck_does_not_take_a_later_copy() {
    let runtime = || Builder::new_current_thread().enable_time().max_blocking_threads(1).build().unwrap();
    let (folder, stuck, later) = (tempfile::tempdir().unwrap(), runtime(), runtime());
    let store = ChunkStore::open(folder.path(), None).unwrap();
    let id = later.block_on(put(&store, 0, CHUNK_BYTES_MAX));
    let (go_on, wait) = std::sync::mpsc::channel::<()>();
    stuck.spawn_blocking(move || wait.recv());
    stuck.block_on(async { assert!(store.delete(id).now_or_never().is_none()) });

    later.block_on(async {
        _ = tokio::time::timeout(Duration::from_secs(1), put(&store, 0, CHUNK_BYTES_MAX)).await;
        drop(go_on);
        stuck.spawn_blocking(|| ()).await.unwrap();
        put(&store, 0, CHUNK_BYTES_MAX).await;
        assert_eq!(store.check(id).await, Ok(CHUNK_BYTES_MAX as u32));
    });
}

/// A file system whose power can be cut.
struct OwnDisk(tempfile::TempDir);

impl OwnDisk {
    fn run(&self, script: &str) -> bool {
        Command::new("sh").args(["-ec", script]).current_dir(&self.0).status().unwrap().success()
    }
}

impl Drop for OwnDisk {
    fn drop(&mut self) {
        self.run("umount --lazy disk");
    }
}

#[tokio::test]
async fn a_chunk_survives_a_kill_in_the_middle_of_its_move_and_then_a_power_loss() {
    let disk = OwnDisk(tempfile::tempdir().unwrap());
    assert!(disk.run("mkfs.ext4 -q image 32M >/dev/null; mkdir disk; mount -o loop image disk"));
    let folder = disk.0.path().join("disk");
    let sync_names = || File::open(folder.join(PACKS_FOLDER)).unwrap().sync_all().unwrap();
    let (id, blocks) = chunk(0, 5000);
    ChunkStore::open(&folder, None).unwrap().put(id, blocks.clone()).await.unwrap();
    let pack = PackId { number: 1, key: 0 };
    let header = record::Header::new(id, 5000, pack, 0);
    let moved = [header.as_bytes(), &blocks.data, &body::encode_checksums(&blocks)].concat();
    let mut unsynced = File::create_new(folder.join(PACKS_FOLDER).join(pack.to_string())).unwrap();
    unsynced.write_all(&moved).unwrap();

    ChunkStore::open(&folder, None).unwrap().compact_packs().await;
    sync_names();
    sk_test_sys::power_cut::drop_unsynced_writes(&unsynced).unwrap();
    assert!(disk.run("cp --sparse=always image after; umount --lazy disk; mount -o loop after disk"));
    assert_eq!(ChunkStore::open(&folder, None).unwrap().check(id).await, Ok(5000));
}

#[tokio::test]
async fn a_full_disk_mends_a_damaged_copy_and_compacts_packs_that_are_mostly_in_use() {
    let (folder, count) = (tempfile::tempdir().unwrap(), 100);
    let store = ChunkStore::open(folder.path(), Some((count * PACKED_BYTES_MAX) as u64)).unwrap();
    for sequence in 0..count {
        put(&store, sequence, PACKED_BYTES_MAX).await;
    }
    let first = chunk(0, 1).0;
    overwrite(&store, first, 100);
    assert_eq!(store.check(first).await, Err(ChunkError::Damaged));
    put(&store, 0, PACKED_BYTES_MAX).await;
    let oldest_pack = || store.index.lock().packs.keys().next().copied();
    let before = oldest_pack();
    for sequence in 1..8 {
        store.delete(chunk(sequence, 1).0).await;
    }
    store.compact_packs().await;
    assert_ne!(oldest_pack(), before);
}
