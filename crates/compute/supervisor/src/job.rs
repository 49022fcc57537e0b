//! What all of a job's address spaces have in common.

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::sync::Arc;

use rustix::thread::CpuSet;
use sk_pager::{JobMemory, KillReason};
use sk_shared_memory::SharedFiles;
use sk_sys::ptrace::Tracee;
use sk_sys::seccomp::{Instruction, NotificationFd};

use crate::Machine;
use crate::pids::Pids;
use crate::resumed::Resumed;
use crate::segments::Segments;
use crate::site_folders::SiteFolders;
use crate::sizes::Sizes;
use crate::standby::Standby;
use crate::subreapers::Subreapers;
use crate::system_files::SystemFiles;

pub struct Job {
    pub memory: JobMemory,
    pub shared_files: SharedFiles,
    pub pids: RefCell<Pids>,
    pub sizes: RefCell<Sizes>,
    pub segments: RefCell<Segments>,
    pub subreapers: RefCell<Subreapers>,
    /// All the shared anonymous mappings that have been left to the kernel. We cannot tell when one is gone.
    pub unpaged_shared_bytes: Cell<u64>,
    /// Set before any of its programs adds a seccomp filter. Until then every trap is ours.
    pub has_added_filters: Cell<bool>,
    /// The first feature that it has used whose state no checkpoint can hold, and that leaves no trace to look for.
    pub unsaved_feature: Cell<Option<&'static str>>,
    /// The same for options of single sockets, by their inode numbers.
    pub unsaved_options: RefCell<HashMap<u64, [i32; 2]>>,
    /// How many System V objects it has made at most.
    pub ipc_objects_made: Cell<u64>,
    /// For each process with POSIX timers, the signals that were pending already when the latest freeze began.
    pub pending_before_freeze: RefCell<HashMap<Tracee, u64>>,
    /// It has set a POSIX timer to an absolute time. The kernel does not show which.
    pub has_dated_timers: Cell<bool>,
    /// It has used `F_OFD_SETLK` in `/rack`.
    pub has_locked_open_files: Cell<bool>,
    pub resumed: RefCell<Resumed>,
    pub standby: Arc<Standby>,
    pub site_folders: RefCell<SiteFolders>,
    pub system_files: RefCell<SystemFiles>,
    /// The device and inode of each standard stream that its first process began with.
    pub streams: OnceCell<[(u64, u64); 3]>,
    /// See [`crate::uncached_mounts`].
    pub uncached_devices: OnceCell<Vec<u64>>,
    pub machine: Machine,
    /// This node's RAM and swap.
    node_bytes: u64,
    pub userfaultfd_device: File,
    pub agent_filter: Vec<Instruction>,
    /// Passes descriptors to agents. Taken from the first process when it has installed the filter.
    pub notification_fd: OnceCell<NotificationFd>,
    /// The visitors that have yet to install the filter, which gives each a listener of its own.
    pub unfiltered_visitors: RefCell<HashSet<Tracee>>,
}

impl Job {
    pub fn new(
        memory: JobMemory,
        shared_files: SharedFiles,
        machine: Machine,
        pids: Pids,
        sizes: Sizes,
        standby: Standby,
        agent_filter: Vec<Instruction>,
    ) -> io::Result<Self> {
        let userfaultfd_device = File::open("/dev/userfaultfd").map_err(|error| {
            let text =
                format!("cannot open /dev/userfaultfd ({error}); run `splitkernel doctor` on this node");
            io::Error::new(error.kind(), text)
        })?;
        let (segments, subreapers, unpaged_shared_bytes, notification_fd) = Default::default();
        let node = rustix::system::sysinfo();
        Ok(Self {
            node_bytes: (node.totalram + node.totalswap) * u64::from(node.mem_unit),
            memory,
            shared_files,
            pids: pids.into(),
            sizes: sizes.into(),
            segments,
            subreapers,
            unpaged_shared_bytes,
            has_added_filters: Cell::new(false),
            unsaved_feature: Cell::new(None),
            unsaved_options: RefCell::default(),
            ipc_objects_made: Cell::new(0),
            pending_before_freeze: RefCell::default(),
            has_dated_timers: Cell::new(false),
            has_locked_open_files: Cell::new(false),
            resumed: RefCell::default(),
            standby: standby.into(),
            site_folders: SiteFolders::new(machine.site_folders.clone()).into(),
            system_files: RefCell::default(),
            streams: OnceCell::new(),
            uncached_devices: OnceCell::new(),
            machine,
            userfaultfd_device,
            agent_filter,
            notification_fd,
            unfiltered_visitors: RefCell::default(),
        })
    }

    pub fn notification_fd(&self) -> io::Result<&NotificationFd> {
        self.notification_fd.get().ok_or(io::ErrorKind::NotConnected.into())
    }

    /// The most writable memory that a process may map before it is paged.
    pub fn light_process_limit(&self) -> u64 {
        let when_full = (self.memory.cache_bytes() / 16).clamp(2 << 20, 8 << 20);
        (self.free_cache_bytes() / 4).clamp(when_full, 64 << 20)
    }

    /// The most that the job's light processes may hold together.
    pub fn light_total_limit(&self) -> u64 {
        (self.memory.cache_bytes() / 4).max(self.free_cache_bytes())
    }

    /// The same, for a fork. Light relatives are each charged for the pages that they share, and only the pager counts those
    /// once, so their charge must stay small beside the reservation, however large the cache.
    pub fn light_fork_limit(&self) -> u64 {
        self.light_total_limit().min(self.memory.reservation_bytes() / 8)
    }

    pub fn has_cache_to_spare(&self) -> bool {
        self.free_cache_bytes() >= self.memory.cache_bytes() / 4
    }

    /// What it can grow by before its cache must evict, or its reservation is used up.
    pub fn room_bytes(&self) -> u64 {
        let in_cache = self.free_cache_bytes().saturating_sub(self.memory.cache_bytes() / 16);
        in_cache.min(self.memory.reservation_bytes().saturating_sub(self.memory.used_bytes()))
    }

    fn free_cache_bytes(&self) -> u64 {
        self.memory.cache_bytes().saturating_sub(self.memory.cached_bytes())
    }

    /// The largest writable mapping that is not refused out of hand.
    ///
    /// Linux refuses one larger than RAM and swap together. We are laxer, so that a job that asks for
    /// more than `--mem` is told so when it uses it, instead of failing in its own way.
    pub fn largest_commitment(&self) -> u64 {
        self.memory.reservation_bytes().max(1 << 40)
    }

    /// Whether one mapping that fits its `--mem` can be more than this node's kernel will reserve.
    pub fn is_larger_than_its_node(&self) -> bool {
        self.memory.reservation_bytes() > self.node_bytes
    }

    pub fn note_unsaved(&self, feature: &'static str) {
        self.unsaved_feature.update(|first| first.or(Some(feature)));
    }

    pub fn cpu_set(&self) -> CpuSet {
        let mut set = CpuSet::new();
        self.machine.cpus.iter().for_each(|&cpu| set.set(cpu));
        set
    }

    pub fn kill(&self, why: String) {
        self.memory.kill(KillReason::Supervision(why));
    }
}
