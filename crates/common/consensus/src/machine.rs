//! The user's state machine, and its snapshots.

use std::io;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use futures::{Stream, TryStreamExt};
use openraft::EntryPayload;
use openraft::storage::{EntryResponder, RaftSnapshotBuilder, RaftStateMachine};
use parking_lot::{Mutex, RwLock};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::codec;
use sk_protocol::ids::{GroupId, LogMark};
use sk_sys::shortage::is_shortage;
use tokio::sync::watch;

use crate::disk::Disk;
use crate::history::History;
use crate::log_file::{self, undecodable};
use crate::stable::live::Live;
use crate::stable::{self, Trailer};
use crate::{AnyReply, Encoded, Entry, LogId, Snapshot, SnapshotMeta, StoredMembership, Types};

pub const SNAPSHOT_FILE: &str = "snapshot";
/// A snapshot is due when the log since the last is as large as that snapshot, and at least this large.
const LOG_BYTES_MIN: usize = if cfg!(test) { 16 << 10 } else { 8 << 20 };
/// One is also due when the state has shrunk to half, and by this much. A replica may be waiting for one that fits its disk.
const SHRINKAGE_BYTES_MIN: u64 = 1 << 20;
/// What an entry costs in memory, besides its command.
const ENTRY_OVERHEAD_BYTES: usize = 128;
const SNAPSHOT_RETRY_PAUSE: Duration = Duration::from_secs(3);

pub type FromSnapshot<S> = fn(&[u8]) -> anyhow::Result<S>;

/// State that every replica derives from the same commands in the same order. It lives in memory.
pub trait StateMachine: Sized + Send + Sync + 'static {
    type Command: Clone + Serialize + DeserializeOwned + Send + Sync;
    type Reply: Send + Sync + 'static;

    /// Copies the state for the leader's [draft](crate::draft). It may be absent only if proposers try their commands themselves.
    const COPY_FOR_DRAFT: Option<fn(&Self) -> Self>;

    /// Does what [`Self::restore`] does, without the old state. A large state should have it, since readers then need not
    /// wait while a snapshot from the leader is decoded.
    const FROM_SNAPSHOT: Option<FromSnapshot<Self>> = None;

    /// Must depend on nothing but the state and the command: no clock, no randomness, no hash order. Logs outlive
    /// releases, so what a command does must never change.
    fn apply(&mut self, command: Self::Command) -> Self::Reply;
    /// No command is applied meanwhile, so it should be quick.
    fn snapshot(&self) -> Vec<u8>;
    /// A large state can do better: commands go on while the closure runs.
    fn begin_snapshot(&self) -> Box<dyn FnOnce() -> Vec<u8>> {
        let snapshot = self.snapshot();
        Box::new(|| snapshot)
    }
    /// If it fails, it must have changed nothing.
    fn restore(&mut self, snapshot: &[u8]) -> anyhow::Result<()>;

    /// Roughly how large the state is, as far as users can make it grow. It must be quick.
    fn estimated_bytes(&self) -> u64 {
        0
    }

    /// For a log that begins with a predecessor's commands: that predecessor, from its snapshot or else new.
    fn predecessor(_snapshot: Option<&[u8]>) -> anyhow::Result<Box<dyn Predecessor>> {
        anyhow::bail!("this state machine has no predecessor")
    }
}

/// An earlier release's state machine, whose commands have no equivalents today.
///
/// No replica knows alone how much of its log is committed, so none can replace those commands by their result. They
/// stay in the log, and Raft settles them as it does any others. The first leader of the new release appends a blank
/// entry, as every leader does. There each replica [hands over](Self::hand_over), so all do so with the same state.
pub trait Predecessor: Send + Sync {
    fn apply(&mut self, command: &[u8]) -> anyhow::Result<()>;
    /// For [`StateMachine::predecessor`].
    fn snapshot(&self) -> Vec<u8>;
    /// For [`StateMachine::restore`].
    fn hand_over(&self) -> Vec<u8>;
}

