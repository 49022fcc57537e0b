//! Snapshots, as jobs and login machines see them, and backups that are made from one.

use std::fs;
use std::io::Read;
use std::path::Path;
use std::process::Command;

use sk_testkit::{Rack, finish, wait_until};

use super::Puppet;

/// Makes numbered files in two folders in turn, without syncing, until it is killed.
const BUSY: &str = "import itertools, os
os.makedirs('busy/a'); os.makedirs('busy/b')
for number in itertools.count():
    for folder in 'ab':
        with open(f'busy/{folder}/{number % 200}', 'w') as file: file.write(str(number))
    if number == 200: print('busy', flush=True)";

fn shell_in(folder: &Path, script: &str) -> String {
    finish(Command::new("sh").args(["-ec", script]).current_dir(folder)).succeeded()
}

fn kept_bytes(rack: &Rack) -> u64 {
    rack.json("quota").as_array().unwrap().iter().map(|user| user["kept_bytes"].as_u64().unwrap()).sum()
}

#[test]
fn a_snapshot_has_all_that_was_closed_keeps_its_permissions_and_cannot_be_changed() {
    let (rack, mut writer, mut reader) = Puppet::pair();
    writer.run("mkdir('d'); put = lambda name, text: (f := open(name, O_CREAT | O_WRONLY | O_TRUNC, 0o644), write(f, text), close(f))");
    writer
        .run("put('d/secret', b'x'); chmod('d/secret', 0o600); [put(f'd/{n}', b'old') for n in range(300)]");
    rack.cli("snapshot create before").succeeded();
    writer.run("[remove(f'd/{n}') for n in range(1, 300)]; put('d/0', b'new'); chmod('d/secret', 0o644)");

    reader.run("chdir('.snapshots/before/d')");
    assert_eq!(reader.ask("{read(open(str(n), O_RDONLY), 9) for n in range(300)}"), "{b'old'}");
    assert_eq!(
        reader.ask("getcwd(), listdir('../..'), '.snapshots' in listdir('../../..')"),
        "('/rack/.snapshots/before/d', ['before'], False)"
    );
    for change in [
        "open('0', O_WRONLY)",
        "open('0', O_RDONLY | O_TRUNC)",
        "open('new', O_CREAT)",
        "remove('0')",
        "chmod('0', 0)",
        "utime('0')",
        "rename('0', '/rack/0')",
        "link('0', '/rack/0')",
        "setxattr('0', 'user.a', b'')",
        "mkdir('../../new')",
        "rmdir('../../before')",
        "mkdir('/rack/mine'); rename('/rack/mine', '/rack/.snapshots')",
    ] {
        assert_eq!(reader.ask(change), "EROFS", "{change}");
    }
    assert_eq!(fs::read(rack.files().join(".snapshots/before/d/0")).unwrap(), b"old");

    let user = rack.account(1001);
    assert_eq!(user.shell("cd /rack/.snapshots/before/d; flock -s 7 cat 7; ! cat secret").succeeded(), "old");
    assert!(user.cli("snapshot list").succeeded().contains("before"));
    assert!(user.cli("snapshot delete before").refusal().contains("administrator"));
    assert!(rack.cli("snapshot create before").refusal().contains("already"));
    assert!(!rack.cli("snapshot create ../up").status.success());
    rack.cli("snapshot delete before").succeeded();
    assert_eq!(reader.ask("listdir('/rack/.snapshots')"), "[]");
}

#[test]
fn a_snapshots_data_is_repaired_outlives_a_restart_and_is_freed_with_it() {
    let rack = Rack::up("");
    let sum = rack.shell("", "cd /rack; head -c 20M /dev/urandom > large; sha256sum < large");
    rack.cli("snapshot create kept").succeeded();
    fs::remove_file(rack.files().join("large")).unwrap();
    wait_until("only the snapshot has it", || kept_bytes(&rack) == 20 << 20);
    for node in ["storage-0", "storage-1", "storage-2"] {
        rack.kill(node);
        rack.wipe(node);
        rack.start(node);
        wait_until("it has copied the data", || rack.node(node).used_bytes >= 20 << 20);
        rack.wait_until_replicated();
    }
    rack.reconfigure(|config| config.snapshots.hourly = 1);
    assert_eq!(rack.shell("", "sha256sum < /rack/.snapshots/kept/large"), sum);
    rack.cli("snapshot delete kept").succeeded();
    wait_until("its room is free", || kept_bytes(&rack) == 0 && rack.used_bytes("storage") < 10 << 20);
    wait_until("the schedule has taken one", || rack.cli("snapshot list").succeeded().contains("hourly-"));
}

