//! Makes both groups' logs so long that their beginnings are dropped, and only a snapshot brings a member up to date.

use std::fs::File;
use std::io::Write;

use anyhow::{Result, bail};

use super::machines::Machines;
use crate::command::{output_of, shell};
use crate::load::status::Status;
use crate::load::{BALLAST_JOB, Mount};

/// So small that a snapshot is due only after more entries than a group keeps behind it.
const ENTRY_BYTES: usize = 6 << 10;
const ENTRIES_AT_A_TIME: usize = 50;
const ENTRIES_MAX: usize = 5000;
const MEMBERS: usize = 3;

/// The disks as they were before are kept as the old ones.
pub fn age_logs(machines: &Machines) -> Result<()> {
    let rack = &machines.rack;
    Status::wait_until(rack, "the rack is whole", Status::is_whole)?;
    machines.back_up_disks()?;
    let mount = Mount::new(rack)?;
    let mut file = File::create(mount.path().join("ballast"))?;
    until_snapshots(machines, "storage", || Ok(file.write_all(&[1; ENTRY_BYTES]).and(file.sync_all())?))?;
    // A job that waits for a finished one to fail is logged and cancelled, and leaves no files.
    let finished = output_of(
        &mut rack.command_with_timeout(&format!("run -J {BALLAST_JOB} -D / -- printenv SPLITKERNEL_JOB_ID")),
    )?;
    let options = format!("sbatch -J {BALLAST_JOB} -D /rack -d afternotok:{} --wrap", finished.trim());
    let mut submit = rack.command_with_timeout(&options);
    submit.arg("#".repeat(ENTRY_BYTES));
    until_snapshots(machines, "manager", || output_of(&mut submit).map(drop))
}

fn until_snapshots(machines: &Machines, role: &str, mut add_entry: impl FnMut() -> Result<()>) -> Result<()> {
    let search = format!("find {}/{role}-*/data -name snapshot", machines.rack.0.display());
    for _ in 0..ENTRIES_MAX / ENTRIES_AT_A_TIME {
        (0..ENTRIES_AT_A_TIME).try_for_each(|_| add_entry())?;
        if shell(&search).is_ok_and(|found| found.lines().count() >= MEMBERS) {
            return Ok(());
        }
    }
    bail!("the {role} nodes have no snapshots after {ENTRIES_MAX} entries")
}
