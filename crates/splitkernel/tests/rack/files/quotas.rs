//! Quotas stop only the user who goes over, and a full rack can be mended by what `quota` shows.

use serde_json::Value;
use sk_testkit::{Account, Rack, start, wait_until};

use super::{Puppet, names_requests};

const MIB: u64 = 1 << 20;

fn usage(rack: &Rack, uid: u32, field: &str) -> u64 {
    let users = rack.json("quota");
    let found = users.as_array().unwrap().iter().find(|user| user["uid"] == uid);
    found.map_or(&Value::from(0), |user| &user[field]).as_u64().unwrap()
}

fn open_rack(options: &str) -> Rack {
    let rack = Rack::up(options);
    rack.shell("", "mkdir -m 777 /rack/all");
    rack
}

#[track_caller]
fn assert_over_quota(user: &Account, script: &str) {
    let ended = user.shell(script);
    assert!(!ended.status.success() && ended.stderr.contains("quota"), "{script}: {ended:?}");
}

#[test]
fn bytes_beyond_a_quota_are_refused_to_that_user_alone_wherever_they_are() {
    let rack = open_rack("");
    let (user, other) = (rack.account(1001), rack.account(1002));
    assert!(user.cli("quota set --user 1001 --bytes 9G").refusal().contains("administrator"));
    rack.cli("quota set --user 1001 --bytes 10M").succeeded();
    let sum = user.shell("cd /rack/all; head -c 4M /dev/urandom > good; cksum good").succeeded();
    for file in ["/rack/all/large", "/tmp/large"] {
        assert_over_quota(&user, &format!("dd if=/dev/urandom of={file} bs=1M count=8 conv=fsync"));
        assert!(usage(&rack, 1001, "bytes") <= 10 * MIB);
    }
    other.shell("head -c 20M /dev/urandom > /rack/all/theirs").succeeded();

    let mut holder = start(
        user.command("run -D /rack/all -- sh -c").arg("exec 3< large; rm large; echo removed; read line"),
    );
    holder.read_line();
    assert_over_quota(&user, "dd if=/dev/urandom of=/rack/all/next bs=1M count=3 conv=fsync");
    holder.write_line("");
    holder.finish().succeeded();
    wait_until("it no longer counts", || usage(&rack, 1001, "bytes") < 7 * MIB);
    assert_eq!(user.shell("cd /rack/all; head -c 3M /dev/urandom > next && cksum good").succeeded(), sum);
    assert!(user.cli("quota").succeeded().contains("7M/10M"));
}

#[test]
fn files_beyond_a_quota_are_refused_and_their_user_can_still_run_a_job_to_delete_some() {
    let rack = open_rack("");
    let user = rack.account(1001);
    rack.cli("quota set --user 1001 --files 1500").succeeded();
    assert_over_quota(
        &user,
        "mkdir /rack/all/many; cd /rack/all/many; for n in $(seq 3000); do : > $n; done",
    );
    assert!((1490..1700).contains(&std::fs::read_dir(rack.files().join("all/many")).unwrap().count()));
    assert_over_quota(&user, "cd /tmp; for n in $(seq 300); do : > $n; done");
    user.cli("submit --wait -D /rack -- rm -r /rack/all/many").succeeded();
    user.shell("mkdir /rack/all/again").succeeded();
    rack.cli("quota set --user 1001 --files none").succeeded();
    assert!(!rack.cli("quota").succeeded().contains('/'));
}

#[test]
fn each_hard_link_counts_as_a_file_until_it_is_removed_in_any_way() {
    let rack = open_rack("");
    let user = rack.account(1001);
    user.shell("cd /rack/all; touch a");
    let before = usage(&rack, 1001, "files");
    rack.cli("quota set --user 1001 --files 50").succeeded();
    assert_over_quota(&user, "cd /rack/all; for n in $(seq 9000); do ln a link$n; done");
    user.shell("cd /rack/all; rm link??*; touch b; mv b link1; rm link?");
    user.shell("cd /tmp; echo > a; mkdir d; ln a b; ln a d/c; sync a").succeeded();
    wait_until("only the first file counts", || usage(&rack, 1001, "files") == before);
}

