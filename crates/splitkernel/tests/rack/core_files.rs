//! Core files of processes that are far larger than their cache, opened with gdb.

use std::fs;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::process::Command;

use sk_testkit::{Finished, Rack, finish, wait_until};

const UID: u32 = 4001;
/// Less than the process has mapped, and little more than it has touched.
const OPTIONS: &str = "--mem 200M --cache 16M -D /rack/work";

fn rack_with_program() -> Rack {
    let rack = Rack::up("");
    let source = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/rack/crash.c");
    finish(Command::new("cc").args(["-g", "-pthread", source, "-o"]).arg(rack.files().join("crash")))
        .succeeded();
    fs::create_dir(rack.files().join("work")).unwrap();
    fs::set_permissions(rack.files().join("work"), PermissionsExt::from_mode(0o777)).unwrap();
    rack
}

/// Also gives the one file that the job left, if any.
fn crash(rack: &Rack, script: &str) -> (Finished, Option<PathBuf>) {
    let files = || fs::read_dir(rack.files().join("work")).unwrap().map(|entry| entry.unwrap().path());
    files().for_each(|path| fs::remove_file(path).unwrap());
    let job = finish(rack.account(UID).command(&format!("run {OPTIONS} -- bash -c")).arg(script));
    assert!(files().count() <= 1);
    (job, files().next())
}

#[test]
fn a_core_file_has_every_thread_and_every_byte_of_a_paged_process() {
    let rack = rack_with_program();
    for (how, signal) in [("fault", "SIGSEGV"), ("child", "SIGSEGV"), ("filter", "SIGSYS")] {
        let (job, core) = crash(&rack, &format!("ulimit -c unlimited; /rack/crash {how}; true"));
        let core = core.unwrap_or_else(|| panic!("{how}: no core: {job:?}"));
        assert!(job.status.success(), "{job:?}");
        assert_eq!(fs::metadata(&core).map(|file| (file.uid(), file.mode() & 0o777)).unwrap(), (UID, 0o600));

        let parts = [("heap", 128), ("shared", 8), ("(data+524288)", 4)];
        let mut gdb = Command::new("gdb");
        gdb.args([
            "-nx",
            "-batch",
            "-ex",
            "thread apply all bt full",
            "-ex",
            "p *secret",
            "-ex",
            "p data[0] + untouched[9]",
        ]);
        for (number, (words, megabytes)) in parts.iter().enumerate() {
            gdb.arg("-ex").arg(format!("dump memory part-{number} {words} {words}+{}", megabytes << 17));
        }
        let seen = finish(gdb.arg(rack.files().join("crash")).arg(core).current_dir(rack.dir()));
        for expected in
            [signal, "/rack/crash", "culprit (", "local = 1234", "bystander (", " main (", "$1 = 1"]
        {
            assert!(seen.stdout.contains(expected), "{how}: no {expected} in {seen:#?}");
        }
        assert!(seen.stderr.contains("Cannot access memory"), "{seen:#?}");
        for (number, (words, megabytes)) in parts.iter().enumerate() {
            let expected = (1..=megabytes << 17)
                .flat_map(|index: u64| index.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_ne_bytes());
            let found = fs::read(rack.dir().join(format!("part-{number}"))).unwrap();
            assert!(found.into_iter().eq(expected), "{how}: {words} differs");
        }
    }
}

#[test]
fn a_job_can_be_cancelled_while_it_writes_a_core_file() {
    let rack = rack_with_program();
    rack.reconfigure(|config| config.kill_wait_seconds = 0);
    let job = rack.spawn(OPTIONS, &["bash", "-c", "ulimit -c unlimited; /rack/crash endless"]);
    wait_until("it has begun", || fs::read_dir(rack.files().join("work")).unwrap().count() > 0);
    rack.cli("cancel 1").succeeded();
    assert!(job.finish().refusal().contains("cancelled"));
    wait_until("its memory is free", || rack.used_bytes("memory") == 0);
}

#[test]
fn a_core_file_keeps_to_its_limit_and_to_its_users_rights() {
    let rack = rack_with_program();
    let (job, core) = crash(&rack, "ulimit -c 1024; exec /rack/crash fault");
    assert_eq!(
        (job.status.signal(), fs::metadata(core.unwrap()).unwrap().len()),
        (Some(libc::SIGSEGV), 1 << 20)
    );
    for script in ["ulimit -c 0; /rack/crash fault", "ulimit -c unlimited; /rack/crash undumpable"] {
        assert_eq!(crash(&rack, script).1, None, "{script}");
    }
    fs::set_permissions(rack.files().join("work"), PermissionsExt::from_mode(0o755)).unwrap();
    assert_eq!(crash(&rack, "ulimit -c unlimited; /rack/crash fault").1, None);
}
