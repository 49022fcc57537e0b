//! A node that answers from its leases gives the answers that the storage monitors would.

use std::sync::Arc;
use std::sync::atomic::{AtomicU16, Ordering};
use std::time::{Duration, Instant};

use sk_testkit::{CuttableLink, Rack, network, wait_until};

use super::{Puppet, names_detail, names_requests};

/// How many requests the metadata service gets during `work`, unless its leader changes. Each has a count of its own.
fn requests_during(rack: &Rack, work: impl FnOnce()) -> Option<u64> {
    let (leader, before) = (crate::storage::names_leader(rack), names_requests(rack));
    work();
    names_requests(rack).checked_sub(before).filter(|_| crate::storage::names_leader(rack) == leader)
}

/// Has the puppet repeat an expression until it gives its answers by itself.
fn earn_leases(rack: &Rack, puppet: &mut Puppet, expression: &str) {
    wait_until("leases are taken", || {
        let repeat = || puppet.run(&format!("[{expression} for _ in range(100)]"));
        requests_during(rack, repeat).is_some_and(|requests| requests < 50)
    });
}

#[test]
fn small_files_are_read_in_few_requests_and_again_in_none_but_the_jobs_own() {
    let rack = Rack::up("--compute 2");
    let make = "cd /rack; for n in $(seq 20); do mkdir -p top/$n; for m in $(seq 50); do echo $n.$m > top/$n/$m; done; done";
    let expected = rack.shell("-w compute-0", &format!("{make}; grep -r . top | cksum"));
    rack.kill("compute-0");
    for requests_max in [150, 50] {
        let before = names_requests(&rack);
        assert_eq!(rack.shell("-w compute-1", "cd /rack; grep -r . top | cksum"), expected);
        let requests = names_requests(&rack) - before;
        assert!(requests < requests_max, "{requests} requests for 1,000 files");
    }
}

/// Their paths are used often enough for the kernel to remember all but the last step.
#[test]
fn a_busy_folder_that_is_swapped_on_another_node_is_seen_at_once() {
    let (_rack, mut reader, mut writer) = Puppet::pair();
    for round in 0..10 {
        writer.run(&format!(
            "[(makedirs(f'{round}/{{d}}/sub'), Path(f'{round}/{{d}}/sub/file').write_text(d)) for d in 'ab']"
        ));
    }
    // Until the writer's delegations have ended, a reader would recall them, and get no lease for a while.
    std::thread::sleep(std::time::Duration::from_millis(1500));
    for round in 0..10 {
        let read = format!("Path('{round}/a/sub/file').read_text()");
        reader.run(&format!("[{read} for _ in range(100)]"));
        writer.run(&format!("rename('{round}/a', '{round}/old'); rename('{round}/b', '{round}/a')"));
        assert_eq!(reader.ask(&read), "'b'");
    }
}

#[test]
fn every_kind_of_change_is_seen_at_once_by_a_node_with_leases() {
    let (rack, mut reader, mut writer) = Puppet::pair();
    // Each has a folder of its own, so that no change recalls a lease for another.
    let cases = [
        ("Path(d, 'new').touch()", "path.exists(d + '/new')"),
        ("link(d + '/file', d + '/new')", "stat(d + '/file').st_nlink == 2"),
        ("unlink(d + '/file')", "not path.exists(d + '/file')"),
        ("rename(d + '/file', 'aside/file')", "not path.exists(d + '/file')"),
        ("rename('aside/other', d + '/file')", "stat(d + '/file').st_size == 0"),
        ("chmod(d, 0o700)", "stat(d).st_mode & 0o777 == 0o700"),
        ("truncate(d + '/file', 1)", "stat(d + '/file').st_size == 1"),
        ("posix_fallocate(open(d + '/file', O_WRONLY), 0, 9)", "stat(d + '/file').st_size == 9"),
        ("write(f := open(d + '/file', O_WRONLY), b'more'); fsync(f)", "stat(d + '/file').st_size == 4"),
    ];
    let folders = format!("map(str, range({}))", 2 * cases.len());
    writer
        .run(&format!("[(mkdir(d), Path(d, 'file').write_text('abc')) for d in {folders}]; mkdir('aside')"));
    let ask_about_all = format!("[(stat(d + '/file'), path.exists(d + '/new')) for d in {folders}]");
    earn_leases(&rack, &mut reader, &ask_about_all);

    for (number, (change, check)) in cases.iter().chain(&cases).enumerate() {
        // The holder's own changes must be seen too.
        let changer = if number < cases.len() { &mut writer } else { &mut reader };
        changer.run(&format!("Path('aside/other').touch(); d = '{number}'; {change}"));
        assert_eq!(reader.ask(&format!("d = '{number}'; {check}")), "True", "{change}");
        reader.run(&format!("[path.exists(d + '/file') for d in {folders}]"));
    }
}

