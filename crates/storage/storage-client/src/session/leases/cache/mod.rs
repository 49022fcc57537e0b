//! The inodes that a node has leased, and the answers that they give.

mod neighbours;
mod steps;

use std::collections::{BTreeMap, BTreeSet};

use sk_file_tree::{Body, Directory, File, Inode, Tree, xattr_bytes};
use sk_protocol::storage::{
    Attributes, ChunkLocation, Contents, FileError, FileKind, FileTime, Grant, InodeId, Layout, LeaseMode,
    Name, NamesReply, NewInode, Place, Query,
};

type Result<T> = std::result::Result<T, FileError>;

/// The tree also has a stand-in for every other entry of a directory whose contents are known, of which only the
/// kind is true. Regular files need none.
#[derive(Default)]
pub struct Cache {
    tree: Tree,
    leases: BTreeMap<InodeId, Lease>,
    /// One name of each leased inode, by directory. It stays true whatever else happens in that directory.
    names: BTreeMap<InodeId, BTreeMap<Name, InodeId>>,
    uses: u64,
    /// What the entries of the directories with contents take in memory, roughly.
    entry_bytes: usize,
}

struct Lease {
    mode: LeaseMode,
    has_contents: bool,
    place: Option<Place>,
    chunks: Vec<ChunkLocation>,
    /// The node's count of uses when it got the lease.
    first_use: u64,
    last_use: u64,
    /// Its data has been read or written here, or fetched ahead. A directory has been listed.
    is_visited: bool,
    /// Since when no other node can have looked at a delegated file. It is zero for one that was made here.
    delegated_at: FileTime,
    locks: RecordLocks,
    /// The inodes from which the last removal or rename in this directory took a name.
    departed: Vec<InodeId>,
}

/// Where a delegated file's record locks are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RecordLocks {
    None,
    /// The names group had some when it granted the lease.
    Stored,
    /// This node may have granted exclusive ones, of which the names group knows nothing.
    Local,
}

impl Cache {
    pub fn mode(&self, id: InodeId) -> Option<LeaseMode> {
        self.leases.get(&id).map(|lease| lease.mode)
    }

    /// A file in many pieces is delegated without its contents. It can still [take most writes](Self::knows_enough_for).
    pub fn is_delegated(&self, id: InodeId) -> bool {
        self.mode(id) == Some(LeaseMode::Exclusive) && self.needs_no_contents(id)
    }

    /// Whether a delegation is of use without more than this node knows already.
    pub fn needs_no_contents(&self, id: InodeId) -> bool {
        self.has_contents(id) || self.attributes(id).is_some_and(|it| it.kind == FileKind::Regular)
    }

    pub fn has_contents(&self, id: InodeId) -> bool {
        self.leases.get(&id).is_some_and(|lease| lease.has_contents)
    }

    pub fn set_delegated_at(&mut self, id: InodeId, time: FileTime) {
        self.leases.entry(id).and_modify(|lease| lease.delegated_at = time);
    }

    pub fn delegated_at(&self, id: InodeId) -> FileTime {
        self.leases.get(&id).map(|lease| lease.delegated_at).unwrap_or_default()
    }

    /// Says whether the file is delegated, and no other node has a record lock on it.
    pub fn begin_local_locks(&mut self, id: InodeId) -> bool {
        let may = self.is_delegated(id) && self.leases[&id].locks != RecordLocks::Stored;
        if may {
            self.leases.entry(id).and_modify(|lease| lease.locks = RecordLocks::Local);
        }
        may
    }

    pub fn has_local_locks(&self, id: InodeId) -> bool {
        self.leases.get(&id).is_some_and(|lease| lease.locks == RecordLocks::Local)
    }

    pub fn chunk_count(&self, id: InodeId) -> usize {
        self.leases.get(&id).map_or(0, |lease| lease.chunks.len())
    }

    pub fn departed_from(&self, directory: InodeId) -> Vec<InodeId> {
        self.leases.get(&directory).map(|lease| lease.departed.clone()).unwrap_or_default()
    }

    pub fn xattr_bytes(&self, id: InodeId) -> u64 {
        self.tree.inode(id).map_or(0, |inode| xattr_bytes(&inode.xattrs))
    }

    /// Stand-ins included.
    pub fn inode_count(&self) -> usize {
        self.tree.inodes().len()
    }

    pub fn entry_bytes(&self) -> usize {
        self.entry_bytes
    }

