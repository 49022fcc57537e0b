//! What `/proc` tells of where a thread is.

use super::procfs::read;

/// Where a thread sleeps until its pager answers, and where it does until a FUSE server has.
pub const IN_FAULT: &str = "handle_userfault";
pub const IN_REQUEST: &str = "request_wait_answer";
/// Parts of the names in a thread's kernel stack. A kernel that shows no stacks leaves only the slower judgement.
pub const FAULTING: [&str; 3] = ["exc_page_fault", "handle_mm_fault", "get_user_pages"];

/// From proc_pid_stat(5).
#[derive(Clone, Copy)]
pub struct Stat {
    pub state: char,
    pub faults: u64,
    pub user_ticks: u64,
    pub system_ticks: u64,
    pub cpu: usize,
}

impl Stat {
    pub fn of(thread: u32) -> Option<Self> {
        let stat = read(thread, &format!("task/{thread}/stat"));
        let fields: Vec<_> = sk_sys::procfs::stat_fields(&stat).collect();
        let field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
        let (state, faults) = (fields.first()?.chars().next()?, field(10)? + field(12)?);
        Some(Self {
            state,
            faults,
            user_ticks: field(14)?,
            system_ticks: field(15)?,
            cpu: field(39)? as usize,
        })
    }
}

pub fn has_any(stack: &str, names: &[&str]) -> bool {
    names.iter().any(|name| stack.contains(name))
}
