//! A file's times tell `make`, `tar` and `git` whether it has changed.

use sk_testkit::{Rack, finish, wait_until};

use super::Puppet;

#[test]
fn a_write_keeps_its_time_unless_another_node_has_since_seen_the_file_without_it() {
    let (_rack, mut writer, mut builder) = Puppet::pair();
    builder.run("[Path(name).write_text('old') for name in ('unseen', 'seen', 'leased')]");
    writer.run("import time; time.sleep(2); times = lambda f: (stat(f).st_mtime_ns, stat(f).st_ctime_ns)");
    for (name, reads) in [("seen", 0), ("leased", 100)] {
        builder.run(&format!("source = Path('{name}'); [source.read_text() for _ in range({reads})]"));
        writer.run(&format!("f = open('{name}', O_WRONLY); write(f, b'new')"));
        builder.run("Path('/tmp/target').write_text(copy := source.read_text()); built = stat('/tmp/target').st_mtime_ns");
        writer.run("close(f)");
        assert_eq!(
            builder.ask("copy == 'new' or min(stat(source).st_mtime_ns, stat(source).st_ctime_ns) > built"),
            "True",
            "{name}"
        );
    }
    writer.run("chmod('unseen', 0o600); f = open('unseen', O_WRONLY); time.sleep(0.02); write(f, b'new'); before = times(f); fsync(f); close(f)");
    assert_eq!(writer.ask("times('unseen') == before"), "True");
}

#[test]
fn a_file_that_another_node_has_cached_has_the_time_of_its_last_write() {
    let (rack, mut job, mut other) = Puppet::pair();
    let mut login = Puppet::on_login_machine();
    login.run(&format!("chdir({:?})", rack.files()));
    for (writer, folder) in [(&mut job, "job"), (&mut login, "login")] {
        for flags in ["O_WRONLY", "O_RDWR", "O_WRONLY|O_APPEND"] {
            let target = format!("'{folder}/{flags}/target'");
            writer.run(&format!("makedirs(path.dirname({target})); f = open({target}, O_CREAT | {flags})"));
            other.run(&format!("[Path({target}).read_bytes() for _ in range(200)]"));
            let written_at = writer.ask("write(f, b'x'); fstat(f).st_mtime_ns");
            writer.run("close(f)");
            assert_eq!(other.ask(&format!("stat({target}).st_mtime_ns")), written_at, "{target}");
        }
    }
}

#[test]
fn a_time_that_its_writer_has_seen_stays_though_another_node_looks_at_the_file() {
    let ((rack, mut job, mut other), mut login) = (Puppet::pair(), Puppet::on_login_machine());
    login.run(&format!("chdir({:?})", rack.files()));
    for (writer, name) in [(&mut job, "'job'"), (&mut login, "'login'")] {
        writer.run(&format!("f, log = (open({name}, O_CREAT | it) for it in (O_RDWR, O_WRONLY | O_APPEND))"));
        writer.run("write(f, b'x'); m = mmap.mmap(f, 1)");
        for change in ["write(f, b'x')", "write(log, b'x')", "m[0] ^= 1"] {
            for file in ["f", name].repeat(5) {
                let written_at = writer.ask(&format!("{change}; stat({file}).st_mtime_ns"));
                other.run(&format!("stat({name})"));
                assert_eq!(
                    writer.ask("fsync(f); fstat(f).st_mtime_ns"),
                    written_at,
                    "{name}: {change}, stat({file})"
                );
            }
        }
    }
}

#[test]
fn a_file_in_tmp_is_never_older_than_an_earlier_change_in_rack() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("source = open('source', O_CREAT | O_WRONLY)");
    job.run("goes_back = lambda f, change: (change(), write(f, b'x')) and fstat(f).st_mtime_ns < fstat(source).st_mtime_ns");
    job.run("changes = [lambda: write(source, b'x'), lambda: utime(source)] * 20");
    assert_eq!(
        job.ask("sum(goes_back(open(f'/tmp/{n}', O_CREAT | O_WRONLY), it) for n, it in enumerate(changes))"),
        "0"
    );
}

#[test]
fn a_move_changes_no_time_of_a_file_in_tmp() {
    let rack = Rack::up("--compute 2");
    let script = r#"cd /tmp; echo > closed; echo > private; chmod 600 private; echo ab > cut; truncate -s 1 cut
echo > b; ln b linked; mkdir folder; exec python3 -c "import os, time
os.write(os.open('a', os.O_CREAT | os.O_WRONLY), b'x'), os.rename('a', 'renamed while open')
times = lambda: {name: (os.stat(name).st_mtime_ns, os.stat(name).st_ctime_ns) for name in os.listdir()}
before = times()
time.sleep(0.5), os.mknod('/rack/ready')
while not os.path.exists('/rack/moved'): time.sleep(0.05)
assert times() == before, (times(), before)""#;
    let id = finish(rack.command("submit --parsable -w compute-0 --wrap").arg(script)).succeeded();
    wait_until("it has its files", || rack.files().join("ready").exists());
    rack.cli(&format!("move {id} --to compute-1")).succeeded();
    std::fs::write(rack.files().join("moved"), "").unwrap();
    assert!(rack.cli(&format!("wait {id}")).status.success(), "{}", rack.cli(&format!("logs {id}")).stdout);
}

#[test]
fn the_commit_of_a_write_moves_no_time_that_a_later_call_has_set() {
    let rack = Rack::up("");
    let (mut job, mut login) = (Puppet::on(&rack, "compute-0"), Puppet::on_login_machine());
    login.run(&format!("chdir({:?})", rack.files()));
    let calls = [
        "fchmod(f, 0o640)",
        "fchown(f, 5, 5)",
        "setxattr(f, 'user.a', b'b')",
        "link('a', 'b')",
        "unlink('b')",
    ];
    for user in [&mut job, &mut login] {
        user.run("f = open('a', O_CREAT | O_WRONLY); times = lambda: (stat('a').st_mtime_ns, stat('a').st_ctime_ns)");
        for call in calls {
            user.run(&format!("write(f, b'x'); {call}; before = times(); fsync(f)"));
            assert_eq!(user.ask("times() == before"), "True", "{call}");
        }
        user.run("close(f); unlink('a')");
    }
}