#[test]
fn two_nodes_at_once_stay_within_their_bound_and_lose_nothing_while_the_storage_nodes_leader_is_killed() {
    let rack = open_rack("--compute 2");
    let user = rack.account(1001);
    rack.cli("quota set --user 1001 --bytes 170M").succeeded();
    let fill = "mkdir $0; cd $0; n=0; while head -c 1M /dev/zero > $n; do n=$((n + 1)); [ $n -lt 5 ] || echo $n; done";
    let mut jobs = ["compute-0", "compute-1"].map(|node| {
        (node, start(user.command(&format!("run -w {node} -D /rack/all -- sh -c")).args([fill, node])))
    });
    jobs.iter_mut().for_each(|(_, job)| drop(job.read_line()));
    rack.kill(&crate::storage::names_leader(&rack));
    let mut stored = 0;
    for (node, job) in jobs {
        let ended = job.finish();
        assert!(ended.stderr.contains("quota"), "{ended:?}");
        let confirmed: u64 = ended.stdout.lines().last().map_or(5, |line| line.parse().unwrap());
        let size =
            |n| std::fs::metadata(rack.files().join(format!("all/{node}/{n}"))).map_or(0, |it| it.len());
        assert!((0..confirmed).all(|n| size(n) == MIB));
        stored += confirmed * MIB + size(confirmed);
    }
    assert_eq!(usage(&rack, 1001, "bytes"), stored);
    assert!((169 * MIB..=(170 + 2 * 128) * MIB).contains(&stored), "{stored}");
}

#[test]
fn a_rack_that_a_snapshot_has_filled_is_mended_by_deleting_it() {
    let rack = open_rack("--node-disk 64M");
    let write = "dd if=/dev/urandom of=/rack/all/data bs=1M count=40 conv=fsync";
    let user = rack.account(1001);
    user.shell(write).succeeded();
    rack.cli("snapshot create old").succeeded();
    assert!(user.shell(write).stderr.contains("No space left"));
    assert_eq!(usage(&rack, 1001, "kept_bytes"), 40 * MIB);
    rack.cli("snapshot delete old").succeeded();
    user.shell(write).succeeded();
}

