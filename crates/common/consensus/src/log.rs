//! The Raft log and vote: all in memory, with every change recorded in one file.

use std::collections::BTreeMap;
use std::fmt::Debug;
use std::io;
use std::ops::{Bound, RangeBounds};
use std::sync::Arc;

use bytes::Bytes;
use openraft::EntryPayload;
use openraft::storage::{IOFlushed, LogState, RaftLogReader, RaftLogStorage};
use openraft::type_config::TypeConfigExt;
use parking_lot::Mutex;
use sk_protocol::ids::GroupId;

use crate::disk::Disk;
use crate::log_file::{self, LOG_FILE, Write, Writer};
use crate::stable::Record;
use crate::stable::live::Live;
use crate::{Entry, LogId, StoredMembership, Types, Vote};

/// The most that one message to a follower carries, unless a single entry is larger.
const MESSAGE_BYTES_MAX: usize = 1 << 20;

/// Fails for an entry that could not be applied.
pub type Check = fn(&Entry) -> io::Result<()>;

#[derive(Default)]
struct Contents {
    group: Option<GroupId>,
    authority: Option<Bytes>,
    vote: Option<Vote>,
    purged: Option<LogId>,
    entries: BTreeMap<u64, Entry>,
}

impl Contents {
    fn apply(&mut self, record: Record) {
        match record {
            Record::Group(group) => self.group = Some(group),
            Record::Authority(key) => self.authority = Some(key),
            Record::Vote(vote) => self.vote = Some(Live::from_stable(vote)),
            Record::Entry(entry) => drop(self.entries.insert(entry.id.index, Live::from_stable(entry))),
            Record::TruncateAfter(last) => {
                drop(self.entries.split_off(&last.map_or(0, |last| last.index + 1)))
            }
            Record::Purge(last) => {
                self.entries = self.entries.split_off(&(last.index + 1));
                self.purged = Some(Live::from_stable(last));
            }
        }
    }

    fn read(disk: &dyn Disk) -> io::Result<Self> {
        let mut contents = Self::default();
        log_file::read_records(disk, LOG_FILE)?.into_iter().for_each(|record| contents.apply(record));
        Ok(contents)
    }

    fn without_entries(self) -> Self {
        Self { group: self.group, authority: self.authority, vote: self.vote, ..Self::default() }
    }

    fn to_file(&self) -> Vec<u8> {
        let head = [
            self.group.map(Record::Group),
            self.authority.clone().map(Record::Authority),
            self.vote.to_stable().map(Record::Vote),
            self.purged.to_stable().map(Record::Purge),
        ];
        let entries = self.entries.values().map(Live::to_stable).map(Record::Entry);
        log_file::file_of(head.into_iter().flatten().chain(entries))
    }
}

#[derive(Clone)]
pub struct Log {
    contents: Arc<Mutex<Contents>>,
    writer: Writer,
    check: Check,
}

impl Log {
    pub fn open(disk: Arc<dyn Disk>, snapshot_end: Option<LogId>, check: Check) -> io::Result<Self> {
        let mut contents = Contents::read(&*disk)?;
        contents.entries.values().try_for_each(check)?;
        if contents.purged > snapshot_end {
            tracing::warn!(
                "the log continues a snapshot that is missing or damaged; starting from what is left"
            );
            disk.replace("log.orphaned", &contents.to_file())?;
            contents = contents.without_entries();
        }
        // Rewriting drops a torn tail, in which a later record might otherwise come back to life.
        let writer = Writer::start(disk, contents.to_file())?;
        Ok(Self { contents: Arc::new(Mutex::new(contents)), writer, check })
    }

    /// Returns once all that the log shows is durable. What it read may only have been in the page cache.
    pub async fn flush(&self) -> io::Result<()> {
        self.write_durably(Write::Append(Vec::new())).await
    }

    /// Of a log that is not open.
    pub fn drop_entries(disk: &dyn Disk) -> io::Result<()> {
        disk.replace(LOG_FILE, &Contents::read(disk)?.without_entries().to_file())
    }

    /// Writes the file anew if it has lost any record. This blocks.
    pub fn scrub(&self, disk: &dyn Disk) {
        if self.writer.is_damaged(disk) {
            tracing::warn!("the log file may be damaged; writing it anew");
            // Under the lock, so that no later record is queued first. The last one may follow again, which changes nothing.
            let contents = self.contents.lock();
            self.writer.try_to_replace(contents.to_file());
        }
    }

    pub fn group(&self) -> Option<GroupId> {
        self.contents.lock().group
    }

    pub fn has_served_under(&self, authority: &[u8]) -> bool {
        self.contents.lock().authority.as_deref() == Some(authority)
    }

    pub async fn serve_under(&self, authority: &[u8]) -> io::Result<()> {
        if self.has_served_under(authority) {
            return Ok(());
        }
        self.write_durably(self.record([Record::Authority(Bytes::copy_from_slice(authority))])).await
    }

