//! One job's shared files: their names and sizes here, and their bytes as objects in the job's cache.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fuser::{Errno, FileAttr, INodeNo, ReplyAttr, ReplyData, ReplyEmpty, ReplyWrite};
use parking_lot::Mutex;
use sk_cache::shared::{Asker, Object, Reply, SharedObjects};
use sk_cache::table::{PAGE, pages_of};
use sk_fuse::StandIns;
use sk_pager::{Account, JobMemory, KillReason, Shared, Usage};

use crate::background::in_background;
use crate::numbering::{inode_of, root_of};
use crate::object_files::ObjectFiles;
use crate::page_cache::PageCache;
use crate::room::Allocations;
use crate::seals::{self, AGAINST_RESIZING, AGAINST_WRITES};
use crate::throttle::Throttle;
use crate::touches::Touches;
use crate::tree::{Inode, Tree};

pub const FOREVER: Duration = Duration::from_secs(u32::MAX as u64);

/// The answer to a punch that has succeeded, which the supervisor turns into 0.
///
/// After a success the kernel would truncate its cache, and so take away stores that have followed the hole.
pub const PUNCHED: i32 = libc::EALREADY;

/// What an inode or a name is charged, roughly what it takes here and in the kernel.
const NAME_BYTES: u64 = 1024;

/// Nothing here waits. A request that needs the network or more room is answered later, by the pager.
pub struct Volume {
    pub number: u64,
    least_size_bytes: u64,
    pub page_cache: Arc<PageCache>,
    pub shared: Shared,
    pub memory: JobMemory,
    pub throttle: Arc<Throttle>,
    pub files: Arc<ObjectFiles>,
    pub touches: Mutex<Touches>,
    pub stand_ins: StandIns,
    tree: Mutex<Tree>,
    pub allocations: Mutex<Allocations>,
    names: Account,
    pub inodes: AtomicU64,
}

/// Whose request it is, and for which file.
#[derive(Clone, Copy)]
pub struct Asked {
    pub thread: u32,
    pub ino: INodeNo,
}

impl Volume {
    pub fn new(number: u64, memory: &JobMemory, size_bytes: u64, page_cache: Arc<PageCache>) -> Self {
        let files = Arc::new(ObjectFiles::new(page_cache.clone()));
        let (shared, names) = (memory.share(files.clone()), memory.account());
        let tree = Mutex::new(Tree::new(root_of(number)));
        let throttle = Arc::new(Throttle::new(page_cache.clone(), memory.account()));
        let (memory, inodes, touches) = (memory.clone(), AtomicU64::new(0), Mutex::default());
        Self {
            number,
            least_size_bytes: size_bytes,
            page_cache,
            shared,
            memory,
            throttle,
            files,
            touches,
            stand_ins: StandIns::default(),
            tree,
            allocations: Mutex::default(),
            names,
            inodes,
        }
    }

    /// It grows with the job's reservation.
    pub fn size_bytes(&self) -> u64 {
        self.least_size_bytes.max(self.memory.reservation_bytes())
    }

    pub fn root(&self) -> INodeNo {
        root_of(self.number)
    }

    pub fn new_inode(&self) -> Result<INodeNo, Errno> {
        inode_of(self.number, self.inodes.fetch_add(1, Ordering::Relaxed)).ok_or(Errno::ENOSPC)
    }

    /// Afterwards it frees what is dead, and charges the job for its names.
    pub fn with_tree<T>(&self, work: impl FnOnce(&mut Tree) -> T) -> T {
        let mut tree = self.tree.lock();
        let size = tree.size();
        let result = work(&mut tree);
        if tree.size() != size {
            let bytes = tree.size() * NAME_BYTES;
            self.names.set(Usage { local_bytes: bytes, total_bytes: bytes });
        }
        let dead = std::mem::take(&mut tree.dead);
        drop(tree);
        for (ino, object) in dead.into_iter().filter_map(|(ino, object)| Some((ino, object?))) {
            self.touches.lock().forget_file(ino.0);
            self.files.remove(object);
            self.allocations.lock().forget(object);
            self.shared.ask(0, Box::new(|_| {}), |objects, asker| objects.remove(object, asker));
        }
        result
    }

