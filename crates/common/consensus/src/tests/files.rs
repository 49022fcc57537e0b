//! The log and the snapshot on disk.

use std::sync::Arc;

use openraft::storage::RaftLogStorage;
use openraft::testing::log::{StoreBuilder, Suite};
use openraft::{EntryPayload, StorageError};
use sk_testkit::examples::{check_sent, check_stored};
use tempfile::TempDir;

use super::cluster::FragileDisk;
use crate::disk::{Disk, Folder};
use crate::log::Log;
use crate::log_file::{LOG_FILE, push_body};
use crate::machine::{Driver, Machine};
use crate::messages::{Call, Response};
use crate::{Entry, LogId, StateMachine, Types, Vote, stable};

/// The suite's commands carry nothing.
struct Idle;

impl StateMachine for Idle {
    type Command = ();
    type Reply = ();

    const COPY_FOR_DRAFT: Option<fn(&Self) -> Self> = None;

    fn apply(&mut self, (): ()) {}

    fn snapshot(&self) -> Vec<u8> {
        Vec::new()
    }

    fn restore(&mut self, _: &[u8]) -> anyhow::Result<()> {
        Ok(())
    }
}

struct InFolder;

impl StoreBuilder<Types, Log, Driver<Idle>, TempDir> for InFolder {
    async fn build(&self) -> Result<(TempDir, Log, Driver<Idle>), StorageError<Types>> {
        let folder = TempDir::new().unwrap();
        let disk = Arc::new(Folder::open(folder.path()).unwrap());
        let machine = Machine::open(disk.clone(), Idle).unwrap();
        Ok((folder, Log::open(disk, None, Machine::<Idle>::check).unwrap(), Driver(Arc::new(machine))))
    }
}

#[tokio::test]
async fn the_store_passes_openrafts_own_suite() {
    Suite::test_all(InFolder).await.unwrap();
}

fn id(index: u64) -> LogId {
    LogId::new(Vote::new(1, 0).leader_id, index)
}

async fn disk_with_entries(count: u64) -> (Arc<FragileDisk>, Log) {
    let disk = Arc::new(FragileDisk::default());
    let log = Log::open(disk.clone(), None, Machine::<Idle>::check).unwrap();
    for index in 0..count {
        log.append_durably(Entry { log_id: id(index), payload: EntryPayload::Blank }).await.unwrap();
    }
    (disk, log)
}

#[tokio::test]
async fn any_damaged_byte_leaves_a_shorter_log_and_never_a_different_one() {
    let mut intact = disk_with_entries(3).await.0.lose_power();
    let file = intact.get_mut(LOG_FILE).unwrap();
    let used = file.iter().rposition(|&byte| byte != 0).unwrap();
    file.truncate(used + 100);
    for position in 0..=used {
        let mut files = intact.clone();
        files.get_mut(LOG_FILE).unwrap()[position] ^= 0x10;
        let last = Log::open(FragileDisk::with(files), None, Machine::<Idle>::check).unwrap().last();
        assert!([None, Some(id(0)), Some(id(1))].contains(&last), "byte {position} gave {last:?}");
    }
}

#[tokio::test]
async fn a_log_whose_snapshot_is_lost_starts_empty_but_keeps_its_vote() {
    let (disk, mut log) = disk_with_entries(3).await;
    log.purge(id(1)).await.unwrap();
    log.save_vote(&Vote::new(4, 2)).await.unwrap();
    let reopened = Log::open(FragileDisk::with(disk.lose_power()), None, Machine::<Idle>::check).unwrap();
    assert_eq!((reopened.last(), reopened.vote()), (None, Some(Vote::new(4, 2))));
}

#[test]
fn another_disk_format_is_refused_clearly() {
    let (disk, mut file) = (Arc::new(FragileDisk::default()), Vec::new());
    push_body(&mut file, &[99]);
    disk.replace(LOG_FILE, &file).unwrap();
    let error = Log::open(disk, None, Machine::<Idle>::check).err().unwrap().to_string();
    assert!(error.contains("disk format 99"), "{error}");
}

#[test]
fn saved_examples_are_read_as_they_were_written() {
    check_stored::<stable::Record>("consensus-log");
    check_stored::<stable::Snapshot>("consensus-snapshot");
    check_stored::<stable::Trailer>("consensus-trailer");
    check_stored::<crate::identity::Identity>("consensus-identity");
    check_stored::<sk_protocol::ids::LogMark>("consensus-position");
    check_sent::<Call>("consensus-call");
    check_sent::<Response>("consensus-response");
}