pub struct Applied<S> {
    pub state: S,
    /// While there is one, `state` is still that of an empty log.
    predecessor: Option<Box<dyn Predecessor>>,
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
    /// The highest of [`StateMachine::estimated_bytes`] since the last snapshot.
    peak_bytes: AtomicU64,
    /// No snapshot has been taken since the predecessor handed over.
    has_taken_over: AtomicBool,
}

impl<S: StateMachine> Machine<S> {
    pub fn open(disk: Arc<dyn Disk>, state: S) -> io::Result<Self> {
        let stored = log_file::read_records::<stable::Snapshot>(&*disk, SNAPSHOT_FILE)?.pop();
        let group = stored.as_ref().and_then(|stored| stored.group);
        let snapshot =
            stored.map(|stored| Snapshot { meta: Live::from_stable(stored.meta), snapshot: stored.data });
        let machine = Self {
            group: group.map(OnceLock::from).unwrap_or_default(),
            applied: RwLock::new(Applied {
                state,
                predecessor: None,
                last: None,
                membership: StoredMembership::default(),
                history: History::default(),
            }),
            progress: watch::Sender::new(0),
            disk,
            snapshot: Mutex::new(snapshot.clone()),
            snapshot_bytes: AtomicUsize::new(snapshot.as_ref().map_or(0, |stored| stored.snapshot.len())),
            log_bytes: AtomicUsize::new(0),
            peak_bytes: AtomicU64::new(0),
            has_taken_over: AtomicBool::new(false),
        };
        snapshot.map_or(Ok(()), |snapshot| machine.restore(&snapshot, "its snapshot"))?;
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
        let bytes = self.applied.read().state.estimated_bytes();
        let shrinkage = self.peak_bytes.fetch_max(bytes, Ordering::Relaxed).saturating_sub(bytes);
        self.has_taken_over.load(Ordering::Relaxed)
            || shrinkage > bytes.max(SHRINKAGE_BYTES_MIN)
            || self.log_bytes.load(Ordering::Relaxed) > self.snapshot_bytes().max(LOG_BYTES_MIN)
    }

    /// Fails for an entry whose command this build cannot decode.
    pub fn check(entry: &Entry) -> io::Result<()> {
        match &entry.payload {
            EntryPayload::Normal(Encoded::Command { command, .. }) => {
                codec::decode_stored::<S::Command>(command)
                    .map(drop)
                    .map_err(|error| undecodable_entry(entry.log_id, error))
            }
            _ => Ok(()),
        }
    }

    /// An entry that fails has changed nothing.
    fn apply(&self, Entry { log_id, payload }: Entry) -> io::Result<Option<S::Reply>> {
        let applied = &mut *self.applied.write();
        let (mut proposer, mut reply) = (None, None);
        let refusal = |error: anyhow::Error| undecodable_entry(log_id, error);
        if matches!(payload, EntryPayload::Blank | EntryPayload::Normal(Encoded::Command { .. }))
            && let Some(predecessor) = &applied.predecessor
        {
            applied.state.restore(&predecessor.hand_over()).map_err(refusal)?;
            applied.predecessor = None;
            self.has_taken_over.store(true, Ordering::Relaxed);
        }
        match payload {
            EntryPayload::Blank | EntryPayload::Normal(Encoded::OldBlank) => {}
            EntryPayload::Membership(members) => {
                applied.membership = StoredMembership::new(Some(log_id), members)
            }
            EntryPayload::Normal(Encoded::Command { nonce, command }) => {
                self.log_bytes.fetch_add(command.len() + ENTRY_OVERHEAD_BYTES, Ordering::Relaxed);
                let command =
                    codec::decode_stored(&command).map_err(|error| undecodable_entry(log_id, error))?;
                (proposer, reply) = (Some(nonce), Some(applied.state.apply(command)));
            }
            EntryPayload::Normal(Encoded::OldCommand { nonce, command }) => {
                let predecessor = match &mut applied.predecessor {
                    Some(predecessor) => predecessor,
                    none => none.insert(S::predecessor(None).map_err(refusal)?),
                };
                predecessor.apply(&command).map_err(refusal)?;
                proposer = Some(nonce);
            }
        }
        if let Some(nonce) = proposer {
            let group = self.group.get().copied().unwrap_or_default();
            applied.history.extend(LogMark {
                group,
                term: log_id.leader_id.term,
                nonce,
                index: log_id.index,
            });
        }
        applied.last = Some(log_id);
        Ok(reply)
    }