#[test]
fn a_backup_of_a_busy_rack_is_one_moment_of_it_and_is_restored_whole_into_a_new_rack() {
    let (rack, new, backup) = (Rack::up(""), Rack::up(""), tempfile::tempdir().unwrap());
    shell_in(&rack.files(), "mkdir -m 2750 team; cd team; head -c 3M /dev/urandom > data; ln data again; ln -s data link; mkfifo pipe
        truncate -s 1G sparse; echo end >> sparse; touch -d 2001-02-03 data; chown -R 1001:1002 .; chmod 4711 data
        python3 -c 'import os; os.setxattr(\"data\", \"user.note\", b\"kept\")'");
    let mut busy = rack.spawn("-D /rack", &["python3", "-c", BUSY]);
    assert_eq!(busy.read_line(), "busy");
    rack.cli("snapshot create backup").succeeded();
    let snapshot = rack.files().join(".snapshots/backup");
    for (from, to) in [(&*snapshot, backup.path()), (backup.path(), &new.files())] {
        finish(Command::new("rsync").args(["-aHAXS", "--numeric-ids"]).arg(from.join("")).arg(to))
            .succeeded();
    }
    assert!(busy.is_running());

    let describe = "find team busy -printf '%p %y %m %U:%G %n %T@ %l\\n' | sort; find team busy -type f -size -9M | sort | xargs cksum
        stat -c %s team/sparse; tail -c 4 team/sparse; test $(stat -c %b team/sparse) -lt 99
        python3 -c 'import os; print(os.getxattr(\"team/again\", \"user.note\"))'";
    assert_eq!(shell_in(&new.files(), describe), shell_in(&snapshot, describe));
    let newest = |folder: &str| {
        let files = fs::read_dir(new.files().join("busy").join(folder)).unwrap();
        files
            .filter_map(|file| fs::read_to_string(file.unwrap().path()).unwrap().parse::<i64>().ok())
            .max()
            .unwrap()
    };
    assert!(newest("b") >= 200 && matches!(newest("a") - newest("b"), 0 | 1));
}

#[test]
fn a_deleted_snapshot_gives_errors_and_no_empty_folder() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("mkdir('d'); mknod('d/file')");
    rack.cli("snapshot create gone").succeeded();

    job.run("folder = open('.snapshots/gone/d', O_RDONLY); names = scandir('.snapshots/gone/d')");
    rack.cli("snapshot delete gone").succeeded();
    assert_eq!([job.ask("list(names)"), job.ask("stat('file', dir_fd=folder)")], ["ESTALE"; 2]);
}

#[test]
fn a_snapshot_has_every_write_that_came_before_a_change_that_it_has() {
    let rack = Rack::up("");
    let program = "import os, time
records = os.open('records', os.O_CREAT | os.O_WRONLY)
print(flush=True)
for number in range(10**6): os.write(records, b'x'), os.mknod(f'done-{number}'), time.sleep(0.005)";
    let mut job = rack.spawn("-D /rack", &["python3", "-c", program]);
    job.read_line();
    for name in 0..3 {
        rack.cli(&format!("snapshot create {name}")).succeeded();
        shell_in(
            &rack.files().join(format!(".snapshots/{name}")),
            "test $(wc -c < records) -ge $(ls | grep -c done-)",
        );
    }
}

#[test]
fn rolling_snapshots_keep_only_what_they_show_and_never_change() {
    const ROUND: &str = "import os, random
file = os.open('/rack/table', os.O_RDWR)
for page in random.sample(range(2048), 512): os.pwrite(file, os.urandom(4096), page * 4096)
os.fsync(file)";
    let rack = Rack::up("--compute 1 --memory 2");
    rack.shell("", "head -c 8M /dev/urandom > /rack/table");
    let mut contents = Vec::new();
    for round in 0..10 {
        rack.run("", &["python3", "-c", ROUND]).succeeded();
        rack.cli(&format!("snapshot create {round}")).succeeded();
        contents.push(fs::read(rack.files().join("table")).unwrap());
    }
    let path = |round: usize| rack.files().join(format!(".snapshots/{round}/table"));
    // This reader has the file's layout from before the compaction.
    let (mut early, mut read) = (fs::File::open(path(8)).unwrap(), vec![0]);
    early.read_exact(&mut read).unwrap();
    (0..8).for_each(|round| _ = rack.cli(&format!("snapshot delete {round}")).succeeded());
    // The two show 10 MiB, and a quarter of a chunk may be dead.
    wait_until("the dead bytes are freed", || rack.used_bytes("storage") < 3 * (14 << 20));
    early.read_to_end(&mut read).unwrap();
    assert!(read == contents[8]);
    drop(early);
    rack.reconfigure(|_| ());
    assert!([8, 9].into_iter().all(|round| fs::read(path(round)).unwrap() == contents[round]));
    assert!(fs::read(rack.files().join("table")).unwrap() == contents[9]);
    [8, 9].into_iter().for_each(|round| _ = rack.cli(&format!("snapshot delete {round}")).succeeded());
    fs::remove_file(rack.files().join("table")).unwrap();
    wait_until("all is freed", || kept_bytes(&rack) == 0 && rack.used_bytes("storage") < 1 << 20);
}

#[test]
fn bytes_that_died_before_a_snapshot_are_freed_when_the_disks_are_full() {
    const PREPARE: &str = "import os
file = os.open('/rack/table', os.O_WRONLY | os.O_CREAT)
for length in 1 << 20, 460 << 10:
    for number in range(128): os.pwrite(file, os.urandom(length), number << 20)
    os.fsync(file)";
    let rack = Rack::up("--compute 1 --memory 2 --node-disk 200M");
    rack.run("", &["python3", "-c", PREPARE]).succeeded();
    let sum = rack.shell("", "cksum < /rack/table");
    rack.cli("snapshot create early").succeeded();
    rack.shell("", "dd if=/dev/urandom of=/rack/new bs=1M count=16 conv=fsync");
    assert_eq!(rack.shell("", "cksum < /rack/table; cksum < /rack/.snapshots/early/table"), sum.repeat(2));
}
