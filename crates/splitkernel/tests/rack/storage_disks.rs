//! A copy counts only while its bytes are on a disk that works, and a full disk stops no node.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use sk_protocol::ids::GroupId;
use sk_protocol::storage::{ChunkRequest, Disk, DiskReport, FileError, Life, NamesReply, NamesRequest};
use sk_testkit::{Rack, Running, finish, wait_until};
use sk_transport::Peer;

use crate::storage::{bring_back, lose, save, storage_rack, verify, with_detail};

/// A file system of its own for a stopped node.
pub struct OwnDisk(pub PathBuf);

impl OwnDisk {
    pub fn mount(at: PathBuf, script: &str) -> Self {
        finish(Command::new("sh").args(["-ec", script]).arg(&at)).succeeded();
        Self(at)
    }
}

impl Drop for OwnDisk {
    fn drop(&mut self) {
        finish(Command::new("umount").arg("--lazy").arg(&self.0));
    }
}

/// It reads its `/tmp` from the storage nodes once it gets a line.
fn job_with_a_scratch_file(rack: &Rack) -> Running {
    const PROGRAM: &str = "import os
piece = lambda number: b'%015d\\n' % number * 65536
file = os.open('/tmp/work', os.O_RDWR | os.O_CREAT)
for number in range(64): os.write(file, piece(number))
os.fsync(file), os.posix_fadvise(file, 0, 0, os.POSIX_FADV_DONTNEED)
input('written\\n')
assert all(os.pread(file, 1 << 20, number << 20) == piece(number) for number in range(64))";
    let mut job = rack.spawn("--cache 32M", &["python3", "-c", PROGRAM]);
    assert_eq!(job.read_line(), "written");
    job
}

pub fn wait_until_status_says(rack: &Rack, words: &str) {
    wait_until(&format!("the status says `{words}`"), || rack.cli("status").stdout.contains(words));
}

#[test]
fn chunks_that_a_power_loss_left_empty_or_zeroed_are_repaired_before_status_shows_all_copies() {
    let rack = storage_rack(3);
    let mut job = job_with_a_scratch_file(&rack);
    lose(&rack, "storage-0");
    for (number, chunk) in fs::read_dir(rack.disk("storage-0").join("chunks")).unwrap().enumerate() {
        let (length, path) = chunk.map(|chunk| (chunk.metadata().unwrap().len(), chunk.path())).unwrap();
        File::create(path).unwrap().set_len(if number % 4 == 3 { length } else { 0 }).unwrap();
    }
    bring_back(&rack, "storage-0");
    lose(&rack, "storage-1");
    rack.wipe("storage-1");
    rack.start("storage-1");
    job.write_line("");
    job.finish().succeeded();
}

#[test]
fn the_dead_disk_of_a_spare_is_named_and_its_copies_are_made_good() {
    let rack = storage_rack(4);
    lose(&rack, "storage-3");
    let script =
        r#"mkfs.ext4 -q -E lazy_journal_init=1 "$0.image" 1G; mount -o loop,noinit_itable "$0.image" "$0""#;
    let disk = OwnDisk::mount(rack.disk("storage-3"), script);
    bring_back(&rack, "storage-3");
    let mut job = job_with_a_scratch_file(&rack);
    sk_test_sys::power_cut::drop_unsynced_writes(&File::open(&disk.0).unwrap()).unwrap();
    wait_until_status_says(&rack, "storage-3: its disk has failed");
    assert_eq!(rack.node("storage-3").state, "sick");
    rack.wait_until_replicated();
    lose(&rack, "storage-1");
    rack.wipe("storage-1");
    rack.start("storage-1");
    job.write_line("");
    job.finish().succeeded();
}

