//! Random calls, on so few names that nodes keep meeting.

use rand::Rng;
use rand::seq::IndexedRandom;
use sk_protocol::storage::*;

#[derive(Clone, Debug)]
pub enum Call {
    Query(Query),
    Change(Change),
    Sync,
}

/// What one node has heard of.
pub struct Known {
    directories: Vec<InodeId>,
    files: Vec<InodeId>,
}

impl Default for Known {
    fn default() -> Self {
        Self { directories: vec![InodeId::FILES], files: Vec::new() }
    }
}

impl Known {
    pub fn learn(&mut self, found: Attributes) {
        let list = if found.kind == FileKind::Directory { &mut self.directories } else { &mut self.files };
        list.retain(|&other| other != found.inode);
        list.extend((found.links > 0).then_some(found.inode));
    }

    /// Mostly about what was used last, as programs' calls are.
    pub fn choose(&self, random: &mut impl Rng, chunk: ChunkId) -> Call {
        let mut pick = |list: &[InodeId]| {
            let recent = if random.random_bool(0.8) { list.len().saturating_sub(2) } else { 0 };
            list[recent..].choose(random).copied()
        };
        let directories = [(); 2].map(|()| pick(&self.directories).unwrap_or(InodeId::FILES));
        let ([parent, new_parent], file) = (directories, pick(&self.files));
        let [name, new_name] = [(); 2].map(|()| vec![random.random_range(b'a'..b'e')]);
        let (offset, length) = (random.random_range(0..50), random.random_range(1..30));
        // A few chunks are large enough to use up a credit.
        let length = if random.random_ratio(1, 40) { CREDIT_BYTES as u32 / 10 } else { length };
        let new =
            |kind| Change::Create { parent, name: name.clone(), inode: NewInode::new(kind, 0o755, 0, 0) };
        Call::Change(match (random.random_range(0..24), file) {
            (0..6, _) => return Call::Query(Query::Lookup { parent, name }),
            (6, _) => return Call::Query(Query::List { directory: parent, after: Name::new(), limit: 99 }),
            (7, _) => return Call::Query(Query::Attributes(file.unwrap_or(parent))),
            (8..11, Some(inode)) => {
                return Call::Query(Query::Layout {
                    inode,
                    offset: 0,
                    limit: PAGE_ITEMS_MAX,
                    inline_until: None,
                });
            }
            (11, _) => return Call::Sync,
            (12, _) => new(FileKind::Directory),
            (13, _) => Change::Unlink { parent, name },
            (14, _) => Change::RemoveDirectory { parent, name, victim: None },
            (15..17, _) => {
                let modes = [RenameMode::Replace, RenameMode::NoReplace, RenameMode::Exchange];
                Change::Rename {
                    parent,
                    name,
                    new_parent,
                    new_name,
                    mode: modes[offset as usize % 3],
                    victim: None,
                }
            }
            (17, Some(inode)) if length % 2 == 0 => Change::Link { inode, parent, name },
            (17, Some(inode)) if offset % 2 == 0 => Change::Extend { inode, size: offset },
            (17, Some(inode)) => Change::Punch { inode, offset, length: length.into() },
            (18, Some(inode)) => {
                let (size, mode) = ((length % 2 == 0).then_some(offset), Some(length as u16));
                Change::SetAttributes {
                    inode,
                    changes: AttributeChanges { size, mode, ..Default::default() },
                }
            }
            (19..22, Some(inode)) => Change::Commit(Commit {
                inode,
                mode: if random.random() { CommitMode::Overwrite } else { CommitMode::Append },
                extents: vec![Extent {
                    offset: if random.random() { offset } else { 0 },
                    length,
                    chunk,
                    chunk_offset: 0,
                }],
                chunks: vec![NewChunk {
                    id: chunk,
                    length,
                    receipts: Vec::new(),
                    map_version: 0,
                    inline: random
                        .random_bool(0.7)
                        .then(|| Blocks::seal(chunk, vec![0; length as usize].into())),
                }],
                written_at: Default::default(),
                printed_by: None,
                clears_set_id: false,
            }),
            _ => new(FileKind::Regular),
        })
    }
}
