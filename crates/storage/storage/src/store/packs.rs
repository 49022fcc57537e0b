//! Small chunks are appended to packs, so that all that arrive together share one write and one sync.
//!
//! A deletion is not written down. If a restart brings a chunk back, the first sweep deletes it again.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, BufReader, Read};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;
use sk_protocol::storage::{Blocks, ChunkId};
use tokio::sync::{mpsc, oneshot};
use zerocopy::{FromZeros, IntoBytes};

use super::body::{self, SECTOR_BYTES};
use super::index::{Condition, Entry, Index, Place};
use super::record::{HEADER_BYTES, Header, PackId, record_size};

const PACK_BYTES: u64 = 8 << 20;
/// A pack grows by this many zeros at a time, because a sync that allocates nothing takes half as long.
const GROWTH_BYTES: usize = 512 << 10;
const BATCH_CHUNKS_MAX: usize = 256;

pub struct Packs {
    folder: PathBuf,
    appends: mpsc::Sender<Append>,
}

struct Append {
    id: ChunkId,
    blocks: Blocks,
    /// When it only moves: the place where it must still be.
    from: Option<Place>,
    done: oneshot::Sender<io::Result<()>>,
}

impl Packs {
    pub fn open(folder: &Path, index: Arc<Mutex<Index>>) -> io::Result<Self> {
        fs::create_dir_all(folder)?;
        let mut oldest_first = BTreeSet::new();
        for file in fs::read_dir(folder)? {
            oldest_first.extend(file?.file_name().to_str().and_then(PackId::parse));
        }
        for pack in oldest_first {
            let mut index = index.lock();
            if let Err(error) = scan(&path(folder, pack), pack, &mut index) {
                index.packs.entry(pack).or_default().is_unread = true;
                tracing::warn!(%pack, %error, "part of a pack is unreadable; its chunks will be repaired");
            }
        }
        let (appends, queue) = mpsc::channel(BATCH_CHUNKS_MAX);
        let writer = Writer { folder: folder.into(), index, open: None };
        std::thread::Builder::new().name("pack-writer".into()).spawn(move || writer.run(queue))?;
        Ok(Self { folder: folder.into(), appends })
    }

    pub fn path(&self, pack: PackId) -> PathBuf {
        path(&self.folder, pack)
    }

    /// Returns once the chunk is on disk and in the index.
    pub async fn append(&self, id: ChunkId, blocks: Blocks, from: Option<Place>) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        _ = self.appends.send(Append { id, blocks, from, done }).await;
        outcome.await.expect("the writer outlives its queue")
    }
}

fn path(folder: &Path, pack: PackId) -> PathBuf {
    folder.join(pack.to_string())
}

/// Whether the next start would find the chunk whose body is at this offset.
pub fn has_intact_header(path: &Path, offset: u64, id: ChunkId, length: u32) -> io::Result<bool> {
    let start = offset - HEADER_BYTES as u64;
    let pack =
        path.file_name().and_then(|name| PackId::parse(name.to_str()?)).expect("a pack is named by its id");
    let found = body::read_from_disk(path, start, HEADER_BYTES as u32)?.data;
    Ok(found[..] == *Header::new(id, length, pack, start as usize).as_bytes())
}

fn scan(path: &Path, pack: PackId, index: &mut Index) -> io::Result<()> {
    let file_bytes = &mut index.packs.entry(pack).or_default().file_bytes;
    let file = File::open(path)?;
    *file_bytes = file.metadata()?.len();
    let end = *file_bytes as usize;
    let mut reader = BufReader::with_capacity(64 << 10, file);
    let mut header = Header::new_zeroed();
    let (mut offset, mut is_synced) = (0, false);
    while offset + HEADER_BYTES <= end {
        reader.read_exact(header.as_mut_bytes())?;
        let found = header.chunk(pack, offset);
        offset += HEADER_BYTES;
        let Some((id, length)) = found else { continue };
        // Of two copies, one may be the torn half of a move.
        let is_intact =
            || body::read(path, offset as u64, length, 0..u32::MAX).is_ok_and(|got| got.are_intact(id, 0));
        let has_another = index.get(id).is_some();
        if !has_another || is_intact() {
            // Compaction will remove the other, and a kill may have left this one in the page cache only.
            if has_another && !std::mem::replace(&mut is_synced, true) {
                reader.get_ref().sync_data()?;
            }
            let is_cut_off = offset + body::size(length) > end;
            let condition = if is_cut_off { Condition::Damaged } else { Condition::Unchecked };
            index.insert(id, Entry::new(Place::Packed { pack, offset: offset as u32 }, length, condition));
        }
        let rest = record_size(length) - HEADER_BYTES;
        reader.seek_relative(rest as i64)?;
        offset += rest;
    }
    Ok(())
}

