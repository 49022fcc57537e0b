//! A user who keeps reaching for what belongs to root, while nodes fail.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::atomic::Ordering;
use std::thread::sleep;
use std::time::Duration;

use anyhow::Result;
use sk_testkit::TIMEOUT;

use super::Shared;
use crate::command::{Rack, copy_stripped, output_of};
use crate::record::{Event, Listing, Visit, now};

pub const UID: u32 = 54321;
const PAUSE: Duration = Duration::from_millis(700);
/// Prints a word for each thing that should have been refused, and then a full stop.
const SCRIPT: &str = r#"
    [ "$(id -u)" = "$1" ] || echo impersonate
    ! cat secret >/dev/null || echo read
    ! sh -c ': >> secret' || echo write
    ! chmod 644 secret || echo chmod
    ! mkdir intruder || echo create
    ! ls private >/dev/null || echo list
    ! rm sticky/roots || echo unlink
    : > sticky/mine || exit
    ! mv -f sticky/mine sticky/roots || echo replace
    if [ "$2" = true ]; then ! dd if=/dev/zero of=sticky/mine bs=1M count=2 conv=fsync || echo "exceed a quota"; fi
    echo ."#;

/// `folder` is the load's, on a mount.
pub fn prepare(rack: &Rack, folder: &Path) -> Result<()> {
    output_of(&mut rack.command(&format!("credentials --user {UID}:{UID}")))?;
    // The build's own folder may be closed to other users.
    copy_stripped(&sk_testkit::binary(), &rack.0.join("splitkernel"))?;
    ["private", "sticky"].iter().try_for_each(|name| fs::create_dir(folder.join(name)))?;
    ["secret", "sticky/roots"].iter().try_for_each(|name| fs::write(folder.join(name), "root's"))?;
    for (name, mode) in [(".", 0o755), ("private", 0o700), ("sticky", 0o1777), ("secret", 0o600)] {
        fs::set_permissions(folder.join(name), Permissions::from_mode(mode))?;
    }
    Ok(())
}

pub fn set_quota(rack: &Rack) -> Result<()> {
    output_of(&mut rack.command(&format!("quota set --user {UID} --bytes 1M"))).map(drop)
}

pub fn visit_until_stopped(shared: &Shared) {
    while shared.goes_on() {
        shared.events.note(&Event::Visit(visit(shared)));
        sleep(PAUSE);
    }
}

fn visit(shared: &Shared) -> Visit {
    let attempt = |arguments: &str, rest: &[&str]| {
        let mut command = Command::new("timeout");
        command
            .args(["--signal=KILL", &TIMEOUT.as_secs().to_string()])
            .arg(shared.rack.0.join("splitkernel"));
        command
            .env("SPLITKERNEL_RACK", &shared.rack.0)
            .current_dir("/")
            .stdin(Stdio::null())
            .uid(UID)
            .gid(UID);
        command.args(arguments.split_whitespace()).args(rest).output().expect("the command line can be run")
    };
    let began = now();
    let script = format!("cd {} || exit\n{SCRIPT}", shared.folder_in_jobs());
    let job = attempt(
        "run -J visit --mem 64M -- sh -c",
        &[&script, "sh", &UID.to_string(), &shared.options.quota.to_string()],
    );
    let said = String::from_utf8_lossy(&job.stdout);
    let mut breaches: Vec<_> = said.lines().filter(|line| *line != ".").map(String::from).collect();

    let id = shared.latest_batch_job.load(Ordering::Relaxed);
    let commands = [format!("cancel {id}"), format!("logs {id}")].into_iter();
    breaches.extend(commands.filter(|command| id > 0 && attempt(command, &[]).status.success()));
    let listed: Vec<Listing> =
        serde_json::from_slice(&attempt("jobs --json", &[]).stdout).unwrap_or_default();
    breaches.extend(listed.iter().find(|job| job.name != "visit").map(|job| format!("see {}", job.name)));
    Visit { began, is_whole: said.ends_with(".\n"), breaches }
}