#[test]
fn a_member_whose_disk_is_stuck_is_named_and_replaced() {
    let rack = storage_rack(4);
    save(&rack, 0..16);
    // Opening a FIFO waits as a stuck disk does, and unlike a frozen file system it cannot outlast a killed test.
    let (probe, fifo) = (rack.disk("storage-0").join("probe"), rack.dir().join("fifo"));
    finish(
        Command::new("sh")
            .args(["-ec", r#"mkfifo "$0"; ln "$0" "$0.new"; mv "$0.new" "$1""#])
            .args([&fifo, &probe]),
    )
    .succeeded();
    wait_until_status_says(&rack, "storage-0: its disk does not answer");
    wait_until("a spare has its seat", || with_detail(&rack, "names_member").contains(&"storage-3".into()));
    rack.wait_until_replicated();

    fs::remove_file(probe).unwrap();
    lose(&rack, "storage-0");
    bring_back(&rack, "storage-0");
    verify(&rack, 0..16);
}

#[test]
fn a_disk_that_is_exchanged_under_a_running_node_no_longer_counts() {
    let rack = storage_rack(4);
    rack.freeze("storage-3");
    rack.back_up("storage-3");
    rack.resume("storage-3");
    save(&rack, 0..16);
    rack.freeze("storage-3");
    fs::rename(rack.disk("storage-3"), rack.dir().join("hidden")).unwrap();
    fs::rename(rack.disk("storage-3").with_extension("backup"), rack.disk("storage-3")).unwrap();
    rack.resume("storage-3");
    wait_until_status_says(&rack, "storage-3: its disk has failed");
    rack.wait_until_replicated();
    lose(&rack, "storage-3");
    bring_back(&rack, "storage-3");
    verify(&rack, 0..16);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_running_node_gives_good_receipts_again_after_a_late_report_of_an_earlier_start() {
    let rack = storage_rack(3);
    let (node, disk) = (rack.node("storage-1"), Disk(1));
    let client = crate::storage_sessions::client(&rack, Peer::Node(disk.name()));
    let late = DiskReport::Started { address: node.address, capacity_bytes: 1 << 30, token: 1, group: None };
    client.ask(NamesRequest::Disk(disk, late)).await.unwrap();
    // Every commit now needs its receipt.
    lose(&rack, "storage-0");
    rack.shell("", "head -c 1M /dev/zero > /rack/new; sync /rack/new");
    bring_back(&rack, "storage-0");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_chunk_is_called_garbage_for_another_groups_disk_or_in_a_life_that_has_lapsed() {
    let rack = storage_rack(3);
    let (address, disk) = (rack.node("storage-1").address, Disk(1));
    lose(&rack, "storage-1");
    let client = crate::storage_sessions::client(&rack, Peer::Node(disk.name()));
    let report = async |report| client.ask(NamesRequest::Disk(disk, report)).await;
    let start = |group| DiskReport::Started { address: address.clone(), capacity_bytes: 1, token: 1, group };
    assert_eq!(report(start(Some(GroupId(1)))).await, Err(FileError::NotPermitted));
    let Ok(NamesReply::Started(group, life)) = report(start(None)).await else { panic!("it was refused") };
    for (group, life, is_answered) in
        [(group, life, true), (GroupId(1), life, false), (group, Life(1), false)]
    {
        assert_eq!(report(DiskReport::Judge(group, life, Vec::new())).await.is_ok(), is_answered);
    }
}

/// Each storage node has a file system of this size.
fn rack_on_small_disks(size: &str) -> (Rack, Vec<OwnDisk>) {
    let rack = Rack::empty();
    let script = format!(r#"mkdir -p "$0"; mount -t tmpfs -o size={size},mode=700 disk "$0""#);
    let disks = (0..3).map(|index| OwnDisk::mount(rack.disk(&format!("storage-{index}")), &script)).collect();
    rack.cli("up --memory 2 --storage 3").succeeded();
    (rack, disks)
}

fn save_a_mebibyte(path: PathBuf) -> io::Result<()> {
    let mut file = File::create(path)?;
    file.write_all(&[1; 1 << 20]).and_then(|()| file.sync_all())
}

/// Long links only save time.
fn make_names_until_enospc(rack: &Rack, bytes_max: usize) {
    const THREADS: usize = 8;
    let folders: Vec<_> = (0..THREADS).map(|thread| rack.files().join(format!("links-{thread}"))).collect();
    folders.iter().for_each(|folder| fs::create_dir(folder).unwrap());
    std::thread::scope(|scope| {
        for folder in folders {
            let link = move |number: usize| {
                std::os::unix::fs::symlink("x".repeat(4000), folder.join(number.to_string())).err()
            };
            scope.spawn(move || {
                let error = (0..bytes_max / THREADS / 4000).find_map(link);
                assert_eq!(error.map(|error| error.kind()), Some(ErrorKind::StorageFull));
            });
        }
    });
}

#[test]
fn a_rack_that_is_full_of_data_and_then_of_names_stays_up_restarts_and_can_be_emptied() {
    let (rack, _disks) = rack_on_small_disks("160M");
    let data = |number: u32| rack.files().join(format!("data-{number}"));
    let error = (0..).find_map(|number| save_a_mebibyte(data(number)).err()).unwrap();
    assert_eq!(error.kind(), ErrorKind::StorageFull);
    make_names_until_enospc(&rack, 40 << 20);
    for node in ["storage-0", "storage-1", "storage-2"] {
        lose(&rack, node);
        rack.start(node);
        rack.wait_for_state(node, "up");
    }
    rack.shell("", "rm -r /rack/data-* /rack/links-*");
    wait_until("there is room again", || save_a_mebibyte(data(0)).is_ok());
}

#[test]
fn names_take_no_more_than_the_nodes_capacity_however_large_their_disks() {
    let rack = Rack::up("--memory 2 --node-disk 16M");
    make_names_until_enospc(&rack, 32 << 20);
    wait_until_status_says(&rack, "no room for more names");
    let in_tmp = "import os\nfor number in range(8000): os.symlink('x' * 4000, f'/tmp/{number}')";
    assert!(rack.run("", &["python3", "-c", in_tmp]).stderr.contains("No space left"));
    rack.shell("", "rm -r /rack/links-0");
    wait_until("there is room again", || fs::create_dir(rack.files().join("new")).is_ok());
}

#[test]
fn space_that_is_freed_on_the_disks_is_used_without_a_restart() {
    let (rack, disks) = rack_on_small_disks("96M");
    let fillers = || disks.iter().map(|disk| disk.0.join("filler"));
    for (index, filler) in fillers().enumerate() {
        let node = format!("storage-{index}");
        lose(&rack, &node);
        fs::write(filler, vec![1; 70 << 20]).unwrap();
        bring_back(&rack, &node);
    }
    fillers().for_each(|filler| fs::remove_file(filler).unwrap());
    (0..16).for_each(|number| save_a_mebibyte(rack.files().join(number.to_string())).unwrap());
}

#[test]
fn chunks_leave_the_metadata_service_some_inodes() {
    let (rack, disks) = rack_on_small_disks("512M,nr_inodes=128");
    let data = |number: u32| rack.files().join(format!("data-{number}"));
    assert_eq!(
        (0..).find_map(|number| save_a_mebibyte(data(number)).err()).unwrap().kind(),
        ErrorKind::StorageFull
    );
    disks.iter().for_each(|disk| fs::write(disk.0.join("new"), "").unwrap());
}

#[test]
fn a_drain_is_refused_while_others_have_filled_a_disk_that_had_room_when_its_node_joined() {
    let (rack, disks) = rack_on_small_disks("96M");
    rack.cli("up --storage 4").succeeded();
    (0..30).for_each(|number| save_a_mebibyte(rack.files().join(number.to_string())).unwrap());
    rack.wait_until_replicated();
    let stranger = disks[0].0.join("stranger");
    fs::write(&stranger, vec![1; 48 << 20]).unwrap();
    wait_until("it is refused", || {
        rack.cli("drain --undo storage-3").succeeded();
        rack.cli("drain --no-wait storage-3").stderr.contains("do not fit")
    });
    fs::remove_file(stranger).unwrap();
    wait_until("it is taken", || rack.cli("drain --no-wait storage-3").status.success());
}

#[test]
fn managers_refuse_jobs_for_which_their_disks_lack_room() {
    let rack = Rack::empty();
    let script = r#"mkdir -p "$0"; mount -t tmpfs -o size=48M,mode=700 disk "$0""#;
    let _disks = [0, 1, 2].map(|index| OwnDisk::mount(rack.disk(&format!("manager-{index}")), script));
    rack.cli("up --memory 2").succeeded();
    let job = rack.dir().join("job.sh");
    fs::write(&job, format!("#!/bin/sh\n# {}\n", "x".repeat(900_000))).unwrap();
    let mut submissions = (0..30).map(|_| finish(rack.command("sbatch --hold -D /rack").arg(&job)));
    assert!(submissions.find(|it| !it.status.success()).unwrap().stderr.contains("managers' disks"));
    rack.cli("scancel --user root").succeeded();
    rack.shell("", "true");
}

#[test]
fn a_member_that_the_names_have_outgrown_comes_back_once_they_are_deleted() {
    let rack = Rack::empty();
    let _disk = OwnDisk::mount(
        rack.disk("storage-2"),
        r#"mkdir -p "$0"; mount -t tmpfs -o size=15M,mode=700 disk "$0""#,
    );
    rack.cli("up --memory 2").succeeded();
    let fill = "import os, sys\nfor n in range(int(sys.argv[1])): os.mknod(f'/rack/{n}'), os.setxattr(f'/rack/{n}', 'user.a', b'x' * 60000)";
    // First its snapshot does not fit, and then not even its log.
    for files in ["150", "400"] {
        rack.run("", &["python3", "-c", fill, files]).succeeded();
        rack.shell("", &format!("sleep 1; rm /rack/*; echo {files} > /rack/.kept; sync /rack/.kept"));
        rack.wait_until_replicated();
    }
    lose(&rack, "storage-0");
    assert_eq!(rack.shell("", "mkdir /rack/new; cat /rack/.kept"), "400\n");
}

#[test]
fn files_leave_memory_nodes_on_their_file_system_the_room_that_admitted_jobs_count_on() {
    let rack = Rack::empty_in("/var/tmp");
    let script = r#"mkdir "$0"; truncate -s 2G "$0.image"; mkfs.ext4 -q -m 0 "$0.image"; mount -o loop "$0.image" "$0""#;
    let _disk = OwnDisk::mount(rack.dir().join("disks"), script);
    rack.cli("up --compute 1 --memory 3 --node-memory 128M").succeeded();
    let program = "import os\ninput('admitted\\n')\npieces = [os.urandom(1 << 20) for _ in range(370)]";
    let mut job = rack.spawn("--mem 400M --cache 32M", &["python3", "-c", program]);
    assert_eq!(job.read_line(), "admitted");
    let dd = "dd if=/dev/zero of=large bs=1M count=600 conv=fsync";
    let writer = finish(Command::new("sh").args(["-c", dd]).current_dir(rack.files()));
    assert!(writer.stderr.contains("No space"), "{writer:?}");
    job.write_line("");
    job.finish().succeeded();
}

#[test]
fn a_writer_that_has_met_full_disks_does_not_wait_for_a_silent_node() {
    let rack = Rack::up("--compute 1 --memory 2 --node-disk 64M");
    let write = "dd if=/dev/zero of=large bs=1M count=52 conv=fsync";
    rack.shell("", &format!("cd /rack; head -c 1M /dev/zero > small; sync small; {write}"));
    rack.wait_until_replicated();
    let leaders = with_detail(&rack, "names_leader");
    let silent =
        ["storage-0", "storage-1"].into_iter().find(|node| !leaders.contains(&node.to_string())).unwrap();
    rack.freeze(silent);
    // The writer would give the silent node 30 s.
    rack.shell("", &format!("cd /rack; rm small; sync .; sleep 1.3; rm large; timeout -s KILL 25 {write}"));
    rack.resume(silent);
}

fn save_52_mebibytes(rack: &Rack) {
    (0..52).for_each(|number| save_a_mebibyte(rack.files().join(number.to_string())).unwrap());
}

#[test]
fn repair_leaves_writers_room_while_a_node_is_away() {
    let rack = Rack::up("--memory 2 --storage 4 --node-disk 48M");
    save_52_mebibytes(&rack);
    rack.wait_until_replicated();
    lose(&rack, "storage-3");
    // A sixteenth is kept for writers, so repair stops within one chunk of 45 MiB.
    let is_nearly_full = |node: &&str| rack.node(node).used_bytes >= 44 << 20;
    wait_until("repair has done what it can", || {
        ["storage-0", "storage-1", "storage-2"].iter().all(is_nearly_full)
    });
    std::thread::sleep(std::time::Duration::from_secs(2));
    save_a_mebibyte(rack.files().join("new")).unwrap();
}

#[test]
fn repair_of_tmp_leaves_writers_room_too() {
    let rack = Rack::up("--compute 1 --memory 2 --node-disk 48M");
    let script = "head -c 56M /dev/zero | split -a 4 -b 200K - /tmp/part && sync /tmp/part* && echo saved && read line";
    let mut holder = rack.spawn("", &["sh", "-c", script]);
    assert_eq!(holder.read_line(), "saved");
    lose(&rack, "storage-2");
    let is_nearly_full = |node: &&str| rack.node(node).used_bytes >= 44 << 20;
    wait_until("repair has done what it can", || ["storage-0", "storage-1"].iter().all(is_nearly_full));
    std::thread::sleep(std::time::Duration::from_secs(2));
    save_a_mebibyte(rack.files().join("new")).unwrap();
}

#[test]
fn a_chunk_that_is_lost_keeps_no_others_from_moving() {
    let rack = storage_rack(4);
    save_a_mebibyte(rack.files().join("lost")).unwrap();
    crate::storage::wait_until_stored(&rack, 3 << 20);
    rack.cli("drain storage-3").succeeded();
    for node in ["storage-0", "storage-1", "storage-2", "storage-3"] {
        fs::read_dir(rack.disk(node).join("chunks"))
            .unwrap()
            .for_each(|copy| fs::write(copy.unwrap().path(), "").unwrap());
    }
    assert!(!rack.run("", &["cat", "/rack/lost"]).status.success());
    wait_until_status_says(&rack, "1 chunks are short of copies");
    save_52_mebibytes(&rack);
    rack.cli("drain --undo storage-3").succeeded();
    wait_until("it has its share", || rack.node("storage-3").used_bytes > 20 << 20);
}

#[test]
fn a_drain_is_refused_if_the_files_do_not_fit_elsewhere() {
    let rack = Rack::up("--memory 2 --storage 4 --node-disk 48M");
    save_52_mebibytes(&rack);
    crate::storage::wait_until_stored(&rack, 3 * (52 << 20));
    assert!(rack.cli("drain storage-3").refusal().contains("do not fit"));
}

#[test]
fn a_node_serves_its_chunks_and_keeps_its_seat_for_as_long_as_its_names_take_to_load() {
    let (rack, runtime) = (storage_rack(4), tokio::runtime::Runtime::new().unwrap());
    save(&rack, 0..16);
    rack.wait_until_replicated();
    let admin = crate::storage_sessions::client(&rack, Peer::Admin);
    rack.kill("storage-1");
    // Reading it takes until the test lets it end.
    let snapshot = rack.disk("storage-1").join("names/snapshot");
    finish(Command::new("mkfifo").arg(&snapshot)).succeeded();
    rack.start("storage-1");

    let probe = || admin.ask_disk(Disk(1), ChunkRequest::Probe, Duration::from_secs(1));
    wait_until("it serves chunks", || runtime.block_on(probe()).is_ok());
    let is_counted_in = || matches!(runtime.block_on(admin.ask(NamesRequest::Map)), Ok(NamesReply::Map(map)) if !map.is_down(Disk(1)));
    wait_until("it is counted in", is_counted_in);
    // Longer than a node may be away.
    std::thread::sleep(Duration::from_secs(6));
    assert!(is_counted_in());
    let status = rack.json("status");
    assert!(
        status["fully_replicated"] == false && status.to_string().contains("loading the names"),
        "{status}"
    );

    let end_of_file = File::options().write(true).open(&snapshot).unwrap();
    fs::remove_file(&snapshot).unwrap();
    drop(end_of_file);
    rack.wait_for_state("storage-1", "up");
    rack.wait_until_replicated();
    verify(&rack, 0..16);
}

#[test]
fn a_member_that_dies_while_it_loads_is_replaced_though_it_starts_again_at_once() {
    let rack = storage_rack(4);
    rack.wait_until_replicated();
    rack.kill("storage-1");
    finish(Command::new("mkfifo").arg(rack.disk("storage-1").join("names/snapshot"))).succeeded();
    rack.start("storage-1");
    wait_until("it is loading", || rack.json("status").to_string().contains("loading the names"));
    rack.kill("storage-1");
    rack.start("storage-1");
    rack.wait_until_replicated();
}
