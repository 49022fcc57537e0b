//! Whether this machine can be a node or a login machine.

use std::fmt;
use std::fs::{self, File};
use std::path::Path;
use std::str::FromStr;

use anyhow::{Result, bail};
use rustix::process::{Resource, getrlimit};
use rustix::thread::{CapabilitySet, capabilities};
use sk_protocol::ids::Role;
use sk_protocol::size::ByteSize;

/// Enough for a few links to each node of a large rack.
const OPEN_FILES_WANTED: u64 = 16_384;

/// On failure, what is wrong and what to change.
type Outcome = Result<(), String>;

#[derive(serde::Serialize)]
pub struct Finding {
    pub check: &'static str,
    /// Otherwise a problem only costs speed, scale or a bound on jobs.
    pub required: bool,
    pub problem: Option<String>,
}

impl Finding {
    pub fn required(check: &'static str, outcome: Outcome) -> Self {
        Self { check, required: true, problem: outcome.err() }
    }

    fn advised(check: &'static str, outcome: Outcome) -> Self {
        Self { check, required: false, problem: outcome.err() }
    }
}

/// What a machine is meant to be.
#[derive(Clone, Copy)]
pub enum Machine {
    Node(Role),
    /// It mounts the rack's files for writing.
    Login,
}

impl From<Role> for Machine {
    fn from(role: Role) -> Self {
        Self::Node(role)
    }
}

impl FromStr for Machine {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "login" => Ok(Self::Login),
            role => role.parse().map(Self::Node).or(Err("choose compute, memory, storage, manager or login")),
        }
    }
}

impl fmt::Display for Machine {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(role) => write!(formatter, "{role} node"),
            Self::Login => write!(formatter, "login machine"),
        }
    }
}

/// Only compute nodes and login machines ask anything special.
pub fn examine(machine: Machine) -> Vec<Finding> {
    let Machine::Node(role) = machine else {
        return vec![Finding::required("FUSE", fuse_device()), Finding::required("sync", sync_of_mounts())];
    };
    let mut findings = Vec::new();
    if role == Role::Compute {
        findings.extend([
            Finding::required("privileges", privileges()),
            Finding::required("userfaultfd", userfaultfd()),
            Finding::required("io_uring", io_uring()),
            Finding::required("FUSE", fuse()),
            Finding::required("namespaces", namespaces()),
            Finding::required("supervision", supervision()),
            Finding::advised("job cgroups", job_cgroups()),
            Finding::advised("job sockets", job_sockets()),
            Finding::advised("priority", priority()),
            // `up` makes its host a login machine too.
            Finding::advised("`up` and `mount`", sync_of_mounts()),
        ]);
    }
    if matches!(role, Role::Compute | Role::Memory) {
        findings
            .extend([Finding::advised("huge pages", huge_pages()), Finding::advised("no swap", no_swap())]);
    }
    findings.push(Finding::advised("open files", open_files()));
    findings
}

pub fn require_fitness_for(machine: impl Into<Machine>) -> Result<()> {
    match examine(machine.into())
        .into_iter()
        .filter(|finding| finding.required)
        .find_map(|finding| finding.problem)
    {
        Some(problem) => bail!(problem),
        None => Ok(()),
    }
}

pub fn total_memory() -> ByteSize {
    let system = rustix::system::sysinfo();
    ByteSize(system.totalram * u64::from(system.mem_unit))
}

fn demand(holds: bool, otherwise: impl Into<String>) -> Outcome {
    if holds { Ok(()) } else { Err(otherwise.into()) }
}

fn setting(path: &str) -> String {
    fs::read_to_string(path).unwrap_or_default().trim().into()
}

fn privileges() -> Outcome {
    let held = capabilities(None).map_or(CapabilitySet::empty(), |sets| sets.effective);
    let needed = CapabilitySet::SYS_ADMIN
        | CapabilitySet::SYS_PTRACE
        | CapabilitySet::SYS_CHROOT
        | CapabilitySet::CHECKPOINT_RESTORE
        | CapabilitySet::SETUID
        | CapabilitySet::SETGID;
    let missing: Vec<_> =
        needed.difference(held).iter_names().map(|(name, _)| format!("CAP_{name}")).collect();
    let missing = missing.join(", ");
    demand(
        missing.is_empty(),
        format!(
            "a compute node needs the privileges {missing}; run it as root (sudo, or a privileged container)"
        ),
    )
}

fn userfaultfd() -> Outcome {
    let support = sk_sys::probe::userfaultfd().map_err(|error| {
        format!("cannot use userfaultfd ({error}); run as root on a kernel with CONFIG_USERFAULTFD, and allow it in any seccomp profile")
    })?;
    demand(
        support.write_protect && support.fork_events,
        "this kernel's userfaultfd cannot write-protect or follow forks; use Linux 6.16 or later",
    )
}