    pub fn has_entries(&self, id: InodeId) -> bool {
        self.is_directory(id) && self.has_contents(id)
    }

    /// For a directory that was leased without its entries, which have been listed since. `attributes` are the listing's.
    pub fn add_entries(&mut self, attributes: Attributes, entries: Vec<(Name, InodeId, FileKind)>) {
        if let Some(mode) =
            self.mode(attributes.inode).filter(|_| self.attributes(attributes.inode) == Some(attributes))
        {
            let xattrs = self.tree.inode(attributes.inode).expect("it is leased").xattrs.clone();
            self.install(Grant {
                attributes,
                mode,
                place: None,
                contents: Some(Contents::Directory { entries }),
                xattrs,
                has_record_locks: false,
            });
        }
    }

    pub fn attributes(&self, id: InodeId) -> Option<Attributes> {
        self.leases.get(&id).and(Some(self.tree.inode(id).ok()?.attributes))
    }

    pub fn is_directory(&self, id: InodeId) -> bool {
        self.tree.inode(id).is_ok_and(Inode::is_directory)
    }

    pub fn was_listed(&self, directory: InodeId) -> bool {
        self.leases.get(&directory).is_some_and(|lease| lease.is_visited)
    }

    pub fn subfolders(&self, id: InodeId) -> Option<Vec<InodeId>> {
        // A directory has two links, and one more for each subdirectory.
        if self.attributes(id)?.links <= 2 {
            return Some(Vec::new());
        }
        let entries = &self.tree.inode(id).ok()?.directory().ok()?.entries;
        self.leases[&id]
            .has_contents
            .then(|| entries.values().copied().filter(|&child| self.is_directory(child)).collect())
    }

    /// Gives `None` if it cannot tell, and `Some(None)` if there is no such name.
    pub fn find(&self, parent: InodeId, name: &[u8]) -> Option<Option<InodeId>> {
        match self.leases.get(&parent) {
            Some(lease) if lease.has_contents => self.tree.find(parent, name).ok(),
            _ => self.names.get(&parent)?.get(name).map(|&child| Some(child)),
        }
    }

    pub fn answer(&mut self, query: &Query) -> Option<Result<NamesReply>> {
        self.uses += 1;
        let mut known = self.leases.get_mut(&query.subject());
        known.iter_mut().for_each(|lease| lease.last_use = self.uses);
        let has_contents = known.is_some_and(|lease| lease.has_contents);
        match query {
            Query::Lookup { parent, name } => match self.find(*parent, name)? {
                Some(child) => self.answer(&Query::Attributes(child)),
                None => Some(Err(FileError::NotFound)),
            },
            Query::Attributes(id) => self.attributes(*id).map(|found| Ok(NamesReply::Attributes(found))),
            Query::List { directory, .. } if has_contents => {
                self.leases.entry(*directory).and_modify(|lease| lease.is_visited = true);
                Some(self.tree.query(query))
            }
            Query::ReadLink(_) if has_contents => Some(self.tree.query(query)),
            Query::Xattrs(id) if self.leases.contains_key(id) => Some(self.tree.query(query)),
            Query::Layout { inode, .. } if has_contents => Some(self.layout(*inode).map(NamesReply::Layout)),
            _ => None,
        }
    }

    fn layout(&self, id: InodeId) -> Result<Layout> {
        let inode = self.tree.inode(id)?;
        Ok(Layout {
            extents: inode.file()?.extents.ending_after(0).collect(),
            chunks: self.leases[&id].chunks.clone(),
            ..Layout::empty(inode.attributes)
        })
    }

    pub fn install(&mut self, Grant { attributes, mode, place, contents, xattrs, has_record_locks }: Grant) {
        let id = attributes.inode;
        // We may be ahead of what it says.
        if self.is_delegated(id) {
            return;
        }
        let lease = self.leases.entry(id).or_insert_with(|| Lease::new(mode, self.uses));
        lease.mode = mode;
        lease.locks = if has_record_locks { RecordLocks::Stored } else { RecordLocks::None };
        match contents {
            _ if lease.has_contents => {}
            Some(contents) => {
                lease.has_contents = true;
                let body = self.unpack(id, contents);
                self.tree.insert(Inode { attributes, body, xattrs });
            }

            None => self.tree.insert(Inode { attributes, xattrs, ..stand_in(id, attributes.kind) }),
        }
        if place.is_some() {
            self.set_place(id, place);
        }
    }

