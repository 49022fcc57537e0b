//! What a job takes over from the command that started it, and what the rack adds.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};

use rustix::fs::Mode;
use rustix::process::Resource;
use sk_protocol::ids::JobId;
use sk_protocol::job::{ArrayTask, Limit, Program, VirtualNode};

pub const LIMITS: [(Limit, Resource); 5] = [
    (Limit::CoreSize, Resource::Core),
    (Limit::CpuTime, Resource::Cpu),
    (Limit::FileSize, Resource::Fsize),
    (Limit::OpenFiles, Resource::Nofile),
    (Limit::StackSize, Resource::Stack),
];

/// A program with this process's environment, umask, limits and ignored signals. Call it before anything
/// handles a signal.
pub fn inherit_from_caller() -> Program {
    let umask = rustix::process::umask(Mode::from_bits_truncate(0o077));
    rustix::process::umask(umask);
    let soft_limit = |resource| rustix::process::getrlimit(resource).current.unwrap_or(u64::MAX);
    Program {
        environment: std::env::vars_os().collect(),
        umask: umask.bits(),
        // Rust's runtime ignores SIGPIPE whatever our caller did.
        ignored_signals: sk_sys::launch::ignored_signals() & !(1 << (libc::SIGPIPE - 1)),
        limits: LIMITS.map(|(limit, resource)| (limit, soft_limit(resource))).into(),
        ..Program::default()
    }
}

/// Tells the job who it is, under our names and under Slurm's, which scripts already use.
pub fn describe_job(program: &mut Program, node: &VirtualNode, name: &str, task: Option<ArrayTask>) {
    let facts = [
        ("JOB_ID", Some(node.attempt.job.to_string())),
        ("JOB_NAME", Some(name.replace('\0', ""))),
        ("JOB_NODELIST", Some(node.compute.name.to_string())),
        ("CPUS_PER_TASK", Some(node.resources.cpus.to_string())),
        ("MEM_PER_NODE", Some((node.resources.memory.0 >> 20).to_string())),
        ("RESTART_COUNT", (node.attempt.attempt > 0).then(|| node.attempt.attempt.to_string())),
        ("ARRAY_JOB_ID", task.map(|task| task.array.to_string())),
        ("ARRAY_TASK_ID", task.map(|task| task.index.to_string())),
    ];
    for (fact, value) in facts {
        for key in ["SPLITKERNEL", "SLURM"].map(|prefix| OsString::from(format!("{prefix}_{fact}"))) {
            program.environment.retain(|(other, _)| *other != key);
            program.environment.extend(value.clone().map(|value| (key, value.into())));
        }
    }
    // The caller's own temporary folder is not in the job's `/tmp`, and anywhere else is read-only.
    program.environment.retain(|(key, value)| key != "TMPDIR" || !is_below_host_tmp(Path::new(value)));
}

fn is_below_host_tmp(path: &Path) -> bool {
    ["/tmp", "/var/tmp", "/run"].iter().any(|tmp| path.starts_with(tmp)) && path != Path::new("/tmp")
}

/// Fills in `sbatch`'s `%j`, `%x`, `%A`, `%a` and `%%`. A width, as in `%3a`, pads with zeros.
pub fn expand_file_pattern(pattern: &Path, job: JobId, name: &str, task: Option<ArrayTask>) -> PathBuf {
    let mut expanded = Vec::new();
    let mut rest = pattern.as_os_str().as_bytes();
    while let Some(at) = rest.iter().position(|&byte| byte == b'%') {
        expanded.extend(&rest[..at]);
        let digits = rest[at + 1..].iter().take(2).take_while(|byte| byte.is_ascii_digit()).count();
        let width = String::from_utf8_lossy(&rest[at + 1..][..digits]).parse().unwrap_or(0);
        let (text, length) = match rest.get(at + 1 + digits) {
            Some(b'j' | b'J') => (format!("{job:0width$}"), digits + 2),
            Some(b'A') => (format!("{:0width$}", task.map_or(job, |task| task.array)), digits + 2),
            Some(b'a') => (format!("{:0width$}", task.map_or(0, |task| task.index)), digits + 2),
            Some(b'x') => (name.replace('/', "_"), digits + 2),
            Some(b'%') => ("%".into(), digits + 2),
            _ => ("%".into(), 1),
        };
        expanded.extend(text.bytes());
        rest = &rest[at + length..];
    }
    expanded.extend(rest);
    OsString::from_vec(expanded).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_patterns_expand_as_under_slurm() {
        let task = Some(ArrayTask { array: JobId(40), index: 7 });
        let expand = |pattern: &str| expand_file_pattern(pattern.as_ref(), JobId(42), "a/b", task);
        assert_eq!(expand("out/%x-%j.txt"), Path::new("out/a_b-42.txt"));
        assert_eq!(expand("%A_%3a"), Path::new("40_007"));
        assert_eq!(expand("100%% %q %"), Path::new("100% %q %"));
    }
}
