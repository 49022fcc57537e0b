//! How a job's own processes learn that it has been asked to end.

use std::ffi::CStr;
use std::fs;

/// Pid 1's name from just before it asks the job to end. That is how an `srun` knows, which gets no signal.
const TERMINATING_NAME: &CStr = c"job-init-ending";

pub fn announce_termination() {
    _ = rustix::thread::set_name(TERMINATING_NAME);
}

/// Whether the job that we are in has been asked to end.
pub fn is_job_terminating() -> bool {
    fs::read("/proc/1/comm").is_ok_and(|name| name.trim_ascii_end() == TERMINATING_NAME.to_bytes())
}
