//! The user's state machine, and its snapshots.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::ids::{GroupId, LogMark};
use tokio::sync::watch;

use crate::disk::Disk;
use crate::history::History;
use crate::{Encoded, LogId, Snapshot, SnapshotMeta, StoredMembership, Types, log_file};

const SNAPSHOT_FILE: &str = "snapshot";
/// A snapshot is due when the log since the last is as large as that snapshot, and at least this large.
const LOG_BYTES_MIN: usize = if cfg!(test) { 16 << 10 } else { 8 << 20 };
/// What an entry costs in memory, besides its command.
const ENTRY_OVERHEAD_BYTES: usize = 128;

/// State that every replica derives from the same commands in the same order. It lives in memory.
pub trait StateMachine: Send + Sync + 'static {
    type Command: Serialize + DeserializeOwned + Send + Sync;
    type Reply: Serialize + DeserializeOwned + Send;

    /// Must depend on nothing but the state and the command: no clock, no randomness, no hash order.
    fn apply(&mut self, command: Self::Command) -> Self::Reply;
    /// No command is applied meanwhile, so it should be quick.
    fn snapshot(&self) -> Vec<u8>;
    /// A large state can do better: commands go on while the closure runs.
    fn begin_snapshot(&self) -> Box<dyn FnOnce() -> Vec<u8>> {
        let snapshot = self.snapshot();
        Box::new(|| snapshot)
    }
    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()>;
}

pub struct Applied<S> {
    pub state: S,
    pub last: Option<LogId>,
    pub membership: StoredMembership,
    pub history: History,
}

pub struct Machine<S> {
    /// Set once the disk names it.
    pub group: OnceLock<GroupId>,
    pub applied: RwLock<Applied<S>>,
    /// The index of the last entry applied.
    pub progress: watch::Sender<u64>,
    disk: Arc<dyn Disk>,
    /// Held while the file is written, so that an older snapshot never replaces a newer one.
    snapshot: Mutex<Option<Snapshot>>,
    snapshot_bytes: AtomicUsize,
    log_bytes: AtomicUsize,
}

impl<S: StateMachine> Machine<S> {
    pub fn open(disk: Arc<dyn Disk>, state: S) -> io::Result<Self> {
        let stored =
            log_file::read_records::<(Option<GroupId>, SnapshotMeta, Bytes)>(&*disk, SNAPSHOT_FILE)?.pop();
        let group = stored.as_ref().and_then(|stored| stored.0);
        let snapshot = stored.map(|(_, meta, snapshot)| Snapshot { meta, snapshot });
        let machine = Self {
            group: group.map(OnceLock::from).unwrap_or_default(),
            applied: RwLock::new(Applied {
                state,
                last: None,
                membership: StoredMembership::default(),
                history: History::default(),
            }),
            progress: watch::Sender::new(0),
            disk,
            snapshot: Mutex::new(snapshot.clone()),
            snapshot_bytes: AtomicUsize::new(snapshot.as_ref().map_or(0, |stored| stored.snapshot.len())),
            log_bytes: AtomicUsize::new(0),
        };
        snapshot.map_or(Ok(()), |snapshot| machine.restore(&snapshot))?;
        Ok(machine)
    }

    /// Of a machine that is not open.
    pub fn drop_snapshot(disk: &dyn Disk) -> io::Result<()> {
        disk.replace(SNAPSHOT_FILE, &[])
    }

    pub fn snapshot_bytes(&self) -> usize {
        self.snapshot_bytes.load(Ordering::Relaxed)
    }

    pub fn snapshot_is_due(&self) -> bool {
        self.log_bytes.load(Ordering::Relaxed) > self.snapshot_bytes().max(LOG_BYTES_MIN)
    }

    fn restore(&self, snapshot: &Snapshot) -> io::Result<()> {
        let mut applied = self.applied.write();
        let (state, history) = History::split_off(&snapshot.snapshot).ok_or(io::ErrorKind::InvalidData)?;
        applied.state.restore(state).map_err(io::Error::other)?;
        applied.history = history;
        applied.last = snapshot.meta.last_log_id;
        applied.membership = snapshot.meta.last_membership.clone();
        self.progress.send_replace(applied.last.map_or(0, |last| last.index));
        Ok(())
    }