struct Writer {
    folder: PathBuf,
    index: Arc<Mutex<Index>>,
    open: Option<OpenPack>,
}

struct OpenPack {
    id: PackId,
    file: File,
    end: u64,
    file_bytes: u64,
}

impl Writer {
    fn run(mut self, mut queue: mpsc::Receiver<Append>) {
        let (mut batch, mut buffer) = (Vec::new(), Vec::new());
        while queue.blocking_recv_many(&mut batch, BATCH_CHUNKS_MAX) > 0 {
            let outcome = self.write(&batch, &mut buffer).map_err(|error| error.raw_os_error());
            for append in batch.drain(..) {
                _ = append.done.send(outcome.map_err(|errno| {
                    errno.map_or(io::ErrorKind::Other.into(), io::Error::from_raw_os_error)
                }));
            }
        }
    }

    fn write(&mut self, batch: &[Append], buffer: &mut Vec<u8>) -> io::Result<()> {
        // After a failed write or sync nothing is known about the pack's end, so it is not put back.
        let mut pack = match self.open.take() {
            Some(pack) if pack.end < PACK_BYTES => pack,
            _ => self.begin_pack()?,
        };
        buffer.clear();
        let mut places = Vec::with_capacity(batch.len());
        for Append { id, blocks, .. } in batch {
            let header =
                Header::new(*id, blocks.data.len() as u32, pack.id, pack.end as usize + buffer.len());
            buffer.extend_from_slice(header.as_bytes());
            places.push(Place::Packed { pack: pack.id, offset: pack.end as u32 + buffer.len() as u32 });
            buffer.extend_from_slice(&blocks.data);
            buffer.extend_from_slice(&body::encode_checksums(blocks));
            buffer.resize(buffer.len().next_multiple_of(HEADER_BYTES), 0);
        }
        // A later batch must not write to a sector of this one, which a power loss could then tear.
        buffer.resize(buffer.len().next_multiple_of(SECTOR_BYTES), 0);
        let start = pack.end;
        pack.end += buffer.len() as u64;
        if pack.end > pack.file_bytes {
            buffer.resize(buffer.len() + GROWTH_BYTES, 0);
            pack.file_bytes = start + buffer.len() as u64;
        }
        pack.file.write_all_at(buffer, start)?;
        pack.file.sync_data()?;
        if pack.file.metadata()?.nlink() == 0 {
            return Err(io::ErrorKind::NotFound.into());
        }

        let mut index = self.index.lock();
        index.packs.entry(pack.id).or_default().file_bytes = pack.file_bytes;
        for (append, place) in batch.iter().zip(places) {
            match (append.from, index.get(append.id)) {
                (None, _) => index
                    .insert(append.id, Entry::new(place, append.blocks.data.len() as u32, Condition::Intact)),
                (Some(from), Some(entry)) if entry.place == from => {
                    index.insert(append.id, Entry { place, ..entry })
                }
                _ => {}
            }
        }
        self.open = Some(pack);
        Ok(())
    }

    fn begin_pack(&self) -> io::Result<OpenPack> {
        let mut index = self.index.lock();
        let number = index.packs.last_key_value().map_or(0, |(last, _)| last.number + 1);
        let id = PackId { number, key: rand::random() };
        index.packs.insert(id, Default::default());
        drop(index);
        let file = File::create_new(path(&self.folder, id))?;
        File::open(&self.folder)?.sync_all()?;
        Ok(OpenPack { id, file, end: 0, file_bytes: 0 })
    }
}
