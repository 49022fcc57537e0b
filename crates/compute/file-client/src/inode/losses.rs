//! Writes that were accepted and then could not be saved, and the jobs that have yet to hear of that.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use fuser::OpenAccMode;
use sk_protocol::storage::{FileError, InodeId};

use super::handles::OpenFile;
use crate::callers::jobs::JobRecord;

#[derive(Default)]
pub struct Losses {
    count: u64,
    last: Option<FileError>,
    /// Those that a `write` or `fsync` has reported. Programs often ignore what `close` says, and an exit always does.
    reported: u64,
    /// The count at the last loss that took accepted bytes and was no race. It took all pending writes, and so concerns every writer.
    last_of_all: u64,
    /// Those that a login machine's `syncfs` has reported. Its caller may be a stranger, so the file's own calls still do.
    reported_by_syncfs: u64,
    /// The count at the last loss of stores that no job answers for. No `close` need follow those.
    last_of_unsupervised_stores: u64,
    /// The number of the newest batch with bytes whose writer does not wait for their commit.
    last_accepted_batch: u64,
    /// The count at the last loss that took such bytes. Any other only made the calls fail that brought its bytes.
    last_of_accepted: u64,
    /// Those that a database's index has answered for, that their writers have heard of, or that came before its use.
    known_to_index: u64,
    /// The count at the last loss that was no race, refusals included.
    last_for_outputs: u64,
    writers: Vec<Writer>,
    /// By handle, its last `write` that waited for its commit.
    awaited_writes: BTreeMap<u64, AwaitedWrite>,
    /// By handle, its last `write` that did not.
    accepted_writes: BTreeMap<u64, AcceptedWrite>,
}

/// Stands for all the handles that have been closed, which can hear of nothing.
const CLOSED_HANDLES: u64 = u64::MAX;

#[derive(Default)]
struct AcceptedWrite {
    batch: u64,
    /// It is lost, and neither its handle nor a database's index has heard of that.
    is_missed: bool,
}

struct AwaitedWrite {
    batch: u64,
    is_refused: bool,
}

#[derive(Default)]
struct Writer {
    job: Weak<JobRecord>,
    /// The number of the newest batch that may have bytes of the job's.
    last_batch: u64,
    /// The same for the bytes that it takes for written. The loss of any others fails the call that brought them.
    last_accepted_batch: u64,
    mappable_handles: usize,
    /// All that the job has ever mapped of the file lies within this range.
    mapped: Option<Range<u64>>,
    /// The count at the last race that the job may have lost.
    last_race: u64,
    has_unheard_loss: bool,
    /// How many of the job's calls are waiting for the file's commits, and will report any loss.
    listeners: usize,
    /// A loss that came meanwhile. The job's other threads go on, as they would a moment after the report.
    loss_for_listeners: Option<FileError>,
}

impl Writer {
    fn is(&self, job: &Arc<JobRecord>) -> bool {
        self.job.as_ptr() == Arc::as_ptr(job)
    }

    fn has_mapped(&self, bytes: &Range<u64>) -> bool {
        self.mapped.as_ref().is_some_and(|mapped| mapped.start < bytes.end && bytes.start < mapped.end)
    }

    /// The job fails unless it hears of the loss.
    fn blame(&mut self, error: FileError) {
        if self.listeners > 0 {
            self.loss_for_listeners = Some(error);
        } else if !std::mem::replace(&mut self.has_unheard_loss, true) {
            self.job.upgrade().inspect(|job| job.add_unheard_loss(error));
        }
    }
}

/// A call that waits for a file's commits, and then reports any loss. While it lasts, a loss in that file does not fail its job.
pub struct Listener<'a> {
    file: &'a OpenFile,
    job: Option<Arc<JobRecord>>,
}

impl<'a> Listener<'a> {
    pub fn begin(file: &'a OpenFile) -> Self {
        Self { file, job: file.job().filter(|job| file.inode.state.lock().losses.begin_listening(job)) }
    }
}

impl Drop for Listener<'_> {
    fn drop(&mut self) {
        if let Some(job) = &self.job {
            self.file.inode.state.lock().losses.end_listening(job);
        }
    }
}

impl Losses {
    pub fn count(&self) -> u64 {
        self.count
    }

    pub fn reported(&self) -> u64 {
        self.reported
    }

    pub fn has_any(&self) -> bool {
        self.last.is_some()
    }

    /// The file has been emptied, so its lost writes no longer matter to whoever opens it, nor at all in a scratch file.
    pub fn note_emptied(&mut self, is_scratch: bool) {
        self.reported = self.count;
        self.take_unheard_for_index();
        self.last.take_if(|_| is_scratch);
    }

    pub fn add(&mut self, error: FileError) {
        self.add_refusal(error);
        (self.last_of_accepted, self.last_of_all) = (self.count, self.count);
    }

    fn add_refusal(&mut self, error: FileError) {
        (self.count, self.last) = (self.count + 1, Some(error));
        self.last_for_outputs = self.count;
    }

