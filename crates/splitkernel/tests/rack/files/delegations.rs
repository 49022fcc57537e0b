//! A node that works alone in a folder does not wait for each change, and nobody can tell but by its death.

use sk_testkit::{Rack, wait_until};

use super::full_rack::fill;
use super::{Puppet, names_requests};

/// Enough changes for the working directory to be delegated.
const WARM_UP: &str = "[mkdir(f'warm-{n}') for n in range(4)]";

#[test]
fn many_small_files_are_made_and_removed_in_few_requests_and_are_durable_by_the_exit() {
    let rack = Rack::up("--compute 2");
    let script = "cd /rack; mkdir top; cd top; for n in $(seq 20); do mkdir $n; for m in $(seq 30); do
        echo $n.$m > $n/$m; done; mv $n/1 $n/first; rm $n/2; done";
    let before = names_requests(&rack);
    rack.shell("-w compute-0", script);
    rack.kill("compute-0");
    let requests = names_requests(&rack) - before;
    assert!(requests < 600, "{requests} requests for 600 files");
    let expected = (1..=20).flat_map(|n| (1..=30).filter(|&m| m != 2).map(move |m| format!("{n}.{m}")));
    let found = rack.shell("-w compute-1", "cat /rack/top/*/* | sort -V");
    assert!(found.lines().eq(expected), "{found}");
}

#[test]
fn every_kind_of_delegated_change_is_seen_at_once_on_another_node() {
    let (_rack, mut writer, mut reader) = Puppet::pair();
    let cases = [
        ("Path('new').write_text('closed')", "Path('new').read_text() == 'closed'"),
        ("Path('file').write_text('again')", "Path('file').read_text() == 'again'"),
        ("link('file', 'new')", "stat('file').st_nlink == 2"),
        ("symlink('file', 'new')", "readlink('new') == 'file'"),
        ("unlink('file')", "'file' not in listdir()"),
        ("rename('file', 'warm-0/file')", "Path('warm-0/file').read_text() == 'abc'"),
        ("rename('warm-0', 'warm-1')", "not path.exists('warm-0')"),
        ("chmod('file', 0o604); utime('file', (5, 7))", "stat('file')[0::8] == (0o100604, 7)"),
        ("truncate('file', 1)", "Path('file').read_text() == 'a'"),
    ];
    for (number, (change, check)) in cases.into_iter().enumerate() {
        writer.run(&format!("mkdir('/rack/{number}'); chdir('/rack/{number}')"));
        reader.run(&format!("chdir('/rack/{number}')"));
        writer.run(&format!("{WARM_UP}; Path('file').write_text('abc'); {change}"));
        assert_eq!([reader.ask(check), writer.ask(check)], ["True", "True"], "{change}");
    }
}

#[test]
fn what_survives_a_writers_node_is_a_state_that_existed_and_has_all_that_was_synced() {
    const WRITER: &str = "
import os
os.mkdir('/rack/top'); os.chdir('/rack/top')
for n in range(10**9):
    with open('next', 'w') as file:
        file.write(str(n) * 100)
    os.rename('next', str(n))
    if n % 300 == 299:
        os.fsync(synced := os.open(str(n) if n % 600 == 299 else '.', os.O_RDONLY)); os.close(synced)
        print(n, flush=True)
";
    for syncs in [1, 2] {
        let rack = Rack::up("");
        let mut job = rack.spawn("", &["python3", "-c", WRITER]);
        let synced: usize = (0..syncs).map(|_| job.read_line().parse().unwrap()).max().unwrap();
        rack.kill("compute-0");
        let top = rack.files().join("top");
        let count = std::fs::read_dir(&top)
            .unwrap()
            .filter(|entry| entry.as_ref().unwrap().file_name() != "next")
            .count();
        assert!(count > synced, "{count} files are left, after a sync of number {synced}");
        for n in 0..count {
            assert_eq!(std::fs::read_to_string(top.join(n.to_string())).unwrap(), n.to_string().repeat(100));
        }
    }
}

/// Chunks that no file names yet fill the disks without the names group knowing, so it goes on delegating.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_whose_closed_files_cannot_be_saved_fails_and_replaces_no_good_file() {
    let rack = Rack::up("--node-disk 140M");
    rack.shell("", "mkdir /rack/top; echo good > /rack/top/result");
    let mut bystander = Puppet::on(&rack, "compute-0");
    let ballast = fill(&rack).await;
    // Python never looks at what closing its output says.
    let script = "cd /rack/top; mkdir a b c d; python3 -c 'print(900000 * chr(7))' > next && mv next result";
    let ended = rack.run("", &["sh", "-c", script]);
    assert!(ended.refusal().contains("could not be saved"), "{}", ended.stderr);
    assert_eq!(bystander.ask("Path('top/result').read_text()"), r"'good\n'");

    drop(ballast);
    wait_until("the space is free again", || rack.used_bytes("storage") < 16 << 20);
    rack.shell("", "cd /rack/top; echo better > next; mv next result");
    assert_eq!(bystander.ask("Path('top/result').read_text()"), r"'better\n'");
}
