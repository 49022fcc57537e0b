//! This node's copies of chunks.

mod body;
mod health;
mod index;
mod own_files;
mod packs;
mod record;
pub mod space;
#[cfg(test)]
mod tests;

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::future::try_join_all;
use parking_lot::Mutex;
use sk_protocol::storage::{Blocks, CHUNK_BYTES_MAX, ChunkError, ChunkId, Room};
use sk_sys::shortage::is_shortage;
use tokio::sync::{OwnedMutexGuard, Semaphore};

pub use self::health::Health;
use self::index::{Condition, Entry, Index, Place};
use self::own_files::OwnFiles;
use self::packs::Packs;
use self::record::PackId;
use self::space::{Claim, Space};

const CHUNKS_FOLDER: &str = "chunks";
const PACKS_FOLDER: &str = "packs";
const PACKED_BYTES_MAX: usize = 128 << 10;
const READERS: usize = 32;
const WRITERS: usize = 16;
const CHUNK_LOCKS: u64 = 4093;

pub struct ChunkStore {
    pub health: Health,
    pub space: Space,
    /// Chunks that are being written, and so are not in the index yet.
    arriving_bytes: AtomicU64,
    index: Arc<Mutex<Index>>,
    own_files: Arc<OwnFiles>,
    packs: Packs,
    readers: Semaphore,
    writers: Semaphore,
    /// Writing, vouching for and deleting one chunk take turns.
    chunk_locks: Vec<Arc<tokio::sync::Mutex<()>>>,
}

/// The thread that changes a chunk's file holds this, since its caller may give up while the disk is stuck.
type Turn = OwnedMutexGuard<()>;

/// Room for a chunk while it is written. Without it, all that arrive together would count on the same space.
struct Reservation<'a> {
    arriving_bytes: &'a AtomicU64,
    bytes: u64,
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.arriving_bytes.fetch_sub(self.bytes, Ordering::SeqCst);
    }
}

impl ChunkStore {
    /// Without a capacity it may fill the file system.
    pub fn open(folder: &Path, capacity_bytes: Option<u64>) -> io::Result<Self> {
        let index = Arc::<Mutex<Index>>::default();
        let own_files = Arc::new(OwnFiles::open(&folder.join(CHUNKS_FOLDER), &mut index.lock())?);
        let packs = Packs::open(&folder.join(PACKS_FOLDER), index.clone())?;
        let health = Health::new(folder)?;
        let folder = File::open(folder)?;
        folder.sync_all()?;
        Ok(Self {
            health,
            space: Space::new(folder, capacity_bytes),
            arriving_bytes: AtomicU64::new(0),
            index,
            own_files,
            packs,
            readers: Semaphore::new(READERS),
            writers: Semaphore::new(WRITERS),
            chunk_locks: (0..CHUNK_LOCKS).map(|_| Default::default()).collect(),
        })
    }

    /// What writers may fill. It changes as other programs fill and free the file system.
    pub fn room(&self) -> Room {
        self.space.measure(self.used_bytes()).map(|found| found.own_room()).unwrap_or_default()
    }

    /// What the placement of chunks goes by. Nodes that start together may not have found each other's folders yet, so it
    /// counts all of a file system that they share.
    pub fn weight_bytes(&self) -> u64 {
        self.space.measure(self.used_bytes()).map_or(0, |found| found.bytes_if_alone())
    }

    pub fn used_bytes(&self) -> u64 {
        self.index.lock().used_bytes()
    }

    /// Whether it has a copy that is not known to be damaged.
    pub fn has(&self, id: ChunkId) -> bool {
        self.index.lock().get(id).is_some_and(|entry| entry.condition != Condition::Damaged)
    }

    /// Like [`Self::has`], but a copy of another length is damaged from now on. No checksum shows that it is short.
    pub fn has_all_of(&self, id: ChunkId, length: u32) -> bool {
        if let Some(entry) = self.index.lock().get_mut(id).filter(|entry| entry.length != length) {
            entry.condition = Condition::Damaged;
        }
        self.has(id)
    }

    pub fn chunks_after(&self, after: Option<ChunkId>, limit: usize) -> Vec<ChunkId> {
        self.index.lock().chunks_after(after).take(limit).collect()
    }

    /// Returns once the chunk would survive a power loss, unless it is a scratch chunk.
    pub async fn put(&self, id: ChunkId, blocks: Blocks) -> Result<(), ChunkError> {
        self.put_with(id, blocks, Claim::of(id)).await
    }