#[test]
fn a_job_whose_tmp_is_over_its_quota_gets_no_checkpoint_and_keeps_its_files() {
    let rack = open_rack("");
    let user = rack.account(1001);
    rack.cli("quota set --user 1001 --bytes 10K").succeeded();
    let script = r#"exec /usr/bin/python3 -c "import os, time
file = os.open('/tmp/a', os.O_CREAT | os.O_RDWR)
os.write(file, b'x' * 99000), os.mknod('ready')
while not os.path.exists('go'): time.sleep(0.05)
assert os.pread(file, 99000, 0) == b'x' * 99000
os.close(file), os.unlink('/tmp/a')""#;
    let id = sk_testkit::finish(
        user.command("submit --parsable --requeue --mem 64M -D /rack/all --wrap").arg(script),
    )
    .succeeded();
    wait_until("it has its file", || rack.files().join("all/ready").exists());
    assert!(rack.cli(&format!("checkpoint {id}")).refusal().contains("quota"));
    std::fs::write(rack.files().join("all/go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
}

#[test]
fn a_writer_waits_for_the_deleted_files_that_a_silent_machine_keeps() {
    for (disk, quota) in [("1G", "12M"), ("12M", "none")] {
        let rack = open_rack(&format!("--node-disk {disk}"));
        rack.reconfigure(|config| config.grace_seconds = 10);
        rack.cli(&format!("quota set --user 1001 --bytes {quota}")).succeeded();
        let (user, bystander) = (rack.account(1001), super::SecondMount::of(&rack));
        bystander.signal(rustix::process::Signal::STOP);
        user.shell("cd /rack/all; for n in 1 2; do dd if=/dev/zero of=a bs=1M count=8 conv=fsync && rm a || exit; done").succeeded();
    }
}

#[test]
fn a_checkpoint_gives_up_a_deleted_file_that_fills_the_quota() {
    let rack = open_rack("");
    rack.cli("quota set --user 1001 --bytes 12M").succeeded();
    let script = "fill() { dd if=/dev/zero bs=1M count=8 conv=fsync; }; exec 3> /tmp/a; fill >&3; touch ready
        until [ -e go ]; do sleep 0.05; done; exec 3>&-; rm /tmp/a; fill > /tmp/b";
    let id = sk_testkit::finish(
        rack.account(1001).command("submit --parsable --requeue --mem 64M -D /rack/all --wrap").arg(script),
    )
    .succeeded();
    wait_until("it has its file", || rack.files().join("all/ready").exists());
    rack.cli(&format!("checkpoint {id}")).succeeded();
    std::fs::write(rack.files().join("all/go"), "").unwrap();
    rack.cli(&format!("wait {id}")).succeeded();
}

#[test]
fn logs_that_are_removed_at_once_no_longer_count() {
    let rack = open_rack("");
    let user = rack.account(1001);
    user.cli("submit --wait --array 1-5 --mem 64M -- true").succeeded();
    user.cli("logs --remove --user 1001").succeeded();
    wait_until("only its home counts", || usage(&rack, 1001, "files") == 1);
}

#[test]
fn one_users_quota_fails_no_other_users_syncfs() {
    let rack = open_rack("");
    let (user, other) = (rack.account(1001), rack.account(1002));
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    let store = "import os, mmap; f = os.open('/rack/all/a', 66); os.ftruncate(f, 4096); m = mmap.mmap(f, 0); m[:] = b'x' * 4096; input('\\n')";
    let mut job = start(user.command("run -w compute-0 -- /usr/bin/python3 -c").arg(store));
    job.read_line();
    let synced = other.cli("run -w compute-0 -- sync -f /rack");
    assert!(synced.status.success(), "{}", synced.stderr);
}

#[test]
fn overwriting_works_at_a_limit_however_scattered_and_takes_a_user_only_a_little_beyond_it() {
    const SCATTER: &str = "import mmap, os
file = os.open('/rack/all/table', os.O_RDWR)
for at in range(0, 4000, 16): os.pwrite(file, b'r' * 8, at)
table = mmap.mmap(file, 0)
for page in range(0, len(table), 4096):
    table[page:page + 4096:2] = b'x' * 2048
    table.flush()
assert os.pread(file, 1 << 20, 0)[::2] == b'x' * (48 << 10)";
    let rack = open_rack("");
    let user = rack.account(1001);
    rack.cli("quota set --user 1001 --bytes 100K").succeeded();
    user.shell("cd /rack/all; head -c 96K /dev/zero > table; head -c 4000 /dev/zero > small").succeeded();
    rack.cli("snapshot create before").succeeded();
    user.shell("dd if=/dev/urandom of=/rack/all/small bs=16 count=250 conv=notrunc").succeeded();
    sk_testkit::finish(user.command("run -- /usr/bin/python3 -c").arg(SCATTER)).succeeded();
    assert!(usage(&rack, 1001, "bytes") < 2 * MIB);
    assert_over_quota(&user, "head -c 8K /dev/zero >> /rack/all/new");
}

#[test]
fn overwriting_works_under_a_limit_that_was_set_far_below_a_very_sparse_file() {
    let scatter = "import os
file = os.open('/rack/all/scattered', os.O_CREAT | os.O_WRONLY)
for at in range(0, 20_000 * 8192, 8192): os.pwrite(file, b'x', at)
os.fsync(file)";
    let rack = open_rack("");
    let user = rack.account(1001);
    user.shell("head -c 4000 /dev/zero > /rack/all/small").succeeded();
    sk_testkit::finish(user.command("run -- /usr/bin/python3 -c").arg(scatter)).succeeded();
    rack.cli("quota set --user 1001 --bytes 10K").succeeded();
    let grow = "dd if=/dev/urandom of=/rack/all/probe count=32 conv=fsync";
    wait_until("the node has heard of the limit", || !user.shell(grow).status.success());
    user.shell("dd if=/dev/urandom of=/rack/all/small bs=16 count=100 conv=notrunc oflag=sync").succeeded();
    assert_over_quota(&user, "head -c 8K /dev/zero >> /rack/all/new");
}

#[test]
fn a_refused_append_fails_no_overwrite_through_another_descriptor() {
    let rack = Rack::up("");
    let (mut job, mut appender) = (Puppet::on(&rack, "compute-0"), Puppet::on(&rack, "compute-0"));
    let mut login = Puppet::on_login_machine();
    login.run(&format!("chdir({:?})", rack.files()));
    job.run("Path('table').write_bytes(urandom(96 << 10)); chown('table', 1001, 1001); sync()");
    rack.cli("quota set --user 1001 --bytes 100K").succeeded();
    for user in [&mut job, &mut appender, &mut login] {
        user.run("f, log = open('table', O_RDWR), open('table', O_WRONLY | O_APPEND | O_SYNC)");
    }
    let append = "write(log, bytes(64 << 10))";
    [&mut appender, &mut login].into_iter().for_each(|user| user.begin(append));
    assert_eq!([appender.outcome(), login.outcome()], ["EDQUOT"; 2]);
    for user in [&mut job, &mut appender, &mut login] {
        assert_eq!(user.ask("pwrite(f, b'new', 0), fsync(f), close(f)"), "(3, None, None)");
    }
    assert_eq!([appender.ask("close(log)"), job.ask("close(log)")], ["EDQUOT", "None"]);
}

#[test]
fn logs_take_no_user_far_beyond_a_quota_on_files() {
    let rack = open_rack("");
    let user = rack.account(1001);
    user.shell("mkdir /rack/all/many; cd /rack/all/many; seq 4100 | xargs touch").succeeded();
    rack.cli("quota set --user 1001 --files 10").succeeded();
    let submit = || user.cli("submit --wait --mem 64M -- echo done");
    let before = usage(&rack, 1001, "files");
    wait_until("a job is refused its log", || {
        assert!(usage(&rack, 1001, "files") < before + 200, "its logs pile up");
        !submit().status.success()
    });
    assert!(submit().stderr.contains("files over the disk quota"));
    user.shell("cd /rack/all/many; seq 1000 | xargs rm").succeeded();
    wait_until("they no longer count", || usage(&rack, 1001, "files") < 4000);
    submit().succeeded();
}

/// Runs `refused` 300 times, while three other processes of its job keep writing. Each time is another try at the race.
fn assert_refusals_kill_no_busy_job(refused: &str) {
    let program = format!(
        "import errno, os
for name in 'abc':
    if os.fork() == 0:
        shared = os.open(name, os.O_WRONLY)
        while not os.path.exists('all/done'): os.pwrite(shared, b'x', 0)
        os._exit(0)
for turn in range(300):
    try:
        while True: {refused}
    except OSError as error: assert error.errno == errno.EDQUOT
    try: os.close(file)
    except OSError: pass
os.mkdir('all/done')
for _ in 'abc': assert os.wait()[1] == 0"
    );
    let rack = open_rack("");
    rack.shell("", "cd /rack; touch a b c; chmod 666 a b c");
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    let mut job = rack.account(1001).command("run -c 2 -D /rack -- /usr/bin/python3 -c");
    sk_testkit::finish(job.arg(program)).succeeded();
}

#[test]
fn a_refused_write_kills_no_job_whose_other_processes_are_changing_files() {
    assert_refusals_kill_no_busy_job(
        "os.write(file := os.open('all/log', os.O_WRONLY | os.O_CREAT | os.O_APPEND), os.urandom(1 << 16))",
    );
}

/// A write to `/tmp` is accepted, and refused only when it is sent.
#[test]
fn a_refused_sync_kills_no_job_whose_other_processes_are_changing_files() {
    assert_refusals_kill_no_busy_job(
        "os.write(file := os.open(f'/tmp/{turn}', os.O_WRONLY | os.O_CREAT), os.urandom(4096)); os.fsync(file)",
    );
}

/// A refusal that waits for deleted files asks a dozen times.
#[test]
fn setting_a_files_times_does_not_make_the_next_refusal_wait_again() {
    let rack = open_rack("");
    rack.cli("quota set --user 1001 --bytes 1K").succeeded();
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("close(open('file', O_CREAT | O_WRONLY)); chown('file', 1001, 0); sync()");
    let mut requests_for = |step: &str| {
        let before = names_requests(&rack);
        for _ in 0..10 {
            let refused = format!("{step}; f = open('file', O_WRONLY); write(f, bytes(4096)); fsync(f)");
            assert_eq!(job.ask(&refused), "EDQUOT");
        }
        names_requests(&rack) - before
    };
    let (plain, with_times) = (requests_for("pass"), requests_for("utime('file')"));
    assert!(with_times < plain + 100, "{with_times} requests against {plain}");
}

mod known_issues {
    use super::*;

    #[test]
    fn the_copies_of_suspended_jobs_programs_stay_within_their_users_quota() {
        let rack = open_rack("");
        let user = rack.account(1001);
        rack.shell("", "cd /rack; cp /bin/dash sh; head -c 12M /dev/urandom >> sh");
        rack.cli("quota set --user 1001 --bytes 36M").succeeded();
        let script = "exec /rack/sh -c 'touch ready$SLURM_JOB_ID; until [ -e go ]; do sleep 0.2; done'";
        let submit = || {
            sk_testkit::finish(user.command("submit --parsable --mem 64M -D /rack/all --wrap").arg(script))
        };
        let ids = [(); 4].map(|()| submit().succeeded().trim().to_owned());
        wait_until("they run", || ids.iter().all(|id| rack.files().join(format!("all/ready{id}")).exists()));
        let roots = usage(&rack, 0, "bytes");
        rack.cli(&format!("suspend {}", ids.join(" "))).succeeded();
        assert!(ids.iter().all(|id| rack.json(&format!("jobs {id}"))[0]["node"].is_null()));
        let added = usage(&rack, 0, "bytes").saturating_sub(roots);
        std::fs::write(rack.files().join("all/go"), "").unwrap();
        rack.cli(&format!("resume {}", ids.join(" "))).succeeded();
        ids.iter().for_each(|id| _ = rack.cli(&format!("wait {id}")).succeeded());
        sk_testkit::must_fail_with("root is charged", || {
            assert!(added < 36 * MIB, "root is charged {added} bytes")
        });
    }
}