    /// Every batch after the first `settled` is lost. The jobs that wrote them fail unless they hear of it.
    pub fn add_batches(&mut self, settled: u64, error: FileError, has_stores: bool) {
        if self.last_accepted_batch > settled {
            self.add(error)
        } else {
            self.add_refusal(error)
        }
        self.awaited_writes.values_mut().for_each(|write| write.is_refused |= write.batch > settled);
        for write in self.accepted_writes.values_mut() {
            // The number of a lost batch may be given out again.
            write.is_missed |= std::mem::take(&mut write.batch) > settled;
        }
        for writer in self.writers.iter_mut().filter(|writer| writer.last_batch > settled) {
            writer.last_batch = 0;
            if std::mem::take(&mut writer.last_accepted_batch) > settled {
                writer.blame(error);
            }
        }
        if has_stores {
            self.note_lost_stores();
        }
    }

    /// The batch after the first `settled` has lost its stores to the words at these offsets, and nothing else.
    pub fn add_race(&mut self, settled: u64, words: &[u64]) {
        (self.count, self.last) = (self.count + 1, Some(FileError::Mapped));
        self.last_of_accepted = self.count;
        let count = self.count;
        let has_mapped = |writer: &Writer| words.iter().any(|&word| writer.has_mapped(&(word..word + 1)));
        for writer in self.storers(|writer| writer.last_batch > settled, has_mapped) {
            writer.last_race = count;
            writer.blame(FileError::Mapped);
        }
        self.note_lost_stores();
    }

    /// No job answers for the file's stores, as on a login machine.
    pub fn has_no_job(&self) -> bool {
        self.writers.is_empty()
    }

    fn note_lost_stores(&mut self) {
        if self.has_no_job() {
            self.last_of_unsupervised_stores = self.count;
        }
    }

    /// The kernel does not say whose stores it writes back. They are taken for those of each suspect that has mapped their
    /// bytes, and for every suspect's if we know of no such mapping.
    fn storers(
        &mut self,
        is_suspect: impl Fn(&Writer) -> bool,
        has_mapped: impl Fn(&Writer) -> bool,
    ) -> impl Iterator<Item = &mut Writer> {
        let is_known = self.writers.iter().any(|writer| is_suspect(writer) && has_mapped(writer));
        self.writers.iter_mut().filter(move |writer| is_suspect(writer) && (!is_known || has_mapped(writer)))
    }

    pub fn since(&self, count: u64) -> Result<(), FileError> {
        self.last.filter(|_| self.count > count).map_or(Ok(()), Err)
    }

    /// The same, but for other jobs' races and other handles' refused writes.
    fn concerning(&self, file: &OpenFile, count: u64) -> Result<(), FileError> {
        let has_lost_bytes = match file.job() {
            Some(job) => self.writers.iter().any(|writer| writer.is(&job) && writer.last_race > count),
            None => self.last_of_accepted > count,
        };
        let was_refused = self.awaited_writes.get(&file.id).is_some_and(|write| write.is_refused);
        // A job's pid 1 must hear of a refusal through whichever descriptor the job has printed.
        let last = if file.is_output.load(Relaxed) { self.last_for_outputs } else { self.last_of_all };
        if last > count || has_lost_bytes || was_refused { self.since(count) } else { Ok(()) }
    }

    /// The losses that are this handle's to report.
    pub fn of(&self, file: &OpenFile) -> Result<(), FileError> {
        self.concerning(file, file.losses_at_open)
    }

    /// Whether the handle's user may count on bytes that are lost.
    pub fn are_missed_by(&self, file: &OpenFile) -> bool {
        self.missed_since(file.losses_at_open, file).is_some()
    }

    /// The same for the losses after the first `count`. Gives their error.
    pub fn missed_since(&self, count: u64, file: &OpenFile) -> Option<FileError> {
        self.concerning(file, count).err().filter(|_| self.last_of_accepted > count)
    }

    /// Gives any loss of accepted bytes that their writer has not heard of, once.
    pub fn take_unheard_for_index(&mut self) -> Option<FileError> {
        let known = std::mem::replace(&mut self.known_to_index, self.count);
        self.accepted_writes.values_mut().for_each(|write| write.is_missed = false);
        self.last.filter(|_| self.last_of_accepted > known)
    }

    /// Whether the file must be remembered, even once it is closed, until a login machine's `syncfs` has told of its loss.
    pub fn await_syncfs(&self) -> bool {
        self.has_any() && self.last_of_unsupervised_stores > self.reported.max(self.reported_by_syncfs)
    }

    /// For a login machine's `syncfs` that began after `count` losses. It also reports earlier ones that nobody has heard of.
    pub fn report_to_syncfs(&mut self, count: u64) -> Result<(), FileError> {
        let heard = self.reported.max(std::mem::replace(&mut self.reported_by_syncfs, self.count));
        self.since(count.min(heard))
    }

