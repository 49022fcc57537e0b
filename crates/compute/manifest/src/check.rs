//! Checks that a manifest is consistent, so that whoever follows it may index and subtract without looking.
//!
//! Values that only the kernel interprets are left to the kernel, which gets them from an unprivileged process.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use crate::*;

const PAGE: u64 = sk_protocol::page::PAGE_BYTES as u64;
const ADDRESS_LIMIT: u64 = 1 << 47;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("its description cannot be rebuilt: {0}")]
pub struct Invalid(&'static str);

fn require(holds: bool, otherwise: &'static str) -> Result<(), Invalid> {
    if holds { Ok(()) } else { Err(Invalid(otherwise)) }
}

impl Manifest {
    pub fn check(&self) -> Result<(), Invalid> {
        self.check_tree()?;
        require(self.listeners().all(|(.., by)| JOB_PIDS.contains(&by.pid)), "a listener's pid is reserved")?;
        self.inodes.iter().enumerate().try_for_each(|(index, inode)| check_inode(index, inode))?;
        (0..self.files.len()).try_for_each(|index| self.check_open_file(FileIndex(index)))?;
        self.live_processes().try_for_each(|live| self.check_process(live))
    }

    fn check_tree(&self) -> Result<(), Invalid> {
        let is_root = |first: &Process| first.parent.is_none() && first.live().is_some();
        require(self.processes.first().is_some_and(is_root), "it has no first process")?;
        let (mut ids, mut sessions) = (HashSet::new(), HashMap::new());
        for process @ &Process { pid, parent, group, session, .. } in &self.processes {
            let threads = process.live().map_or(&[][..], |live| &live.threads);
            let has_leader = threads.first().map(|leader| leader.tid) == Some(pid);
            require(has_leader || process.live().is_none() && parent.is_some(), "a process has no leader")?;
            let mut own = [pid].into_iter().chain(threads.iter().skip(1).map(|thread| thread.tid));
            require(
                own.all(|id| JOB_PIDS.contains(&id) && ids.insert(id)),
                "a pid is reserved or used twice",
            )?;
            require(group == INIT_GROUP || JOB_PIDS.contains(&group), "a group's id is reserved")?;
            require(session == INIT_SESSION || JOB_PIDS.contains(&session), "a session's id is reserved")?;
            if let Some(parent) = parent {
                let inherited = *sessions.get(&parent).ok_or(Invalid("a child comes before its parent"))?;
                require(
                    [pid, inherited].contains(&session),
                    "a process is in another session than its parent",
                )?;
            }
            sessions.extend(threads.iter().map(|thread| (thread.tid, session)));
        }
        Ok(())
    }

    fn check_process(&self, live: &Live) -> Result<(), Invalid> {
        [live.program, live.directory].into_iter().try_for_each(|inode| self.has_inode(inode))?;
        require(live.actions.len() <= 64, "it has too many signals")?;
        let numbers = [-1].into_iter().chain(live.descriptors.iter().map(|it| it.number));
        require(numbers.is_sorted_by(|a, b| a < b), "descriptors are out of order")?;

        let AddressSpace { mappings, unpaged, paging, is_light, .. } = &live.space;
        // Its paged memory would read as zeros.
        let is_paged = || mappings.iter().any(|it| it.backing == Backing::Anonymous { is_paged: true });
        require(
            !is_light || !is_paged() && *paging == Paging::default(),
            "a light process has paged memory",
        )?;
        check_ranges(mappings.iter().map(|mapping| &mapping.range))?;
        check_ranges(unpaged.iter())?;
        check_ranges(paging.parts.iter().map(|part| &part.range))?;
        check_ranges(paging.attachments.iter().map(|piece| &piece.range))?;
        let mut addresses = paging.attachments.iter().map(|piece| piece.placeholder).chain(paging.heap);
        require(
            addresses.all(|it| it < ADDRESS_LIMIT) && paging.heap.is_sorted(),
            "an address is impossible",
        )?;

        let mapped = mappings.iter().filter_map(|mapping| match mapping.backing {
            Backing::File { file, .. } => Some(file),
            _ => None,
        });
        let paged = paging.parts.iter().filter_map(|part| Some(part.file?.0));
        live.descriptors
            .iter()
            .map(|it| it.file)
            .chain(mapped)
            .chain(paged)
            .try_for_each(|it| self.has_file(it))
    }

    fn check_open_file(&self, index: FileIndex) -> Result<(), Invalid> {
        match &self.files[index.0].kind {
            FileKind::Inode { inode, .. } => self.has_inode(*inode),
            FileKind::Epoll { watches } => watches.iter().try_for_each(|watch| self.has_file(watch.file)),
            _ => require(
                self.peer_of(index).is_none_or(|peer| peer != index && self.peer_of(peer) == Some(index)),
                "a socket's peer is not connected to it",
            ),
        }
    }

    fn peer_of(&self, socket: FileIndex) -> Option<FileIndex> {
        match self.files.get(socket.0)?.kind {
            FileKind::Socket(Socket { state: SocketState::Connected { peer, .. }, .. }) => peer,
            _ => None,
        }
    }

    fn has_inode(&self, inode: InodeIndex) -> Result<(), Invalid> {
        require(inode.0 < self.inodes.len(), "an inode is missing")
    }

    fn has_file(&self, file: FileIndex) -> Result<(), Invalid> {
        require(file.0 < self.files.len(), "an open file is missing")
    }
}

fn check_inode(index: usize, inode: &Inode) -> Result<(), Invalid> {
    match inode {
        Inode::Stream(number) => require(*number <= 2, "a standard stream has another number"),
        Inode::Pipe { name, .. } => {
            require(name.is_none_or(|it| it.0 < index), "a FIFO comes before its name")
        }
        Inode::Stored { .. } | Inode::Local { .. } | Inode::Memory { .. } => Ok(()),
    }
}

fn check_ranges<'a>(mut ranges: impl Iterator<Item = &'a Range<u64>>) -> Result<(), Invalid> {
    let follow = |floor: u64, range: &Range<u64>| {
        let is_whole = range.start.is_multiple_of(PAGE) && range.end.is_multiple_of(PAGE);
        (is_whole && floor <= range.start && range.start < range.end && range.end < ADDRESS_LIMIT)
            .then_some(range.end)
    };
    require(ranges.try_fold(0, follow).is_some(), "its mappings overlap, or lie beyond 128 TiB")
}