    /// Names an empty log's group. A founder's first entry is written in the same step.
    pub async fn begin(&self, group: GroupId, first: Option<Entry>) -> io::Result<()> {
        let file = {
            let mut contents = self.contents.lock();
            contents.group = Some(group);
            first.into_iter().for_each(|entry| contents.apply(Record::Entry(entry.to_stable())));
            contents.to_file()
        };
        self.write_durably(Write::Replace(file)).await
    }

    /// Whether a follower that has committed this entry can go on with this log, or with the snapshot that will replace
    /// its state. Only its `leader` can tell, since another's log may be truncated.
    pub fn continues(&self, leader: Vote, committed: LogId) -> Option<bool> {
        let contents = self.contents.lock();
        let is_shared = match contents.purged {
            Some(purged) if committed.index < purged.index => committed < purged,
            Some(purged) if committed == purged => true,
            _ => contents.entries.get(&committed.index).is_some_and(|entry| entry.log_id == committed),
        };
        (contents.vote?.leader_id == leader.leader_id).then_some(is_shared)
    }

    pub fn vote(&self) -> Option<Vote> {
        self.contents.lock().vote
    }

    pub fn last(&self) -> Option<LogId> {
        let contents = self.contents.lock();
        contents.entries.values().next_back().map(|entry| entry.log_id).or(contents.purged)
    }

    pub fn file_bytes(&self) -> usize {
        self.writer.file_bytes()
    }

    pub fn write_under_way(&self) -> Option<usize> {
        self.writer.write_under_way()
    }

    /// The index up to which entries must go, if at most `bytes_max` of those in the snapshot may stay.
    pub fn excess(&self, snapshot_end: LogId, bytes_max: usize) -> Option<u64> {
        let (contents, mut bytes) = (self.contents.lock(), 0);
        let mut newest_first = contents.entries.range(..=snapshot_end.index).rev();
        let excess = newest_first.find(|(_, entry)| {
            bytes += command_bytes(entry);
            bytes > bytes_max
        });
        excess.map(|(&index, _)| index)
    }

    pub fn entries(&self) -> Vec<Entry> {
        self.contents.lock().entries.values().cloned().collect()
    }

    pub fn last_membership(&self) -> Option<StoredMembership> {
        self.contents.lock().entries.values().rev().find_map(|entry| match &entry.payload {
            EntryPayload::Membership(members) => {
                Some(StoredMembership::new(Some(entry.log_id), members.clone()))
            }
            _ => None,
        })
    }

    #[cfg(test)]
    pub async fn append_durably(&self, entry: Entry) -> io::Result<()> {
        self.write_durably(self.record([Record::Entry(entry.to_stable())])).await
    }

    fn record(&self, records: impl IntoIterator<Item = Record>) -> Write {
        let mut bytes = Vec::new();
        let mut contents = self.contents.lock();
        for record in records {
            log_file::push_record(&mut bytes, &record);
            contents.apply(record);
        }
        Write::Append(bytes)
    }

    async fn write_durably(&self, write: Write) -> io::Result<()> {
        let (done, result) = Types::oneshot();
        self.writer.queue(write, IOFlushed::signal(done)).await?;
        result.await.map_err(io::Error::other)?
    }
}

fn command_bytes(entry: &Entry) -> usize {
    if let EntryPayload::Normal(command) = &entry.payload { command.len() } else { 0 }
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.contents.lock();
        let from_start = contents.entries.range((range.start_bound().cloned(), Bound::Unbounded));
        Ok(from_start
            .take_while(|(index, _)| range.contains(index))
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let mut entries = self.try_get_log_entries(start..end).await?;
        let mut bytes = 0;
        entries.retain(|entry| {
            let fits = bytes < MESSAGE_BYTES_MAX;
            bytes += command_bytes(entry);
            fits
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.vote())
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let last_purged_log_id = self.contents.lock().purged;
        Ok(LogState { last_purged_log_id, last_log_id: self.last() })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write_durably(self.record([Record::Vote(vote.to_stable())])).await
    }

    async fn append<I>(&mut self, entries: I, done: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        // An entry that this build cannot apply is neither stored nor acknowledged, so no leader can commit it by our word.
        let checked = |entry| (self.check)(&entry).map(|()| Record::Entry(entry.to_stable()));
        let write = self.record(entries.into_iter().map(checked).collect::<io::Result<Vec<_>>>()?);
        self.writer.queue(write, done).await
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write_durably(self.record([Record::TruncateAfter(last.to_stable())])).await
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let file = {
            let mut contents = self.contents.lock();
            contents.apply(Record::Purge(last.to_stable()));
            contents.to_file()
        };
        self.writer.queue(Write::Replace(file), IOFlushed::noop()).await
    }
}
