//! Saves a job's `/dev/shm` in a checkpoint, and brings it back in another shim under the same inode numbers.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use fuser::INodeNo;
use rustix::fs::{Mode, OFlags};
use sk_cache::shared::Object;
use sk_manifest::SharedTree;
use sk_sys::stand_in::StandIn;

use crate::files::SharedFiles;

impl SharedFiles {
    /// The job must be frozen and flushed, since until then the kernel has newer sizes.
    pub fn save(&self) -> SharedTree {
        // The kernel tells us a file's times only when that is closed.
        for ino in self.0.with_tree(|tree| tree.known_files()) {
            let Some(times) = self.0.page_cache.times(ino) else { continue };
            _ = self.0.with_tree(|tree| {
                tree.inode(ino).map(|it| (it.attributes.mtime, it.attributes.ctime) = times)
            });
        }
        let mut inodes = self.0.with_tree(|tree| tree.save());
        for inode in &mut inodes {
            inode.allocated =
                inode.object.map_or(Vec::new(), |it| self.0.allocations.lock().save(Object(it)));
        }
        SharedTree {
            inodes,
            inodes_made: self.0.inodes.load(Relaxed),
            objects_made: self.0.shared.objects().made(),
        }
    }

    /// Call it before the kernel has looked the job's folder up.
    pub fn restore(&self, SharedTree { inodes, inodes_made, objects_made }: SharedTree) {
        self.0.inodes.store(inodes_made, Relaxed);
        (0..objects_made).for_each(|_| _ = self.0.shared.objects().create());
        for (object, inode) in inodes.iter().filter_map(|inode| Some((Object(inode.object?), inode))) {
            self.0.files.add(object, INodeNo(inode.number));
            self.0.allocations.lock().restore(object, &inode.allocated);
        }
        self.0.with_tree(|tree| tree.restore(inodes));
    }

    /// Call it once the rebuilt job has opened all its files. It frees whatever was on its way out at the checkpoint.
    pub fn finish_restoring(&self) {
        let made = self.0.shared.objects().made();
        self.0.with_tree(|tree| {
            let used: HashSet<_> = tree.objects().collect();
            let unused = (0..made).map(Object).filter(|object| !used.contains(object));
            tree.dead.extend(unused.map(|object| (INodeNo(0), Some(object))));
            tree.bury_all_unused();
        });
    }

    /// See [`sk_fuse::StandIns`].
    pub fn plan(&self, stand_in: &StandIn) {
        self.0.stand_ins.plan(stand_in.clone(), None);
        if !stand_in.name.is_empty() {
            self.0.page_cache.drop_name(INodeNo(stand_in.folder), &stand_in.name);
        }
    }

    /// Opens a file by its inode's number, even if it has no name.
    pub fn open(&self, number: u64, flags: OFlags) -> io::Result<File> {
        let path = self.0.page_cache.directory.join(number.to_string());
        let opened = rustix::fs::open(path, flags | OFlags::CLOEXEC, Mode::empty());
        self.0.page_cache.forget_name(INodeNo(number));
        Ok(opened?.into())
    }
}
