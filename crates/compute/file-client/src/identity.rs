//! Whose rights a request has. FUSE gives only the user and the primary group.

use std::ops::Range;

use sk_protocol::storage::Identity;

/// `CAP_CHOWN`, `CAP_DAC_OVERRIDE` and `CAP_FOWNER`.
const CAPABILITIES_OVER_FILES: u64 = 0b1011;

/// The thread must be waiting for its request. Gives `None` if there is nothing to check: for root, and for a thread
/// outside our pid namespace, which no job's is.
pub fn of_thread(thread: u32, uid: u32, gid: u32) -> Option<Identity> {
    if uid == 0 || thread == 0 {
        return None;
    }
    let status = thread_file(thread, "status");
    // The kernel escapes a newline in the thread's name, so that cannot pass for a field.
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap_or_default();
    let groups = numbers(field("Groups:")).chain([gid]).collect();
    let capabilities = u64::from_str_radix(field("CapEff:").trim(), 16).unwrap_or(0);
    let privileged_over = match capabilities & CAPABILITIES_OVER_FILES {
        0 => Vec::new(),
        _ => thread_file(thread, "uid_map").lines().filter_map(mapped_users).collect(),
    };
    Some(Identity { uid, groups, privileged_over })
}

/// Empty if the thread is gone.
pub fn thread_file(thread: u32, name: &str) -> String {
    String::from_utf8_lossy(&std::fs::read(format!("/proc/{thread}/{name}")).unwrap_or_default()).into_owned()
}

fn numbers(text: &str) -> impl Iterator<Item = u32> {
    text.split_whitespace().filter_map(|number| number.parse().ok())
}

/// From one line of a `uid_map`, as `user_namespaces(7)` describes it.
fn mapped_users(line: &str) -> Option<Range<u32>> {
    let mut numbers = numbers(line).skip(1);
    let (first, count) = (numbers.next()?, numbers.next()?);
    Some(first..first.saturating_add(count))
}
