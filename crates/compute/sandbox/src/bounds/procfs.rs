//! Reading the shim's `/proc`, whose processes may be gone at any moment.

use std::cmp::Ordering;

pub use sk_sys::procfs::numbers_in;

/// The threads of the job and its pid 1, without the shim's.
pub fn job_threads() -> Vec<u32> {
    let processes = numbers_in("/proc").filter(|&pid| pid != std::process::id());
    processes.flat_map(|pid| numbers_in(&format!("/proc/{pid}/task"))).collect()
}

/// Empty if the process is gone. Its name may be any bytes.
pub fn read(pid: u32, file: &str) -> String {
    sk_sys::procfs::read(pid, file).unwrap_or_default()
}

pub fn sum_of(text: &str, labels: &[&str]) -> u64 {
    let values = text.lines().filter_map(|line| labels.iter().find_map(|label| line.strip_prefix(label)));
    values.filter_map(|value| value.trim_end_matches("kB").trim().parse::<u64>().ok()).sum()
}

/// One of each kind. Processes may die meanwhile, so the order need not be one that a sort would accept.
pub fn distinct<T>(all: impl IntoIterator<Item = T>, order: impl Fn(&T, &T) -> Option<Ordering>) -> Vec<T> {
    let mut kinds = Vec::new();
    for one in all {
        if let Err(place) = kinds.binary_search_by(|kind| order(kind, &one).unwrap_or(Ordering::Less)) {
            kinds.insert(place, one);
        }
    }
    kinds
}
