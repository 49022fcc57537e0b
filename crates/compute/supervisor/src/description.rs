//! Writes a described job to a checkpoint file, and opens such a file in the shim that is to rebuild the job.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use sk_manifest::{AddressSpace, InodeIndex, Manifest, PagerState, Reader, SharedTree, Writer};
use sk_pager::{JobMemory, Space};
use sk_shared_memory::SharedFiles;

use crate::identity;

/// Unpaged memory passes through the shim in pieces of at most this size.
const PIECE_BYTES: u64 = 1 << 20;

/// A frozen job's manifest, with the way to the memory that goes with it.
pub struct Description {
    pub manifest: Manifest,
    /// For each live process, its `/proc/PID/mem`, and its space unless it is light.
    spaces: Vec<(File, Option<Space>)>,
    /// For each regular file that is not shared memory, a link in `/proc` that leads to it.
    pub links: HashMap<InodeIndex, PathBuf>,
    /// Why it must stay on this node while it is suspended, if the manifest alone does not show that.
    pub tie_to_node: Option<String>,
}

/// Where a checkpoint may have a copy of one of the job's files, in case that has changed since.
pub struct Spare {
    pub path: PathBuf,
    /// It is known to have changed.
    pub is_needed: bool,
}

/// A checkpoint file whose beginning has been read and checked.
pub struct Checkpoint {
    pub pager: PagerState,
    pub manifest: Manifest,
    pub spares: HashMap<InodeIndex, Spare>,
    pub(crate) rest: Reader,
}

impl Description {
    pub(crate) fn new(
        manifest: Manifest,
        spaces: Vec<(File, Option<Space>)>,
        links: HashMap<InodeIndex, PathBuf>,
        tie_to_node: Option<String>,
    ) -> Self {
        Self { manifest, spaces, links, tie_to_node }
    }

    /// The job must have stayed frozen since it was described, and have been flushed since.
    pub fn write(&self, memory: &JobMemory, shared_tree: &SharedTree, mut to: Writer) -> io::Result<()> {
        to.write(&memory.state())?;
        to.write(&self.manifest)?;
        to.write(shared_tree)?;
        memory.save_shared_table(&mut to)?;
        for (process, (contents, space)) in self.manifest.live_processes().zip(&self.spaces) {
            for (address, bytes) in unpaged_pieces(&process.space) {
                let mut piece = vec![0; bytes];
                contents.read_exact_at(&mut piece, address)?;
                to.write_bytes(&piece)?;
            }
            space.iter().try_for_each(|space| memory.save_table(space, &mut to))?;
        }
        to.finish()
    }
}

impl Checkpoint {
    /// Fails if the job could not run on this node.
    pub fn open(mut file: Reader) -> io::Result<Self> {
        let (pager, manifest) = (file.read()?, file.read_manifest()?);
        let mut class = identity::node_class()?;
        if !manifest.vdso.is_empty() {
            class.vdso = manifest.class.vdso;
        }
        match class.difference_from(&manifest.class) {
            Some(difference) => Err(io::Error::other(format!("this node is of another class: {difference}"))),
            None => Ok(Self { pager, manifest, spares: HashMap::new(), rest: file }),
        }
    }

    /// Call it once, before the job's `/dev/shm` is mounted.
    pub fn restore_shared_tree(&mut self, shared_files: &SharedFiles) -> io::Result<()> {
        self.rest.read().map(|tree| shared_files.restore(tree))
    }
}

/// The address and length of each piece of unpaged memory in the file.
pub(crate) fn unpaged_pieces(space: &AddressSpace) -> impl Iterator<Item = (u64, usize)> {
    space.unpaged.iter().flat_map(|range| {
        range
            .clone()
            .step_by(PIECE_BYTES as usize)
            .map(|start| (start, PIECE_BYTES.min(range.end - start) as usize))
    })
}
