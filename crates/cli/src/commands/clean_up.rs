//! `splitkernel clean-up`, which systemd runs after a monitor has stopped, so that the next one can start.

use anyhow::{Context, Result};

pub fn execute() -> Result<()> {
    sk_fuse::free_killed_servers();
    sk_compute::hand_back_cgroup().context("cannot turn off the controllers of this unit's cgroup")
}
