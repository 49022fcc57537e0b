//! Which job a request comes from, how long each has waited, and which are hit when unsaved changes are lost.

use std::collections::HashMap;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_fuse::Owner;
use sk_protocol::storage::FileError;

/// One job's dealings with files.
pub struct JobRecord {
    pub owner: Owner,
    pid_namespace: u64,
    on_loss: Box<dyn Fn(FileError) + Send + Sync>,
    activity: Mutex<Activity>,
    pub record_bytes: AtomicU64,
}

#[derive(Default)]
struct Activity {
    requests_under_way: u32,
    waiting_since: Option<Instant>,
    waited: Duration,
    changes_under_way: u32,
    changed_at: Option<Instant>,
    loss: Option<FileError>,
}

impl JobRecord {
    pub fn loss(&self) -> Option<FileError> {
        self.activity.lock().loss
    }

    pub fn waited(&self) -> Duration {
        let activity = self.activity.lock();
        activity.waited + activity.waiting_since.map_or(Duration::ZERO, |since| since.elapsed())
    }
}

#[derive(Default)]
pub struct Jobs {
    admitted_ever: AtomicU64,
    /// Oldest first.
    admitted: Mutex<Vec<Weak<JobRecord>>>,
    by_thread: Mutex<HashMap<u32, Weak<JobRecord>>>,
}

impl Jobs {
    pub fn admit(&self, pid_namespace: u64, on_loss: Box<dyn Fn(FileError) + Send + Sync>) -> Arc<JobRecord> {
        let owner = Owner(self.admitted_ever.fetch_add(1, Ordering::Relaxed) + 1);
        let job = Arc::new(JobRecord {
            owner,
            pid_namespace,
            on_loss,
            activity: Mutex::default(),
            record_bytes: 0.into(),
        });
        let mut admitted = self.admitted.lock();
        admitted.retain(|job| job.strong_count() > 0);
        admitted.push(Arc::downgrade(&job));
        drop(admitted);
        self.forget_threads();
        job
    }

    /// The thread must be waiting for its request.
    pub fn of_thread(&self, thread: u32) -> Option<Arc<JobRecord>> {
        let mut by_thread = self.by_thread.lock();
        let find = || {
            let admitted = self.admitted.lock();
            let namespace =
                admitted.first().and_then(|_| std::fs::metadata(format!("/proc/{thread}/ns/pid")).ok());
            let is_inside = |job: &&Weak<JobRecord>| {
                job.upgrade()
                    .zip(namespace.as_ref())
                    .is_some_and(|(job, found)| job.pid_namespace == found.ino())
            };
            // The kernel gives a dead namespace's number away again, so the newest job has the best claim.
            admitted.iter().rfind(is_inside).cloned().unwrap_or_default()
        };
        by_thread.entry(thread).or_insert_with(find).upgrade()
    }

    /// Call it often, since the kernel gives threads' numbers away again.
    pub fn forget_threads(&self) {
        self.by_thread.lock().clear();
    }

    pub fn set_record_bytes(&self, bytes_of: impl Fn(Owner) -> u64) {
        for job in self.admitted.lock().iter().filter_map(Weak::upgrade) {
            job.record_bytes.store(bytes_of(job.owner), Ordering::Relaxed);
        }
    }

    pub fn fail_those_that_changed_files(&self, since: Instant, error: FileError) {
        let jobs: Vec<_> = self.admitted.lock().iter().filter_map(Weak::upgrade).collect();
        for job in jobs {
            let mut activity = job.activity.lock();
            if activity.changes_under_way > 0 || activity.changed_at >= Some(since) {
                activity.loss = Some(error);
                drop(activity);
                (job.on_loss)(error);
            }
        }
    }
}

/// Who has sent a request. It counts as waiting until this is dropped.
pub struct Caller {
    pub thread: u32,
    job: Option<Arc<JobRecord>>,
    is_change: bool,
}

impl Caller {
    pub fn begin(thread: u32, job: Option<Arc<JobRecord>>, is_change: bool) -> Self {
        if let Some(job) = &job {
            let mut activity = job.activity.lock();
            activity.requests_under_way += 1;
            activity.changes_under_way += u32::from(is_change);
            activity.waiting_since.get_or_insert_with(Instant::now);
        }
        Self { thread, job, is_change }
    }

    pub fn owner(&self) -> Option<Owner> {
        self.job.as_ref().map(|job| job.owner)
    }

    /// A job that has lost changes is about to be killed. Until then nothing of its own succeeds, which might
    /// build on them.
    pub fn check(&self) -> Result<(), FileError> {
        self.job.as_ref().filter(|_| self.is_change).and_then(|job| job.loss()).map_or(Ok(()), Err)
    }
}

impl Drop for Caller {
    fn drop(&mut self) {
        let Some(job) = &self.job else { return };
        let (mut activity, now) = (job.activity.lock(), Instant::now());
        activity.requests_under_way -= 1;
        if self.is_change {
            activity.changes_under_way -= 1;
            activity.changed_at = Some(now);
        }
        if activity.requests_under_way == 0
            && let Some(since) = activity.waiting_since.take()
        {
            activity.waited += now - since;
        }
    }
}