    fn unpack(&mut self, id: InodeId, contents: Contents) -> Body {
        match contents {
            Contents::File { extents, chunks } => {
                self.leases.entry(id).and_modify(|lease| lease.chunks = chunks);
                let mut file = File::default();
                extents.into_iter().for_each(|extent| drop(file.extents.overlay(extent)));
                Body::File(file)
            }
            Contents::Directory { entries } => {
                for &(_, child, kind) in &entries {
                    if kind != FileKind::Regular && self.tree.inode(child).is_err() {
                        self.tree.insert(stand_in(child, kind));
                    }
                }
                self.entry_bytes += entries.iter().map(|(name, ..)| entry_bytes(name)).sum::<usize>();
                let entries = entries.into_iter().map(|(name, child, _)| (name, child)).collect();
                Body::Directory(Directory { entries })
            }
            Contents::Symlink(target) => Body::Symlink(target),
            Contents::Special => Body::Special,
        }
    }

    fn set_place(&mut self, id: InodeId, place: Option<Place>) {
        let Some(lease) = self.leases.get_mut(&id).filter(|lease| lease.place != place) else { return };
        if let Some((parent, name)) = std::mem::replace(&mut lease.place, place.clone())
            && let Some(names) = self.names.get_mut(&parent)
        {
            names.remove(&name);
            if names.is_empty() {
                self.names.remove(&parent);
            }
        }
        if let Some((parent, name)) = place {
            self.names.entry(parent).or_default().insert(name, id);
        }
    }

    /// Leaves a stand-in, until the next sweep.
    pub fn remove(&mut self, id: InodeId) {
        self.set_place(id, None);
        if let Some(attributes) = self.attributes(id) {
            self.leases.remove(&id);
            let names =
                self.tree.inode(id).and_then(Inode::directory).into_iter().flat_map(|it| it.entries.keys());
            self.entry_bytes -= names.map(entry_bytes).sum::<usize>();
            if attributes.kind == FileKind::Regular {
                self.tree.remove(id);
            } else {
                self.tree.insert(stand_in(id, attributes.kind));
            }
        }
    }

    /// Drops the stand-ins that no directory needs.
    pub fn sweep(&mut self) {
        let all = self.tree.inodes().map(|inode| inode.attributes.inode);
        let mut unused: BTreeSet<_> = all.filter(|id| !self.leases.contains_key(id)).collect();
        let directories = self.tree.inodes().filter_map(|inode| inode.directory().ok());
        directories.flat_map(|directory| directory.entries.values()).for_each(|id| _ = unused.remove(id));
        unused.into_iter().for_each(|id| self.tree.remove(id));
    }

    pub fn exclusive(&self) -> Vec<InodeId> {
        self.leases
            .iter()
            .filter(|(_, lease)| lease.mode == LeaseMode::Exclusive)
            .map(|(id, _)| *id)
            .collect()
    }

    pub fn downgrade(&mut self, id: InodeId) {
        self.leases.entry(id).and_modify(|lease| lease.mode = LeaseMode::Shared);
    }

    /// Counts uses. It orders [`Cache::by_last_use`].
    pub fn uses(&self) -> u64 {
        self.uses
    }

    /// Those of all leases, since the node got this one. Its own tell little, as the kernel answers for what it is lent.
    pub fn uses_during(&self, id: InodeId) -> u64 {
        self.leases.get(&id).map_or(0, |lease| self.uses - lease.first_use)
    }

    pub fn by_last_use(&self) -> Vec<(u64, InodeId)> {
        let mut all: Vec<_> = self.leases.iter().map(|(id, lease)| (lease.last_use, *id)).collect();
        all.sort_unstable();
        all
    }
}

impl Lease {
    fn new(mode: LeaseMode, last_use: u64) -> Self {
        Self {
            mode,
            has_contents: false,
            place: None,
            chunks: Vec::new(),
            first_use: last_use,
            last_use,
            is_visited: false,
            delegated_at: FileTime::default(),
            locks: RecordLocks::None,
            departed: Vec::new(),
        }
    }
}

pub fn entry_bytes(name: &Name) -> usize {
    80 + name.len()
}

pub(super) fn stand_in(id: InodeId, kind: FileKind) -> Inode {
    Inode::new(id, InodeId::ROOT, NewInode::new(kind, 0, 0, 0), FileTime::default())
}