    fn take_snapshot(&self) -> Snapshot {
        let applied = self.applied.read();
        self.log_bytes.store(0, Ordering::Relaxed);
        let meta = SnapshotMeta { last_log_id: applied.last, last_membership: applied.membership.clone() };
        let (finish, history) = (applied.state.begin_snapshot(), applied.history.clone());
        drop(applied);
        Snapshot { meta, snapshot: history.append_to(finish()).into() }
    }

    fn save(&self, snapshot: &Snapshot) -> io::Result<()> {
        let mut current = self.snapshot.lock();
        if current.as_ref().is_some_and(|current| current.meta.last_log_id > snapshot.meta.last_log_id) {
            return Ok(());
        }
        self.disk.replace(SNAPSHOT_FILE, &self.to_file(snapshot))?;
        self.snapshot_bytes.store(snapshot.snapshot.len(), Ordering::Relaxed);
        *current = Some(snapshot.clone());
        Ok(())
    }

    /// Writes the snapshot anew if its file is damaged. This blocks.
    pub fn scrub(&self) {
        let current = self.snapshot.lock();
        if let Some(snapshot) = &*current
            && log_file::intact_bytes(&*self.disk, SNAPSHOT_FILE)
                .is_some_and(|intact| intact <= log_file::header().len())
        {
            tracing::warn!("the snapshot file is damaged; writing it anew");
            self.disk.keep_if_possible(SNAPSHOT_FILE, &self.to_file(snapshot));
        }
    }

    fn to_file(&self, snapshot: &Snapshot) -> Vec<u8> {
        let mut file = log_file::header();
        log_file::push_record(&mut file, &(self.group.get(), &snapshot.meta, &snapshot.snapshot));
        file
    }
}

/// What openraft holds of the machine.
pub struct Driver<S>(pub Arc<Machine<S>>);

impl<S: StateMachine> Driver<S> {
    async fn blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(&Machine<S>) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let machine = self.0.clone();
        tokio::task::spawn_blocking(move || work(&machine)).await?
    }
}

impl<S: StateMachine> RaftSnapshotBuilder<Types> for Driver<S> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        self.blocking(|machine| {
            let snapshot = machine.take_snapshot();
            machine.save(&snapshot).map(|()| snapshot)
        })
        .await
    }
}

impl<S: StateMachine> RaftStateMachine<Types> for Driver<S> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembership)> {
        let applied = self.0.applied.read();
        Ok((applied.last, applied.membership.clone()))
    }

    async fn apply<E>(&mut self, mut entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            let mut applied = self.0.applied.write();
            applied.last = Some(entry.log_id);
            let mut reply = Encoded::default();
            match entry.payload {
                EntryPayload::Blank => {}
                EntryPayload::Membership(members) => {
                    applied.membership = StoredMembership::new(Some(entry.log_id), members);
                }
                EntryPayload::Normal(command) => {
                    self.0.log_bytes.fetch_add(command.0.len() + ENTRY_OVERHEAD_BYTES, Ordering::Relaxed);
                    let (nonce, command) = command.decode();
                    let (term, index) = (entry.log_id.leader_id.term, entry.log_id.index);
                    let group = self.0.group.get().copied().unwrap_or_default();
                    applied.history.extend(LogMark { group, term, nonce, index });
                    let answer = applied.state.apply(command);
                    if responder.is_some() {
                        reply = Encoded::of(&answer);
                    }
                }
            }
            drop(applied);
            if let Some(responder) = responder {
                responder.send(reply);
            }
        }
        let last = self.0.applied.read().last;
        self.0.progress.send_replace(last.map_or(0, |last| last.index));
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        Self(self.0.clone())
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, snapshot: Bytes) -> io::Result<()> {
        let snapshot = Snapshot { meta: meta.clone(), snapshot };
        self.blocking(move |machine| machine.save(&snapshot).and_then(|()| machine.restore(&snapshot))).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.blocking(|machine| Ok(machine.snapshot.lock().clone())).await
    }
}