    pub async fn put_with(&self, id: ChunkId, blocks: Blocks, claim: Claim) -> Result<(), ChunkError> {
        let length = blocks.data.len();
        if !(1..=CHUNK_BYTES_MAX).contains(&length) || !blocks.are_intact(id, 0) {
            return Err(ChunkError::Damaged);
        }
        let turn = self.lock(id).await;
        if self.vouch_locked(id, length as u32).await {
            return Ok(());
        }
        let _room = self.reserve(id, length as u64, claim).ok_or(ChunkError::Full)?;
        let written = if length <= PACKED_BYTES_MAX {
            self.packs.append(id, blocks, None).await
        } else {
            self.write_own_file(id, blocks, turn).await
        };
        written.map_err(|error| match error.kind() {
            ErrorKind::StorageFull | ErrorKind::QuotaExceeded => ChunkError::Full,
            _ => {
                tracing::error!(%error, "cannot write a chunk");
                self.health.note(&error);
                ChunkError::DiskFailed
            }
        })
    }

    pub fn has_room_for(&self, bytes: u64) -> bool {
        self.fits(bytes, Claim::Unreserved)
    }

    /// Whether a new copy would only replace one of this length, as it does a damaged one.
    pub fn has_place_of(&self, id: ChunkId, bytes: u64) -> bool {
        self.index.lock().get(id).is_some_and(|entry| u64::from(entry.length) >= bytes)
    }

    pub fn fits(&self, bytes: u64, claim: Claim) -> bool {
        self.space.measure(self.used_bytes()).is_ok_and(|found| found.fits(bytes, claim))
    }

