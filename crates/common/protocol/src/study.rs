//! The variables of a compute node's environment with which a developer studies the pager. Shims inherit them.

// Gains no speed, but shows what a heuristic is worth: without load control, the pool at 50% took 35 s instead of 14.
// Unset because each heuristic pays for some job. Set it to judge one, or to rule it out as the cause of a slow job.
// See journal/replaying-jobs.md.
/// Heuristics to switch off, with commas between them.
pub const WITHOUT: &str = "SPLITKERNEL_WITHOUT";
// Gains a trace on which `sk-cache-replay` compares policies in up to 25 s, free of the 20% by which real runs vary.
// Unset because it stops most prefetching: recordings took 35 to 260 s and 40 to 200 MB each. Set it on a rack of
// your own before changing a policy. See journal/replaying-jobs.md.
/// The file to record to, outside `/tmp`, of which a shim has its own. Each job replaces the last one's recording.
pub const RECORD: &str = "SPLITKERNEL_RECORD";
pub const STUDY_VARIABLES: [&str; 2] = [WITHOUT, RECORD];
