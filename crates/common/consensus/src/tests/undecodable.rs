//! Records, entries and snapshots that are intact, but that only a later release could read.

use std::sync::Arc;

use openraft::EntryPayload;
use openraft::storage::{IOFlushed, RaftLogStorage, RaftSnapshotBuilder, RaftStateMachine};
use serde::Serialize;
use sk_protocol::codec;

use super::cluster::{Cluster, Files, FragileDisk, Ledger, name};
use crate::log::Log;
use crate::log_file::{LOG_FILE, header, intact_records, push_body};
use crate::machine::{Driver, Machine};
use crate::replica::Replica;
use crate::stable::live::Live;
use crate::stable::{self, Record};
use crate::{Encoded, Entry, LogId, SnapshotMeta, Vote};

#[derive(Serialize)]
enum LaterRecord {
    Witness(u64),
    Vote { term: u64, leader: u64, is_committed: bool, weight: u64 },
}

fn entry(index: u64, command: &impl Serialize) -> Entry {
    let log_id = LogId::new(Vote::new(1, 0).leader_id, index);
    Entry { log_id, payload: EntryPayload::Normal(Encoded::of(0, command)) }
}

fn used_disk() -> Files {
    let mut cluster = Cluster::new(3);
    (1..=5).for_each(|number| cluster.commit(number));
    cluster.wait_until_it_has(0, 5);
    cluster.switch_off(&[0, 1, 2]);
    cluster.shelf.remove(&0).unwrap()
}

#[track_caller]
fn assert_refused_and_unchanged(files: Files, cause: &str) {
    let disk = FragileDisk::with(files.clone());
    let opened = Replica::open(name(0), Default::default(), Vec::new(), disk.clone(), Ledger::default());
    let refusal = opened.err().expect("it was opened").to_string();
    assert!(refusal.contains(cause) && refusal.contains("later release"), "{refusal}");
    assert!(disk.files() == files);
}

#[test]
fn a_log_with_an_undecodable_record_is_refused_and_not_cut_short() {
    let files = used_disk();
    let later_vote = LaterRecord::Vote { term: 1, leader: 0, is_committed: true, weight: 2 };
    let later_command = Record::Entry(entry(1000, &"no number").to_stable());
    for (body, cause) in [
        (codec::encode(&LaterRecord::Witness(1)), "unknown variant `Witness`"),
        (codec::encode(&later_vote), "weight"),
        (codec::encode(&later_command), "entry 1000 of the log"),
        (Vec::new(), "record 2 of its log file"),
    ] {
        let (mut bodies, mut log) = (intact_records(&files[LOG_FILE]).0, Vec::new());
        bodies.insert(2, &body);
        bodies.into_iter().for_each(|body| push_body(&mut log, body));
        assert_refused_and_unchanged(
            files.clone().into_iter().chain([(LOG_FILE.into(), log)]).collect(),
            cause,
        );
    }
}

#[test]
fn an_undecodable_snapshot_is_refused_and_not_taken_for_a_damaged_one() {
    let (mut files, mut snapshot) = (used_disk(), header());
    push_body(&mut snapshot, &codec::encode(&LaterRecord::Witness(1)));
    files.insert("snapshot".into(), snapshot);
    assert_refused_and_unchanged(files, "record 1 of its snapshot file");
}

#[tokio::test]
async fn a_leaders_undecodable_snapshot_replaces_neither_the_state_nor_its_snapshot() {
    let disk = Arc::new(FragileDisk::default());
    let mut driver = Driver(Arc::new(Machine::open(disk.clone(), Ledger::default()).unwrap()));
    driver.apply(futures::stream::iter([Ok((entry(1, &7_u64), None))])).await.unwrap();
    driver.build_snapshot().await.unwrap();
    let files = disk.files();

    let meta = SnapshotMeta { last_log_id: Some(entry(9, &()).log_id), ..Default::default() };
    let trailer = stable::Trailer { ends: Default::default(), forgotten: 0, is_old: false };
    for data in [trailer.append_to(codec::encode("no ledger")), "no trailer".into()] {
        let refusal = driver.install_snapshot(&meta, data).await.unwrap_err().to_string();
        assert!(refusal.contains("the leader's snapshot cannot be decoded"), "{refusal}");
        assert!(disk.files() == files);
        assert_eq!(driver.0.applied.read().state.0, [7]);
        assert_eq!(driver.applied_state().await.unwrap().0.unwrap().index, 1);
    }
}

#[tokio::test]
async fn a_leaders_undecodable_entry_is_neither_stored_nor_applied() {
    let disk = Arc::new(FragileDisk::default());
    let mut log = Log::open(disk.clone(), None, Machine::<Ledger>::check).unwrap();
    let entries = [entry(0, &7_u64), entry(1, &"no number")];
    let refusal = log.append(entries.clone(), IOFlushed::noop()).await.unwrap_err().to_string();
    assert!(refusal.contains("entry 1 of the log cannot be decoded"), "{refusal}");
    assert_eq!(log.last(), None);

    let mut driver = Driver(Arc::new(Machine::open(disk, Ledger::default()).unwrap()));
    driver.apply(futures::stream::iter(entries.map(|entry| Ok((entry, None))))).await.unwrap_err();
    assert_eq!(driver.applied_state().await.unwrap().0.unwrap().index, 0);
}
