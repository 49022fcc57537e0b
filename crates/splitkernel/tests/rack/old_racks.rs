//! With the real binaries of earlier releases: an upgrade from the last, and `scripts/copy-old-rack` for those that wrote
//! disks of formats 3 and 4.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use sk_testkit::{Rack, finish};

const FILL: &str = r#"
mkdir -p deep/er shared; head -c 5000000 /dev/urandom > deep/er/large; echo small > 'a name'; : > $'empty\xff'
ln deep/er/large shared/again; ln -s '../a name' shared/link; mkfifo pipe
truncate -s 200M sparse; echo middle | dd of=sparse bs=1M seek=100 conv=notrunc status=none
chown -h 1234:5678 'a name' shared shared/link; chmod 4750 'a name'; chmod 3775 shared
touch -h -d '2001-02-03 04:05:06.789012345' 'a name' shared/link deep/er; sync sparse"#;
const DESCRIBE: &str = "find . -mindepth 1 ! -type d -printf '%p %y %m %U:%G %T@ %n %s %l\\n' -o -printf '%p %m %U:%G %T@\\n' \
    | sort | cat -v; find . -type f -exec sha256sum {} + | sort | cat -v";

fn script(name: &str) -> Command {
    Command::new(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts").join(name))
}

fn shell_in(folder: &Path, line: &str) -> String {
    finish(Command::new("bash").args(["-ec", line]).current_dir(folder)).succeeded()
}

fn assert_is_copied_whole(format: &str, commit: &str) {
    let binary = finish(script("build-commit").arg(commit)).succeeded();
    let old = Rack::empty();
    let old_cli = |command: &str| {
        finish(
            Command::new(binary.trim())
                .arg("--rack")
                .arg(old.dir())
                .args(command.split(' '))
                .current_dir("/"),
        )
    };
    old_cli("up").succeeded();
    shell_in(&old.files(), FILL);
    let original = shell_in(&old.files(), DESCRIBE);
    let new = Rack::up("");
    let copy = || finish(script("copy-old-rack").arg(format).arg(old.dir()).arg(new.files()));
    assert!(copy().stderr.contains("the old rack is up"));
    let ended = old_cli("submit --parsable -D / -- echo result").succeeded();
    old_cli(&format!("wait {}", ended.trim())).succeeded();
    let waiting = old_cli("submit --parsable -D / -- sleep 1000").succeeded();
    old_cli("down").succeeded();
    let refusal = copy();
    assert!(refusal.stderr.contains("would be lost") && refusal.stderr.contains("sleep"), "{refusal:?}");
    old_cli("up").succeeded();
    // The restart may have ended it already.
    old_cli(&format!("cancel {}", waiting.trim()));
    old_cli(&format!("wait {}", waiting.trim()));
    old_cli("down").succeeded();
    assert!(old.cli("start --no-wait storage-0").stderr.contains("copy-old-rack"));

    copy().succeeded();
    new.reconfigure(|_| {});
    let history = new.files().join(".old-rack-jobs");
    assert_eq!(fs::read_to_string(history.join(format!("{}.log", ended.trim()))).unwrap(), "result\n");
    assert!(fs::read_to_string(history.join("records.json")).unwrap().contains("COMPLETED"));
    // Format 4 gave the jobs a home folder.
    shell_in(&new.files(), "rm -rf .old-rack-jobs .home");
    assert_eq!(shell_in(&new.files(), DESCRIBE), original);
    assert_eq!(original.lines().count(), 15);
    assert!(fs::metadata(new.files().join("sparse")).unwrap().blocks() * 512 < 1 << 20);
}

#[test]
fn the_files_of_a_rack_of_format_3_are_copied_whole() {
    assert_is_copied_whole("3", "2a0fa89");
}

#[test]
fn the_files_of_a_rack_of_format_4_are_copied_whole() {
    assert_is_copied_whole("4", "fec2033");
}

/// The script explains the ways. Its seed fixes the order of the nodes.
fn assert_is_upgraded(how: &str, seed: &str) {
    let release = include_str!("../../../dev/audit/tests/upgrade-from").trim();
    let binary = finish(script("build-commit").arg(release)).succeeded();
    let variables = [("OLD_SPLITKERNEL", binary.trim()), ("HOW", how), ("SEED", seed)];
    crate::reproductions::assert_holds_with("upgrade_from_the_last_release", &variables);
}

#[test]
fn steps_run_on_nodes_of_both_builds_during_an_upgrade_from_the_last_release() {
    let release = include_str!("../../../dev/audit/tests/upgrade-from").trim();
    let binary = finish(script("build-commit").arg(release)).succeeded();
    crate::reproductions::assert_holds_with(
        "steps_hang_during_an_upgrade",
        &[("OLD_SPLITKERNEL", binary.trim())],
    );
}

#[test]
fn running_and_suspended_jobs_outlive_an_upgrade_from_the_last_release() {
    assert_is_upgraded("rolling", "1");
}

#[test]
fn every_job_resumes_when_compute_nodes_are_killed_during_an_upgrade_from_the_last_release() {
    assert_is_upgraded("crash", "2");
}

#[test]
fn a_killed_rack_of_the_last_release_keeps_its_files_and_its_queue() {
    assert_is_upgraded("stopped", "3");
}