fn io_uring() -> Outcome {
    sk_sys::anchor::Anchor::new().map(drop).map_err(|error| {
        format!("cannot use io_uring ({error}); set kernel.io_uring_disabled to 0 or 1, and allow it in any seccomp profile")
    })
}

fn job_cgroups() -> Outcome {
    sk_compute::delegated_cgroup().map(drop).map_err(|why| {
        format!(
            "{why}, so a job's memory, socket buffers and processes are only sampled, and nothing bounds what the kernel \
             shows to nobody: its file locks, its unmapped shared memory, and what its closed sockets have left queued; \
             the packaged systemd unit has Delegate= for this"
        )
    })
}

fn job_sockets() -> Outcome {
    demand(
        sk_compute::can_list_sockets(),
        "this kernel cannot list all sockets, so nothing bounds a job's ports, and only a cgroup its socket buffers; \
         load the modules unix_diag, tcp_diag and udp_diag",
    )
}

fn priority() -> Outcome {
    demand(
        sk_compute::may_raise_priority(),
        "the monitor cannot become real-time, so a job with hundreds of busy sessions or threads on every CPU could \
         starve it; give it CAP_SYS_NICE, and a cgroup that allows real-time threads",
    )
}

fn kernel_is_at_least(wanted: [u32; 2]) -> bool {
    setting("/proc/sys/kernel/osrelease")
        .split(['.', '-'])
        .map_while(|part| part.parse::<u32>().ok())
        .ge(wanted)
}

/// Linux passes `sync` on only to a FUSE mount of a block device. Any other would let it succeed with nothing saved.
fn sync_of_mounts() -> Outcome {
    demand(
        kernel_is_at_least([6, 18]),
        "this kernel would not pass `sync` on to a mount of the rack's files; use Linux 6.18 or later",
    )?;
    sk_fuse::EmptyLoopDevice::new("splitkernel").map(drop).map_err(|error| {
        format!(
            "cannot get a loop device ({error}), without which `sync` would not reach a mount of the rack's files; \
             run as root, after `modprobe loop` or with /dev passed into the container"
        )
    })
}

fn fuse_device() -> Outcome {
    use std::os::unix::fs::FileTypeExt;
    let device = File::options().read(true).write(true).open("/dev/fuse").and_then(|file| file.metadata());
    let is_usable = device.is_ok_and(|device| device.file_type().is_char_device());
    demand(is_usable, "cannot use /dev/fuse; run `modprobe fuse`, or pass the device into the container")
}

fn fuse() -> Outcome {
    fuse_device()?;
    // Before then `close` takes a file's lock, which could hang a job, and a write-back can outlive its page and undo a hole.
    demand(
        kernel_is_at_least([6, 16]),
        "this kernel's FUSE cannot keep shared memory right; use Linux 6.16 or later",
    )
}

fn namespaces() -> Outcome {
    let can_choose_pids = Path::new("/proc/sys/kernel/ns_last_pid").exists();
    demand(can_choose_pids, "jobs need pids of their own; use a kernel with CONFIG_CHECKPOINT_RESTORE")?;
    ["mnt", "pid", "ipc", "uts"].into_iter().try_for_each(|kind| {
        let limit = format!("max_{kind}_namespaces");
        let allowed = setting(&format!("/proc/sys/user/{limit}")) != "0";
        demand(
            allowed && Path::new("/proc/self/ns").join(kind).exists(),
            format!("jobs need {kind} namespaces; use a kernel that has them, with user.{limit} above 0"),
        )
    })
}

fn supervision() -> Outcome {
    let has_filters = setting("/proc/self/status").contains("Seccomp_filters:");
    demand(has_filters, "jobs need seccomp filters; use a kernel with CONFIG_SECCOMP_FILTER")?;
    let own = std::process::id() as i32;
    let translates = sk_sys::ptrace::Tracee(own).can_see(own);
    demand(translates, "this kernel cannot translate pids between namespaces; use Linux 6.16 or later")?;
    let forbidden = setting("/proc/sys/kernel/yama/ptrace_scope") == "3";
    demand(!forbidden, "ptrace is switched off; boot with kernel.yama.ptrace_scope below 3")
}

fn huge_pages() -> Outcome {
    let path = "/sys/kernel/mm/transparent_hugepage/enabled";
    let mode = setting(path);
    demand(
        !mode.is_empty() && !mode.contains("[never]"),
        format!("paging is faster with `madvise` in {path}"),
    )
}

fn no_swap() -> Outcome {
    demand(
        setting("/proc/swaps").lines().count() <= 1,
        "job memory could end up on a local disk; run `swapoff -a`",
    )
}

fn open_files() -> Outcome {
    let enough = getrlimit(Resource::Nofile).maximum.is_none_or(|limit| limit >= OPEN_FILES_WANTED);
    demand(
        enough,
        format!("a large rack needs more; raise the hard limit (ulimit -Hn) to {OPEN_FILES_WANTED}"),
    )
}
