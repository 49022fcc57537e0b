//! Writes that were accepted and then could not be saved, and the jobs that have yet to hear of that.

use std::sync::{Arc, Weak};

use sk_protocol::storage::{FileError, InodeId};

use crate::callers::jobs::JobRecord;

#[derive(Default)]
pub struct Losses {
    count: u64,
    last: Option<FileError>,
    /// Those that a `write` or `fsync` has reported. Programs often ignore what `close` says, and an exit always does.
    reported: u64,
    writers: Vec<Writer>,
}

struct Writer {
    job: Weak<JobRecord>,
    /// The number of the newest batch that may have bytes of the job's.
    last_batch: u64,
    mappable_handles: usize,
    has_unheard_loss: bool,
}

impl Writer {
    fn is(&self, job: &Arc<JobRecord>) -> bool {
        self.job.as_ptr() == Arc::as_ptr(job)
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
        self.last.take_if(|_| is_scratch);
    }

    pub fn add(&mut self, error: FileError) {
        (self.count, self.last) = (self.count + 1, Some(error));
    }

    /// Every batch after the first `settled` is lost. The jobs that wrote them fail unless they hear of it.
    pub fn add_batches(&mut self, settled: u64, error: FileError) {
        self.add(error);
        for writer in self.writers.iter_mut().filter(|writer| writer.last_batch > settled) {
            writer.last_batch = 0;
            if !std::mem::replace(&mut writer.has_unheard_loss, true) {
                writer.job.upgrade().inspect(|job| job.add_unheard_loss(error));
            }
        }
    }

    pub fn since(&self, count: u64) -> Result<(), FileError> {
        self.last.filter(|_| self.count > count).map_or(Ok(()), Err)
    }

    /// For a call whose error programs do look at.
    pub fn report_since(&mut self, count: u64, to: Option<&Arc<JobRecord>>) -> Result<(), FileError> {
        self.since(count).inspect_err(|_| {
            self.reported = self.count;
            if let Some(job) = to
                && std::mem::take(&mut self.writer(job).has_unheard_loss)
            {
                job.remove_unheard_loss();
            }
        })
    }

    pub fn note_write(&mut self, job: &Arc<JobRecord>, batch: u64) {
        self.writer(job).last_batch = batch;
    }

    /// The kernel does not say whose stores it writes back.
    pub fn note_write_back(&mut self, batch: u64) {
        let mappers = self.writers.iter_mut().filter(|writer| writer.mappable_handles > 0);
        mappers.for_each(|writer| writer.last_batch = batch);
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

    /// Nobody can read the file again, so nobody will miss what is still on its way.
    pub fn abandon(&mut self) {
        self.last = None;
        self.writers.iter_mut().for_each(|writer| writer.last_batch = 0);
    }

    fn writer(&mut self, job: &Arc<JobRecord>) -> &mut Writer {
        let index = self.writers.iter().position(|writer| writer.is(job)).unwrap_or_else(|| {
            self.writers.retain(|writer| writer.job.strong_count() > 0);
            let job = Arc::downgrade(job);
            self.writers.push(Writer { job, last_batch: 0, mappable_handles: 0, has_unheard_loss: false });
            self.writers.len() - 1
        });
        &mut self.writers[index]
    }
}