    fn reserve(&self, id: ChunkId, bytes: u64, claim: Claim) -> Option<Reservation<'_>> {
        let others = self.arriving_bytes.fetch_add(bytes, Ordering::SeqCst);
        Some(Reservation { arriving_bytes: &self.arriving_bytes, bytes })
            .filter(|_| self.has_place_of(id, bytes) || self.fits(others + bytes, claim))
    }

    /// Whether the chunk is intact and on disk. If so, no sweep that is under way will delete it.
    pub async fn vouch(&self, id: ChunkId, length: u32) -> bool {
        let _turn = self.lock(id).await;
        self.vouch_locked(id, length).await
    }

    /// The reader checks the blocks, which also covers their way to it.
    pub async fn get(&self, id: ChunkId, blocks: Range<u32>) -> Result<Blocks, ChunkError> {
        let entry = self.index.lock().get(id).ok_or(ChunkError::Missing)?;
        let (path, offset) = self.find(id, entry.place);
        if let Some(cached) = body::read_cached(&path, offset, entry.length, &blocks) {
            return Ok(cached);
        }
        self.read(id, move |path, offset, length| body::read(path, offset, length, blocks.clone())).await
    }

    /// Returns the length of the chunk if it is intact on the disk itself.
    pub async fn check(&self, id: ChunkId) -> Result<u32, ChunkError> {
        let _turn = self.lock(id).await;
        self.check_locked(id).await
    }

    pub async fn delete(&self, id: ChunkId) {
        self.delete_if(id, |_| true).await;
    }

    pub fn condemn(&self, id: ChunkId) {
        self.index.lock().get_mut(id).into_iter().for_each(|entry| entry.condemned = true);
    }

    /// Does nothing if the chunk was vouched for since [`ChunkStore::condemn`].
    pub async fn delete_condemned(&self, id: ChunkId) {
        self.delete_if(id, |entry| entry.condemned).await;
    }

    /// Moves what is left in mostly empty packs to the newest, and removes them. On a disk that is nearly full, a pack need not be
    /// mostly empty.
    pub async fn compact_packs(&self) {
        let dead_parts = if self.has_room_for(self.used_bytes() / 8) { 2 } else { 16 };
        let sparse = self.index.lock().sparse_packs(dead_parts);
        for pack in sparse {
            if let Err(error) = self.empty_pack(pack).await {
                tracing::warn!(%pack, %error, "cannot compact a pack");
            }
        }
    }

    async fn empty_pack(&self, pack: PackId) -> io::Result<()> {
        let chunks = self.index.lock().chunks_in(pack);
        let moves = chunks.into_iter().map(|(id, entry)| async move {
            match self.get(id, 0..u32::MAX).await {
                Ok(blocks) => self.packs.append(id, blocks, Some(entry.place)).await,
                Err(ChunkError::Missing) => Ok(()),
                Err(error) => Err(io::Error::other(error)),
            }
        });
        try_join_all(moves).await?;
        self.index.lock().packs.remove(&pack);
        let path = self.packs.path(pack);
        blocking(move || fs::remove_file(path)).await
    }

    async fn write_own_file(&self, id: ChunkId, blocks: Blocks, turn: Turn) -> io::Result<()> {
        let _writer = self.writers.acquire().await;
        let (own_files, index) = (self.own_files.clone(), self.index.clone());
        blocking(move || {
            let _turn = turn;
            let outcome = own_files.write(id, &blocks);
            let condition = if outcome.is_ok() { Condition::Intact } else { Condition::Damaged };
            index.lock().insert(id, Entry::new(Place::OwnFile, blocks.data.len() as u32, condition));
            outcome
        })
        .await
    }

    async fn vouch_locked(&self, id: ChunkId, length: u32) -> bool {
        if !self.has_all_of(id, length) {
            return false;
        }
        let condition = self.index.lock().get_mut(id).map(|entry| {
            entry.condemned = false;
            entry.condition
        });
        match condition {
            Some(Condition::Intact) => true,
            Some(Condition::Unchecked) => self.check_locked(id).await.is_ok(),
            Some(Condition::Damaged) | None => false,
        }
    }

    async fn check_locked(&self, id: ChunkId) -> Result<u32, ChunkError> {
        let condition = self.index.lock().get(id).ok_or(ChunkError::Missing)?.condition;
        if condition == Condition::Damaged {
            return Err(ChunkError::Damaged);
        }
        let check = move |path: &Path, offset, length| {
            // An earlier life may have been killed between writing the chunk and syncing it.
            if condition == Condition::Unchecked {
                File::open(path)?.sync_data()?;
                File::open(path.parent().expect("chunks are in folders"))?.sync_all()?;
            }
            // The next start will know the chunk only by its file's size, or by its header.
            let would_be_found = match offset {
                0 => fs::metadata(path)?.len() == body::size(length) as u64,
                _ => packs::has_intact_header(path, offset, id, length)?,
            };
            // A power loss leaves new files empty, with no block to fail a checksum.
            let intact =
                length > 0 && body::read_from_disk(path, offset, length)?.are_intact(id, 0) && would_be_found;
            if intact { Ok(length) } else { Err(ErrorKind::InvalidData.into()) }
        };
        let outcome = self.read(id, check).await;
        if let Some(entry) = self.index.lock().get_mut(id).filter(|_| outcome != Err(ChunkError::NotReady)) {
            entry.condition = if outcome.is_ok() { Condition::Intact } else { Condition::Damaged };
        }
        outcome
    }

    async fn read<T: Send + 'static>(
        &self,
        id: ChunkId,
        read: impl Fn(&Path, u64, u32) -> io::Result<T> + Clone + Send + 'static,
    ) -> Result<T, ChunkError> {
        let _reader = self.readers.acquire().await;
        let mut failed_at = None;
        // Compaction may move the chunk meanwhile.
        loop {
            let entry = self.index.lock().get(id).ok_or(ChunkError::Missing)?;
            if failed_at.replace(entry.place) == Some(entry.place) {
                return Err(ChunkError::Damaged);
            }
            let ((path, offset), read) = (self.find(id, entry.place), read.clone());
            match blocking(move || read(&path, offset, entry.length)).await {
                Ok(value) => return Ok(value),
                Err(error) if is_shortage(&error) => return Err(ChunkError::NotReady),
                Err(_) => {}
            }
        }
    }

    fn find(&self, id: ChunkId, place: Place) -> (PathBuf, u64) {
        match place {
            Place::OwnFile => (self.own_files.path(id), 0),
            Place::Packed { pack, offset } => (self.packs.path(pack), offset.into()),
        }
    }

    async fn delete_if(&self, id: ChunkId, wanted: impl FnOnce(&Entry) -> bool) {
        let turn = self.lock(id).await;
        let removed = {
            let mut index = self.index.lock();
            index.get(id).filter(wanted).and_then(|_| index.remove(id))
        };
        if removed.is_some_and(|entry| entry.place == Place::OwnFile) {
            let path = self.own_files.path(id);
            let remove = move || {
                let _turn = turn;
                fs::remove_file(path)
            };
            _ = blocking(remove).await;
        }
    }

    async fn lock(&self, id: ChunkId) -> Turn {
        let spread = id.session.0.wrapping_mul(0x9e37_79b9).wrapping_add(id.sequence);
        self.chunk_locks[(spread % CHUNK_LOCKS) as usize].clone().lock_owned().await
    }
}

pub async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> io::Result<T> + Send + 'static,
) -> io::Result<T> {
    tokio::task::spawn_blocking(work).await?
}
