//! One job's shared files: their names and sizes here, and their bytes as objects in the job's cache.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use fuser::{Errno, FileAttr, INodeNo, ReplyAttr, ReplyData, ReplyEmpty, ReplyWrite};
use parking_lot::Mutex;
use sk_cache::shared::{Asker, Object, Reply, SharedObjects};
use sk_cache::table::PAGE;
use sk_pager::{Account, JobMemory, Shared, Usage};

use crate::numbering::{inode_of, root_of};
use crate::page_cache::{ObjectFiles, PageCache};
use crate::seals::{self, Seals};
use crate::tree::{Inode, Tree};

pub const FOREVER: Duration = Duration::from_secs(u32::MAX as u64);

/// What an inode or a name is charged, roughly what it takes here and in the kernel.
const NAME_BYTES: u64 = 1024;

/// Nothing here waits. A request that needs the network or more room is answered later, by the pager.
pub struct Volume {
    pub number: u64,
    pub size_bytes: u64,
    pub page_cache: Arc<PageCache>,
    pub shared: Shared,
    files: Arc<ObjectFiles>,
    tree: Mutex<Tree>,
    names: Account,
    inodes: AtomicU64,
}

/// Whose request it is, and for which file.
#[derive(Clone, Copy)]
pub struct Asked {
    pub thread: u32,
    /// FUSE numbers its requests as it queues them (`fs/fuse/dev.c`).
    pub sequence: u64,
    pub ino: INodeNo,
}

impl Volume {
    pub fn new(number: u64, memory: &JobMemory, size_bytes: u64, page_cache: Arc<PageCache>) -> Self {
        let files = Arc::new(ObjectFiles::new(page_cache.clone()));
        let (shared, names) = (memory.share(files.clone()), memory.account());
        let tree = Mutex::new(Tree::new(root_of(number)));
        Self { number, size_bytes, page_cache, shared, files, tree, names, inodes: AtomicU64::new(0) }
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
        for object in dead.into_iter().filter_map(|(_, object)| object) {
            self.files.remove(object);
            self.shared.ask(0, 0, Box::new(|_| {}), |objects, asker| objects.remove(object, asker));
        }
        result
    }

    pub fn attributes(&self, inode: &Inode) -> FileAttr {
        let pages =
            inode.object.map_or(0, |object| self.shared.objects().written_pages(object, Object::MOST_PAGES));
        FileAttr { blocks: pages * PAGE / 512, ..inode.attributes }
    }

    pub fn read(&self, asked: Asked, offset: u64, length: u64, reply: ReplyData) {
        let (object, size) = match self.with_file(asked, |inode| Ok(inode.attributes.size)) {
            Ok(found) => found,
            Err(error) => return reply.error(error),
        };
        let (bytes, reply) =
            (offset.min(size)..(offset + length).min(size), Box::new(|data: &_| reply.data(data)));
        self.ask(asked, reply, |objects, asker| objects.read(object, bytes, asker));
    }

    /// Dirty pages from the kernel's cache. They change neither the size nor the times.
    pub fn write_back(&self, asked: Asked, offset: u64, data: &[u8], reply: ReplyWrite) {
        let (object, size) = match self.with_file(asked, |inode| Ok(inode.attributes.size)) {
            Ok(found) => found,
            Err(error) => return reply.error(error),
        };
        let (length, data) = (data.len() as u32, before_end(size, offset, data));
        let reply = Box::new(move |_: &_| reply.written(length));
        self.ask(asked, reply, |objects, asker| objects.write_back(object, offset, data, asker));
    }

    pub fn write(&self, asked: Asked, offset: u64, data: &[u8], reply: ReplyWrite) {
        let end = offset + data.len() as u64;
        let grown = self.with_file(asked, |inode| {
            if end > Object::MOST_BYTES && !inode.seals.contains(Seals::GROW) {
                return Err(Errno::EFBIG);
            }
            if end <= inode.attributes.size || !inode.seals.contains(Seals::GROW) {
                inode.modified(inode.attributes.size.max(end));
            }
            Ok(inode.attributes.size)
        });
        let (object, size) = match grown {
            Ok((_, size)) if offset >= size && end > Object::MOST_BYTES => return reply.error(Errno::EPERM),
            Ok(found) => found,
            Err(error) => return reply.error(error),
        };
        let written = before_end(size, offset, data);
        let length = written.len() as u32;
        let reply = Box::new(
            move |_: &_| if length == 0 { reply.error(Errno::EPERM) } else { reply.written(length) },
        );
        if written.len() == data.len() {
            return self.ask(asked, reply, |it, asker| it.write(object, offset, data, None, asker));
        }
        // The file may not grow. The kernel has pages for the rest all the same, so zeros stand in for that. It takes the
        // page where the write falls short to be invalid, and would read it again over any stores through a mapping.
        let mut padded = written.to_vec();
        padded.resize((end.min(Object::MOST_BYTES) - offset) as usize, 0);
        let spoilt = (size % PAGE != 0 && offset < size.next_multiple_of(PAGE)).then_some(size / PAGE);
        self.ask(asked, reply, |it, asker| it.write(object, offset, &padded, spoilt, asker));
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
            Ok((old, inode.attributes))
        });
        let (object, (old, attributes)) = match resized {
            Ok(found) => found,
            Err(error) => return reply.error(error),
        };
        let blocks = self.shared.objects().written_pages(object, size.div_ceil(PAGE)) * PAGE / 512;
        let reply = move || reply.attr(&FOREVER, &FileAttr { blocks, ..attributes });
        if size >= old {
            return reply();
        }
        self.ask(asked, Box::new(|_| reply()), |objects, asker| objects.truncate(object, size, asker));
    }

    pub fn punch_hole(&self, asked: Asked, offset: u64, length: u64, reply: ReplyEmpty) {
        let bytes = offset.min(Object::MOST_BYTES)..(offset + length).min(Object::MOST_BYTES);
        let touch = |inode: &mut Inode| {
            inode.touch();
            Ok(())
        };
        match self.with_file(asked, touch) {
            Ok((object, ())) => {
                self.ask(asked, Box::new(|_| reply.ok()), |it, asker| it.punch(object, bytes, asker))
            }
            Err(error) => reply.error(error),
        }
    }

    pub fn object_of(&self, ino: INodeNo) -> Option<Object> {
        self.with_file(Asked { thread: 0, sequence: 0, ino }, |_| Ok(())).ok().map(|(object, ())| object)
    }

    fn ask(&self, asked: Asked, reply: Reply, ask: impl FnOnce(&SharedObjects, Asker)) {
        self.shared.ask(asked.thread, asked.sequence, reply, ask);
    }

    /// A file gets its object when its bytes are first asked about.
    fn with_file<T>(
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

/// The part of `data`, which is for `offset`, that lies within a file of `size`.
fn before_end(size: u64, offset: u64, data: &[u8]) -> &[u8] {
    &data[..size.saturating_sub(offset).min(data.len() as u64) as usize]
}