#[test]
fn a_lease_in_a_busy_folder_answers_for_its_name_only_until_that_changes() {
    let (rack, mut reader, mut writer) = Puppet::pair();
    writer.run("mkdir('input'); Path('input/file').touch()");
    wait_until("both are leased, though their parent keeps changing", || {
        std::fs::create_dir(rack.files().join("output")).unwrap();
        std::fs::remove_dir(rack.files().join("output")).unwrap();
        let requests = requests_during(&rack, || reader.run("[stat('input/file') for _ in range(100)]"));
        // Each asks whether the parent may be searched, which no lease says.
        requests.is_some_and(|requests| requests < 100 + 50)
    });
    reader.run("stat('input/file')");
    writer.run("rename('input', 'moved'); mkdir('input')");
    assert_eq!(reader.ask("path.exists('input/file'), path.exists('moved/file')"), "(False, True)");
}

#[test]
fn a_busy_readers_lease_changes_no_lock_and_hides_no_write() {
    let (rack, mut reader, mut writer) = Puppet::pair();
    let lock_and_unlock = "(lockf(f, LOCK_SH), lockf(f, LOCK_UN))";
    reader.run("f = open('leased', O_CREAT | O_RDWR)");
    writer.run("f = open('leased', O_RDWR)");

    earn_leases(&rack, &mut reader, lock_and_unlock);
    reader.run("lockf(f, LOCK_SH, 10, 0); lockf(f, LOCK_UN, 5, 0)");
    assert_eq!(writer.ask("lockf(f, LOCK_EX | LOCK_NB, 5, 0)"), "None");
    assert_eq!(writer.ask("lockf(f, LOCK_EX | LOCK_NB, 1, 5)"), "EAGAIN");
    writer.run("lockf(f, LOCK_UN)");

    earn_leases(&rack, &mut reader, lock_and_unlock);
    reader.run("lockf(f, LOCK_SH, 3, 7)");
    let probe = "struct.unpack('hhqqi', fcntl(f, F_GETLK, struct.pack('hhqqi', F_WRLCK, 0, 0, 0, 0)))[2:4]";
    assert_eq!(writer.ask(probe), "(7, 3)");

    earn_leases(&rack, &mut reader, lock_and_unlock);
    reader.run("pread(f, 1, 0)");
    writer.run("pwrite(f, b'x', 0); fsync(f)");
    assert_eq!(reader.ask("lockf(f, LOCK_SH); pread(f, 1, 0)"), "b'x'");
    reader.run("close(dup(f))");
    writer.run("lockf(f, LOCK_EX | LOCK_NB)");
}

#[test]
fn a_lease_outlives_the_leader_and_ends_with_its_holders_fence() {
    let (rack, mut holder, mut writer) = Puppet::pair();
    earn_leases(&rack, &mut holder, "path.exists('new')");
    ["storage-0", "storage-1", "storage-2"].iter().for_each(|node| rack.kill(node));
    rack.cli("up").succeeded();
    writer.run("mkdir('new')");
    assert_eq!(holder.ask("path.exists('new')"), "True");

    earn_leases(&rack, &mut holder, "path.exists('newer')");
    rack.freeze("compute-0");
    writer.run("mkdir('newer')");
}

/// A rack, puppets on a holder of leases and on another node, and the means to take the holder's machine away.
fn holder_to_lose(prepare: impl FnOnce(&Rack)) -> (Rack, [Puppet; 2], impl FnOnce(&Rack)) {
    let lost_port = Arc::new(AtomicU16::new(0));
    let port = lost_port.clone();
    network::enter_faulty(u16::MAX, move |packet| {
        usize::from(u16::from_be_bytes([packet[22], packet[23]]) != port.load(Ordering::Relaxed))
    });
    let rack = Rack::up("--compute 2");
    prepare(&rack);
    let (mut holder, writer) = (Puppet::on(&rack, "compute-0"), Puppet::on(&rack, "compute-1"));
    earn_leases(&rack, &mut holder, "path.exists('new')");
    let address = rack.node("compute-0").address;
    let lose = move |rack: &Rack| {
        rack.freeze("compute-0");
        lost_port.store(address.rsplit(':').next().unwrap().parse().unwrap(), Ordering::Relaxed);
    };
    (rack, [holder, writer], lose)
}

#[test]
fn a_holder_whose_machine_is_out_of_reach_is_not_waited_for_until_its_fence() {
    // The fence comes 2.5 s after the suspicion, and the session should end with the latter.
    let (rack, [_holder, mut writer], lose) =
        holder_to_lose(|rack| rack.reconfigure(|config| config.silence_ms = 4000));
    lose(&rack);
    writer.run("mkdir('new')");
    let logs = ["storage-0", "storage-1", "storage-2"].map(|node| rack.log(node)).concat();
    assert!(logs.contains("ending the session of compute-0"), "{logs}");
}

/// `has_file` opens the file on the node that is lost, and `change` must then wait for that.
fn assert_a_writer_waits_for_no_fence(has_file: &str, change: &str) {
    let (rack, [mut holder, mut writer], lose) =
        holder_to_lose(|rack| rack.reconfigure(|config| config.silence_ms = 4000));
    writer.run("f = open('file', O_CREAT | O_WRONLY); write(f, b'old'); fsync(f)");
    holder.run(has_file);
    // It takes any lease back.
    writer.run("write(f, b'older'); fsync(f)");
    lose(&rack);
    writer.run(change);
    let logs = ["storage-0", "storage-1", "storage-2"].map(|node| rack.log(node)).concat();
    assert!(logs.contains("ending the session of compute-0"), "{logs}");
}

