//! One round of `sk-bench file-history`. It needs root and loop devices.

use std::process::Command;

#[test]
fn fsynced_data_survives_kills_pauses_wipes_old_disks_and_power_loss() {
    let mut check = Command::new(env!("CARGO_BIN_EXE_sk-bench"));
    assert!(check.args(["file-history", "--rounds", "1"]).status().unwrap().success());
}