    /// For a call whose error programs do look at.
    pub fn report_since(&mut self, count: u64, to: Option<&OpenFile>) -> Result<(), FileError> {
        to.map_or(self.since(count), |file| self.concerning(file, count)).inspect_err(|_| {
            self.reported = self.count;
            if let Some(write) = to.and_then(|file| self.accepted_writes.get_mut(&file.id)) {
                write.is_missed = false;
            }
            // SQLite's checkpointer syncs the log too, and cannot undo another connection's transaction.
            let have_writers_heard = !self.accepted_writes.values().any(|write| write.is_missed);
            if have_writers_heard && to.is_none_or(|file| file.access != OpenAccMode::O_RDONLY) {
                self.known_to_index = self.count;
            }
            if let Some(job) = to.and_then(OpenFile::job) {
                let writer = self.writer(&job);
                writer.loss_for_listeners = None;
                if std::mem::take(&mut writer.has_unheard_loss) {
                    job.remove_unheard_loss();
                }
            }
        })
    }

    /// See [`Listener`].
    fn begin_listening(&mut self, job: &Arc<JobRecord>) -> bool {
        self.writers.iter_mut().find(|writer| writer.is(job)).map(|writer| writer.listeners += 1).is_some()
    }

    fn end_listening(&mut self, job: &Arc<JobRecord>) {
        let writer = self.writer(job);
        writer.listeners -= 1;
        if let Some(error) = writer.loss_for_listeners.take() {
            writer.blame(error);
        }
    }

    /// The batch has bytes whose writer goes on before they are committed. Stores to a mapping have no known handle.
    pub fn note_accepted(&mut self, through: Option<&OpenFile>, batch: u64) {
        self.last_accepted_batch = batch;
        if let Some(file) = through {
            self.accepted_writes.entry(file.id).or_default().batch = batch;
        }
    }

    /// The batch has bytes of a `write` through this handle, which fails if they are lost.
    pub fn note_awaited(&mut self, file: &OpenFile, batch: u64) {
        self.awaited_writes.insert(file.id, AwaitedWrite { batch, is_refused: false });
    }

    pub fn end_handle(&mut self, file: &OpenFile) {
        self.awaited_writes.remove(&file.id);
        if let Some(write) = self.accepted_writes.remove(&file.id) {
            let closed = self.accepted_writes.entry(CLOSED_HANDLES).or_default();
            closed.batch = closed.batch.max(write.batch);
            closed.is_missed |= write.is_missed;
        }
    }

    pub fn note_write(&mut self, job: &Arc<JobRecord>, batch: u64, is_awaited: bool) {
        let writer = self.writer(job);
        writer.last_batch = batch;
        if !is_awaited {
            writer.last_accepted_batch = batch;
        }
    }

    pub fn note_write_back(&mut self, batch: u64, bytes: &Range<u64>) {
        let storers = self.storers(|writer| writer.mappable_handles > 0, |writer| writer.has_mapped(bytes));
        storers.for_each(|writer| (writer.last_batch, writer.last_accepted_batch) = (batch, batch));
    }

    pub fn note_mapping(&mut self, job: &Arc<JobRecord>, bytes: Range<u64>) {
        let mapped = self.writer(job).mapped.get_or_insert(bytes.clone());
        *mapped = mapped.start.min(bytes.start)..mapped.end.max(bytes.end);
    }

    pub fn add_mappable_handle(&mut self, job: &Arc<JobRecord>, file: InodeId) {
        self.writer(job).mappable_handles += 1;
        job.mappable_files.lock().insert(file);
    }

    pub fn remove_mappable_handle(&mut self, job: &Arc<JobRecord>, file: InodeId) {
        let writer = self.writer(job);
        writer.mappable_handles -= 1;
        if writer.mappable_handles == 0 {
            job.mappable_files.lock().remove(&file);
        }
    }

    pub fn has_written_after(&self, job: &Arc<JobRecord>, settled: u64) -> bool {
        self.writers.iter().any(|writer| writer.is(job) && writer.last_batch > settled)
    }

    /// Whether the job has written to the file, or could have stored to it.
    pub fn may_write(&self, job: &Arc<JobRecord>) -> bool {
        self.writers
            .iter()
            .any(|writer| writer.is(job) && (writer.last_batch > 0 || writer.mappable_handles > 0))
    }

    /// Nobody can read the file again, so nobody will miss what is still on its way.
    pub fn abandon(&mut self) {
        self.last = None;
        self.writers.iter_mut().for_each(|writer| (writer.last_batch, writer.last_accepted_batch) = (0, 0));
    }

    fn writer(&mut self, job: &Arc<JobRecord>) -> &mut Writer {
        let index = self.writers.iter().position(|writer| writer.is(job)).unwrap_or_else(|| {
            self.writers.retain(|writer| writer.job.strong_count() > 0);
            self.writers.push(Writer { job: Arc::downgrade(job), ..Writer::default() });
            self.writers.len() - 1
        });
        &mut self.writers[index]
    }
}