    pub fn attributes(&self, inode: &Inode) -> FileAttr {
        self.attributes_within(inode, Object::MOST_PAGES)
    }

    /// With the blocks among its first `pages`.
    fn attributes_within(&self, inode: &Inode, pages: u64) -> FileAttr {
        let pages = inode.object.map_or(0, |object| {
            self.shared.objects().written_pages(object, pages).max(self.allocations.lock().pages_of(object))
        });
        // Archivers take a file with no blocks to be all zeros.
        FileAttr { blocks: pages.max(inode.writes.may_be_unseen.into()) * PAGE / 512, ..inode.attributes }
    }

    /// The kernel's size may be beyond ours, and past the end all is zeros.
    pub fn read(&self, asked: Asked, offset: u64, length: u64, reply: ReplyData) {
        let noted =
            self.with_file(asked, |inode| Ok(std::mem::replace(&mut inode.writes.may_be_unseen, true)));
        let (object, had_blocks) = match noted {
            Ok(found) => found,
            Err(error) => return reply.error(error),
        };
        if !had_blocks {
            self.page_cache.forget_attributes(asked.ino);
        }
        let (bytes, reply) = (within_limit(offset, length), Box::new(|data: &_| reply.data(data)));
        self.touches.lock().note_miss(
            asked.thread,
            asked.ino.0,
            bytes.start / PAGE..bytes.end.div_ceil(PAGE),
        );
        self.ask(asked, reply, |objects, asker| objects.read(object, bytes, asker));
    }

    /// Dirty pages from the kernel's cache, cut off at its size.
    pub fn write_back(&self, asked: Asked, offset: u64, data: &[u8], reply: ReplyWrite) {
        let (length, end) = (data.len() as u32, offset + data.len() as u64);
        let grown = self.with_file(asked, |inode| {
            if end > Object::MOST_BYTES {
                // Only a write of unknown extent gets so far, and it has been told that it succeeded.
                self.memory.kill(KillReason::Supervision("it wrote to shared memory beyond 256 TiB".into()));
                return Err(Errno::EFBIG);
            }
            inode.attributes.size = inode.attributes.size.max(end);
            Ok(())
        });
        match grown {
            Ok((object, ())) => {
                self.ask(asked, Box::new(move |_| reply.written(length)), |objects, asker| {
                    objects.write_back(object, offset, data, asker)
                })
            }
            Err(error) => reply.error(error),
        }
    }

    /// For a request that has the file's lock. If seals make it matter, our size is the kernel's when `work` runs.
    pub fn with_true_size(self: &Arc<Self>, ino: INodeNo, work: impl FnOnce(&Self) + Send + 'static) {
        if !self.with_tree(|tree| tree.inode(ino).is_ok_and(|inode| inode.seals.intersects(AGAINST_RESIZING)))
        {
            return work(self);
        }
        let volume = self.clone();
        in_background("shm-size", move || {
            // Without it, `work` is dropped, which answers with an error.
            let Some(size) = volume.page_cache.size(ino) else { return };
            _ = volume.with_tree(|tree| tree.inode(ino).map(|inode| inode.attributes.size = size));
            work(&volume);
        });
    }