#[cfg(test)]
pub mod tests {
    use super::*;

    const FIRST: Pid = JOB_PIDS.start + 1;

    /// A process with one file, which it has also mapped, and a dead child.
    pub fn example() -> Manifest {
        let backing = Backing::File { file: FileIndex(0), offset: 0 };
        let mapping = Mapping {
            range: PAGE..3 * PAGE,
            protection: 1,
            flags: 2,
            advice: vec![],
            lock_flags: None,
            policy: None,
            label: None,
            backing,
        };
        let live = Live {
            threads: vec![Thread { tid: FIRST, ..Thread::default() }],
            descriptors: vec![Descriptor {
                number: 0,
                file: FileIndex(0),
                closes_on_exec: false,
                locks: vec![],
                killed_group: None,
            }],
            space: AddressSpace { mappings: vec![mapping], ..AddressSpace::default() },
            ..Live::default()
        };
        let first =
            Process { pid: FIRST, parent: None, group: FIRST, session: 0, state: State::Live(live.into()) };
        let state = State::Zombie {
            status: 0,
            name: c"true".into(),
            times: Default::default(),
            uncredited: Default::default(),
            counters: None,
            peak_bytes: 0,
            credentials: None,
        };
        Manifest {
            processes: vec![first.clone(), Process { pid: FIRST + 1, parent: Some(FIRST), state, ..first }],
            inodes: vec![Inode::Stream(1)],
            files: vec![OpenFile {
                flags: 1,
                flock_of_mapping: None,
                identity: None,
                next_offset: None,
                kind: FileKind::Inode { inode: InodeIndex(0), offset: 0 },
            }],
            ..Manifest::default()
        }
    }

    fn first(manifest: &mut Manifest) -> &mut Live {
        let State::Live(live) = &mut manifest.processes[0].state else { unreachable!() };
        live
    }

    #[test]
    fn each_kind_of_inconsistency_is_refused_by_name() {
        type Spoil = fn(&mut Manifest);
        let flaws: [(Spoil, &str); 13] = [
            (|it| it.processes.reverse(), "no first process"),
            (|it| it.processes[1].pid = 1, "reserved"),
            (|it| it.processes[1].pid = FIRST, "used twice"),
            (|it| it.processes[1].group = 5, "group"),
            (|it| it.processes[1].parent = Some(FIRST + 1), "before its parent"),
            (|it| it.processes[1].session = FIRST + 7, "another session"),
            (|it| first(it).threads.clear(), "no leader"),
            (|it| first(it).descriptors[0].number = -1, "out of order"),
            (|it| first(it).space.mappings.extend_from_within(..), "overlap"),
            (|it| (first(it).space.is_light, first(it).space.paging.heap) = (true, [PAGE; 3]), "light"),
            (|it| it.files.clear(), "file is missing"),
            (|it| it.inodes.clear(), "inode is missing"),
            (|it| it.inodes[0] = Inode::Stream(7), "standard stream"),
        ];
        assert_eq!(example().check(), Ok(()));
        for (spoil, complaint) in flaws {
            let mut manifest = example();
            spoil(&mut manifest);
            assert!(manifest.check().is_err_and(|flaw| flaw.0.contains(complaint)), "{complaint}");
        }
    }

    #[test]
    fn the_seed_claims_every_pid_in_use_and_that_of_the_first_parent() {
        assert_eq!(Vec::from_iter(example().seed().pids), [FIRST - 1, FIRST, FIRST + 1]);
    }
}