    /// If it fails, it has changed nothing. `what` names the snapshot in the error.
    fn restore(&self, snapshot: &Snapshot, what: &str) -> io::Result<()> {
        let (state, trailer) =
            Trailer::split_off(&snapshot.snapshot).map_err(|error| undecodable(what, error))?;
        let decoded = S::FROM_SNAPSHOT.filter(|_| !trailer.is_old).map(|decode| decode(state));
        // It gets the old state, which is so freed after the lock.
        let mut decoded = decoded.transpose().map_err(|error| undecodable(what, error))?;
        let mut applied = self.applied.write();
        let predecessor = match &mut decoded {
            Some(decoded) => {
                std::mem::swap(&mut applied.state, decoded);
                Ok(None)
            }
            None if trailer.is_old => S::predecessor(Some(state)).map(Some),
            None => applied.state.restore(state).map(|()| None),
        };
        applied.predecessor = predecessor.map_err(|error| undecodable(what, error))?;
        applied.history = trailer.into();
        applied.last = snapshot.meta.last_log_id;
        applied.membership = snapshot.meta.last_membership.clone();
        self.progress.send_replace(applied.last.map_or(0, |last| last.index));
        Ok(())
    }

    fn take_snapshot(&self) -> Snapshot {
        let applied = self.applied.read();
        self.log_bytes.store(0, Ordering::Relaxed);
        self.peak_bytes.store(applied.state.estimated_bytes(), Ordering::Relaxed);
        self.has_taken_over.store(false, Ordering::Relaxed);
        let meta = SnapshotMeta { last_log_id: applied.last, last_membership: applied.membership.clone() };
        let trailer = applied.history.to_trailer(applied.predecessor.is_some());
        let finish = match applied.predecessor.as_ref().map(|predecessor| predecessor.snapshot()) {
            Some(old) => Box::new(|| old),
            None => applied.state.begin_snapshot(),
        };
        drop(applied);
        Snapshot { meta, snapshot: trailer.append_to(finish()) }
    }

    fn save(&self, snapshot: &Snapshot, write: impl FnOnce(&[u8]) -> io::Result<()>) -> io::Result<()> {
        let mut current = self.snapshot.lock();
        if current.as_ref().is_some_and(|current| current.meta.last_log_id > snapshot.meta.last_log_id) {
            return Ok(());
        }
        write(&self.to_file(snapshot))?;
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
        let (group, meta) = (self.group.get().copied(), snapshot.meta.to_stable());
        log_file::file_of([stable::Snapshot { group, meta, data: snapshot.snapshot.clone() }])
    }
}

fn undecodable_entry(id: LogId, cause: impl std::fmt::Display) -> io::Error {
    undecodable(format_args!("entry {} of the log", id.index), cause)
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
        // While a snapshot does not fit, the replica goes on with its log. So the state can shrink until one does.
        self.blocking(|machine| {
            loop {
                let snapshot = machine.take_snapshot();
                match machine.save(&snapshot, |file| machine.disk.try_replace(SNAPSHOT_FILE, file)) {
                    Err(error) if is_shortage(&error) => {
                        tracing::warn!(%error, "cannot save a snapshot, so the log grows")
                    }
                    outcome => return outcome.map(|()| snapshot),
                }
                drop(snapshot);
                std::thread::sleep(SNAPSHOT_RETRY_PAUSE);
            }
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
            let reply = self.0.apply(entry)?;
            if let Some(responder) = responder {
                responder.send(reply.map_or_else(|| Box::new(()) as AnyReply, |reply| Box::new(reply)));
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
        // The only snapshot on the disk is replaced once the new one has proved readable.
        self.blocking(move |machine| {
            machine.restore(&snapshot, "the leader's snapshot")?;
            machine.save(&snapshot, |file| machine.disk.replace(SNAPSHOT_FILE, file))
        })
        .await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        self.blocking(|machine| Ok(machine.snapshot.lock().clone())).await
    }
}