    pub fn resize(&self, asked: Asked, size: u64, reply: ReplyAttr) {
        let resized = self.with_file(asked, |inode| {
            let old = inode.attributes.size;
            if seals::forbid_size(inode.seals, old, size) {
                return Err(Errno::EPERM);
            }
            if size > Object::MOST_BYTES {
                return Err(Errno::EFBIG);
            }
            inode.modified(size);
            inode.object.inspect(|&it| self.allocations.lock().remove(it, size.div_ceil(PAGE)..u64::MAX));
            inode.writes.may_be_unseen &= size > 0;
            Ok((old, self.attributes_within(inode, size.div_ceil(PAGE))))
        });
        let (object, (old, attributes)) = match resized {
            Ok(found) => found,
            Err(error) => return reply.error(error),
        };
        let reply = move || reply_changed(reply, &attributes);
        if size >= old {
            return reply();
        }
        self.ask(asked, Box::new(|_| reply()), |objects, asker| objects.truncate(object, size, asker));
    }

    pub fn allocate(&self, asked: Asked, bytes: Range<u64>, keeps_size: bool) -> Result<(), Errno> {
        let (object, ()) = self.with_file(asked, |_| Ok(()))?;
        self.with_tree(|tree| {
            let Inode { attributes, seals, .. } = tree.inode(asked.ino)?;
            let size = attributes.size.max(bytes.end);
            if seals::forbid_size(*seals, attributes.size, size) {
                return Err(Errno::EPERM);
            }
            if size > Object::MOST_BYTES {
                return Err(Errno::EFBIG);
            }
            if !self.allocations.lock().add(
                self.shared.objects(),
                object,
                pages_of(&bytes),
                self.size_bytes() / PAGE,
            ) {
                return Err(Errno::ENOSPC);
            }
            attributes.size = if keeps_size { attributes.size } else { size };
            Ok(())
        })?;
        self.page_cache.forget_attributes(asked.ino);
        Ok(())
    }

    /// Those that are in use, or that `fallocate` has promised.
    pub fn taken_pages(&self) -> u64 {
        self.allocations.lock().taken_pages(self.shared.objects())
    }

    pub fn punch_hole(&self, asked: Asked, offset: u64, length: u64, reply: ReplyEmpty) {
        let allowed = self.with_file(asked, |inode| {
            if inode.seals.intersects(AGAINST_WRITES) {
                return Err(Errno::EPERM);
            }
            inode.writes.may_be_unseen &= offset > 0 || length / PAGE < inode.attributes.size.div_ceil(PAGE);
            Ok(())
        });
        let object = match allowed {
            Ok((object, ())) => object,
            Err(error) => return reply.error(error),
        };
        self.allocations.lock().remove(object, offset.div_ceil(PAGE)..(offset + length) / PAGE);
        let page_cache = self.page_cache.clone();
        let reply = Box::new(move |_: &_| {
            page_cache.forget_attributes(asked.ino);
            reply.error(Errno::from_i32(PUNCHED));
        });
        self.ask(asked, reply, |objects, asker| objects.punch(object, within_limit(offset, length), asker));
    }

    pub fn ask(&self, asked: Asked, reply: Reply, ask: impl FnOnce(&SharedObjects, Asker)) {
        self.shared.ask(asked.thread, reply, ask);
    }

    /// A file gets its object when its bytes are first asked about.
    pub fn with_file<T>(
        &self,
        asked: Asked,
        work: impl FnOnce(&mut Inode) -> Result<T, Errno>,
    ) -> Result<(Object, T), Errno> {
        let mut tree = self.tree.lock();
        let inode = tree.inode(asked.ino).map_err(|_| Errno::EIO)?;
        let object =
            *inode.object.get_or_insert_with(|| self.files.add(self.shared.objects().create(), asked.ino));
        Ok((object, work(inode)?))
    }
}

/// Answers a `setattr`. The kernel takes that even if a store has overtaken it, so it must not keep a count of no blocks.
pub fn reply_changed(reply: ReplyAttr, attributes: &FileAttr) {
    reply.attr(if attributes.blocks == 0 { &Duration::ZERO } else { &FOREVER }, attributes);
}

fn within_limit(offset: u64, length: u64) -> Range<u64> {
    offset.min(Object::MOST_BYTES)..(offset + length).min(Object::MOST_BYTES)
}