#[test]
fn a_mapper_whose_machine_is_out_of_reach_is_not_waited_for_until_its_fence() {
    assert_a_writer_waits_for_no_fence("m = mmap.mmap(open('file', O_RDWR), 0)", "write(f, b'x'); fsync(f)");
}

#[test]
fn an_appender_whose_machine_is_out_of_reach_is_not_waited_for_until_its_fence() {
    assert_a_writer_waits_for_no_fence("f = open('file', O_RDWR | O_APPEND)", "ftruncate(f, 0)");
}

#[test]
fn a_node_that_reaches_one_storage_node_still_writes_but_gives_its_leases_back_unasked() {
    let rack = Rack::up("--compute 2");
    let links = ["storage-0", "storage-1"].map(|node| {
        let link = CuttableLink::new(&rack, "compute-0", node);
        rack.wait_until_replicated();
        link
    });
    let mut holder = Puppet::on(&rack, "compute-0");
    holder.run("mkdir('held')");
    earn_leases(&rack, &mut holder, "path.exists('held/new')");
    assert!(names_detail(&rack, "leased_inodes") > 0);

    links.iter().for_each(CuttableLink::cut);
    wait_until("it has no lease", || {
        assert_eq!(holder.ask("path.exists('held/new')"), "False");
        holder.run("f = open('file', O_CREAT | O_WRONLY); write(f, b'x' * 200_000); fsync(f); close(f)");
        names_detail(&rack, "leased_inodes") == 0
    });
}

#[test]
fn a_slow_node_can_open_a_file_that_keeps_being_replaced() {
    let rack = Rack::up("--compute 2");
    let links = ["storage-0", "storage-1", "storage-2"].map(|node| {
        let link = CuttableLink::new(&rack, "compute-0", node);
        rack.wait_until_replicated();
        link
    });
    let (mut reader, mut writer) = (Puppet::on(&rack, "compute-0"), Puppet::on_login_machine());
    writer.run(&format!("chdir('{}'); Path('file').write_text('new')", rack.files().display()));
    let replace = "(Path('next').write_text('new'), rename('next', 'file'), __import__('time').sleep(0.05))";
    writer.begin(&format!("len([{replace} for _ in iter(lambda: path.exists('stop'), True)]) > 0"));

    links.iter().for_each(|link| link.delay(120));
    for _ in 0..4 {
        assert_eq!(reader.ask("Path('file').read_text()"), "'new'");
    }
    std::fs::write(rack.files().join("stop"), "").unwrap();
    assert_eq!(writer.outcome(), "True");
}

/// How long a job takes that needs the lease of a node which has just been lost.
fn time_job_after_loss(rack: &Rack, lose: impl FnOnce(&Rack)) -> Duration {
    lose(rack);
    let began = Instant::now();
    rack.shell("-w compute-1", "mkdir /rack/new");
    began.elapsed()
}

mod known_issues {
    use super::*;

    /// The bound is missed by little, so this takes up to five racks.
    fn see_a_wait_exceed_its_bound(time_job: impl Fn() -> Duration) {
        sk_testkit::must_fail_with("it took", || {
            for time in std::iter::repeat_with(time_job).take(5) {
                assert!(time.as_secs() < 3, "it took {time:?}");
            }
        });
    }

    /// These nodes get a quarter of the time, in slices, as they would beside far more work than there are CPUs.
    fn time_job_beside_starved(nodes: &[&str]) -> Duration {
        let (rack, _puppets, lose) = holder_to_lose(|_| {});
        std::thread::scope(|scope| {
            let job = scope.spawn(|| time_job_after_loss(&rack, lose));
            while !job.is_finished() {
                nodes.iter().for_each(|node| rack.freeze(node));
                std::thread::sleep(Duration::from_millis(150));
                nodes.iter().for_each(|node| rack.resume(node));
                std::thread::sleep(Duration::from_millis(50));
            }
            job.join().unwrap()
        })
    }

    /// A node must outlive an outage of 2.5 s, which leaves a busy host too little for the rest.
    #[test]
    fn a_job_that_needs_a_lost_nodes_lease_ends_within_three_seconds() {
        see_a_wait_exceed_its_bound(|| {
            time_job_beside_starved(&["compute-1", "manager-0", "manager-1", "manager-2"])
        });
    }

    /// The next leader begins to count the outage only once it is elected.
    #[test]
    fn a_lease_that_is_lost_along_with_the_names_leader_is_free_within_three_seconds() {
        see_a_wait_exceed_its_bound(|| {
            let (rack, _puppets, lose) = holder_to_lose(|_| {});
            rack.freeze(&crate::storage::names_leader(&rack));
            time_job_after_loss(&rack, lose)
        });
    }

    #[test]
    fn a_starved_rack_waits_under_three_seconds_for_a_lost_node() {
        see_a_wait_exceed_its_bound(|| time_job_beside_starved(&["storage-0", "storage-1", "storage-2"]));
    }
}
