//! Which job a request comes from, how long each has waited, and which are hit when unsaved changes are lost.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::hash::Hasher;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_fuse::Owner;
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::storage::{FileError, Identity, InodeId, MadeNames, Place, ReadFiles};
use twox_hash::XxHash3_64;

use crate::callers::identity::{self, thread_file};
use crate::callers::lock_waits::LockWaits;
use crate::callers::quota::Quota;

/// A job that computes for hours after a loss, or writes to a full `/tmp` for ever, is not left to it.
const UNHEARD_LOSS_AGE_MAX: Duration = Duration::from_secs(30);
/// A request that stayed unanswered would keep its thread from dying.
const KILL_WAIT_MAX: Duration = Duration::from_secs(10);
const KILL_POLL_PERIOD: Duration = Duration::from_millis(5);

/// One job's dealings with files.
pub struct JobRecord {
    pub owner: Owner,
    pub uid: u32,
    pid_namespace: u64,
    on_loss: Box<dyn Fn(FileError) + Send + Sync>,
    activity: Mutex<Activity>,
    pub lock_waits: LockWaits,
    pub record_bytes: AtomicU64,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
    /// The inodes that it has looked up or made, and since when, until they are found to be forgotten.
    pub inodes: Mutex<HashMap<InodeId, Instant>>,
    pub parked_writes: Arc<Quota>,
    /// The shared files that it may have mapped for writing.
    pub mappable_files: Mutex<BTreeSet<InodeId>>,
    /// For each of its output files, by inode, how much it has appended through any descriptor, and the hash of that.
    pub printed: Mutex<BTreeMap<u64, (u64, XxHash3_64)>>,
    /// Its id, if the metadata service is to be told which bytes of those files are its own.
    pub printer: OnceLock<JobId>,
    /// Those of the files that have been synced, and that no later attempt may empty.
    pub synced_outputs: Mutex<BTreeSet<InodeId>>,
    /// Set while its pid 1 empties those files for a new attempt, which must spare any that others have written.
    pub is_beginning_again: AtomicBool,
    pub made_names: Mutex<MadeNames>,
    pub read_files: Mutex<ReadFiles>,
    /// Set while it is being moved here, and its original still holds its locks.
    pub rehearsed_stay: Mutex<Option<AttemptId>>,
    /// The stay for which it has offered locks, or taken their twins.
    pub shared_locks: Mutex<Option<AttemptId>>,
}

#[derive(Default)]
struct Activity {
    requests_under_way: u32,
    waiting_since: Option<Instant>,
    waited: Duration,
    changes_under_way: u32,
    changed_at: Option<Instant>,
    loss: Option<FileError>,
    unheard: Option<UnheardLosses>,
}

/// Lost writes that no call has reported to the job, though one still may.
#[derive(Clone, Copy)]
struct UnheardLosses {
    files: u64,
    error: FileError,
    since: Instant,
}

impl JobRecord {
    pub fn note_printed(&self, file: InodeId, data: &[u8]) {
        if let Some((bytes, hash)) = self.printed.lock().get_mut(&file.0) {
            *bytes += data.len() as u64;
            hash.write(data);
        }
    }

    /// Its id, if the file is one of its output files and the metadata service is to know what it prints there.
    pub fn as_printer_to(&self, file: InodeId) -> Option<JobId> {
        self.printer.get().copied().filter(|_| self.printed.lock().contains_key(&file.0))
    }

    /// The same, unless the file has been synced.
    pub fn as_unsynced_printer_to(&self, file: InodeId) -> Option<JobId> {
        self.as_printer_to(file).filter(|_| !self.synced_outputs.lock().contains(&file))
    }

    pub fn add_unheard_loss(&self, error: FileError) {
        self.activity
            .lock()
            .unheard
            .get_or_insert(UnheardLosses { files: 0, error, since: Instant::now() })
            .files += 1;
    }

    pub fn remove_unheard_loss(&self) {
        self.activity.lock().unheard.take_if(|unheard| {
            unheard.files -= 1;
            unheard.files == 0
        });
    }

    /// For whatever may build on the job's earlier changes, its exit included. If it takes some for saved that are
    /// not, this fails, and so does the job.
    pub fn check_losses(&self) -> Result<(), FileError> {
        self.loss().inspect(|&error| self.fail(error)).map_or(Ok(()), Err)
    }

    /// The same, but the job runs on, and may yet hear of the loss from one of its calls.
    pub fn loss(&self) -> Option<FileError> {
        let activity = self.activity.lock();
        activity.loss.or(activity.unheard.map(|unheard| unheard.error))
    }

    fn fail(&self, error: FileError) {
        if self.activity.lock().loss.replace(error).is_none() {
            (self.on_loss)(error);
        }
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
    /// By thread, user and group, for the jobs of users other than root, which cannot change their groups or capabilities.
    identities: Mutex<HashMap<[u32; 3], Identity>>,
}

impl Jobs {
    pub fn admit(
        &self,
        uid: u32,
        pid_namespace: u64,
        on_loss: Box<dyn Fn(FileError) + Send + Sync>,
    ) -> Arc<JobRecord> {
        let owner = Owner(self.admitted_ever.fetch_add(1, Ordering::Relaxed) + 1);
        let job = Arc::new(JobRecord {
            owner,
            uid,
            inodes: Mutex::default(),
            pid_namespace,
            on_loss,
            activity: Mutex::default(),
            lock_waits: LockWaits::default(),
            record_bytes: 0.into(),
            parked_writes: Arc::default(),
            mappable_files: Mutex::default(),
            read_bytes: AtomicU64::new(0),
            written_bytes: AtomicU64::new(0),
            printed: Mutex::default(),
            printer: OnceLock::new(),
            synced_outputs: Mutex::default(),
            is_beginning_again: false.into(),
            made_names: Mutex::default(),
            read_files: Mutex::default(),
            rehearsed_stay: Mutex::default(),
            shared_locks: Mutex::default(),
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

    /// See [`identity::of_thread`].
    pub fn identity_of(&self, thread: u32, uid: u32, gid: u32) -> Option<Identity> {
        let is_fixed = uid != 0 && self.of_thread(thread).is_some_and(|job| job.uid == uid);
        let known = self.identities.lock().get(&[thread, uid, gid]).filter(|_| is_fixed).cloned();
        known.or_else(|| {
            let found = identity::of_thread(thread, uid, gid)?;
            if is_fixed && found.privileged_over.is_empty() {
                self.identities.lock().insert([thread, uid, gid], found.clone());
            }
            Some(found)
        })
    }

    /// Call it often, since the kernel gives threads' numbers away again.
    pub fn forget_threads(&self) {
        self.by_thread.lock().clear();
        self.identities.lock().clear();
    }

    pub fn all(&self) -> Vec<Arc<JobRecord>> {
        self.admitted.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn fail_those_that_changed_files(&self, since: Instant, error: FileError) {
        self.fail_where(|activity| {
            (activity.changes_under_way > 0 || activity.changed_at >= Some(since)).then_some(error)
        });
    }

    /// Call it now and then.
    pub fn fail_those_with_old_losses(&self) {
        self.fail_where(|activity| {
            activity.unheard.filter(|it| it.since.elapsed() > UNHEARD_LOSS_AGE_MAX).map(|it| it.error)
        });
    }

    fn fail_where(&self, reason: impl Fn(&Activity) -> Option<FileError>) {
        for job in self.all() {
            let reason = reason(&job.activity.lock());
            reason.inspect(|&error| job.fail(error));
        }
    }
}

/// What a request has to do with its job's earlier changes to shared files.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    Question,
    /// A write, `fsync` or `close`, which can tell the program of a loss.
    Saving,
    /// Any other change. It may build on the earlier ones.
    Change,
    /// One to names. The kernel then holds back no file's write-backs.
    Naming,
}

/// What a request means for its job's checkpoint.
#[derive(Clone, Copy)]
pub enum Effect {
    None,
    /// It changes a file's contents or times, which a guard can undo.
    Write(InodeId),
    /// The same, but it only adds to the file's end.
    Append(InodeId),
    /// It promises that the job's writes so far will last, and anybody's to this file or folder.
    Sync(InodeId),
    /// It promises that of every write on the node.
    SyncAll,
    /// It cannot be undone. Users are shown this reason.
    Lasting(&'static str),
}

/// Who has sent a request. It counts as waiting until this is dropped.
pub struct Caller {
    /// The names of the files that the kernel has locked for the request.
    pub locked: Vec<Place>,
    pub thread: u32,
    job: Option<Arc<JobRecord>>,
    pub purpose: Purpose,
    pub effect: Effect,
    /// The name that the request makes among the shared files.
    pub new_name: Option<Place>,
    /// The request fails with this error, if there is one, before it has done anything.
    pub permission: Result<(), FileError>,
}

impl Caller {
    pub fn begin(thread: u32, job: Option<Arc<JobRecord>>, purpose: Purpose) -> Self {
        if let Some(job) = &job {
            let mut activity = job.activity.lock();
            activity.requests_under_way += 1;
            activity.changes_under_way += u32::from(purpose != Purpose::Question);
            activity.waiting_since.get_or_insert_with(Instant::now);
        }
        let effect = match purpose {
            Purpose::Question | Purpose::Saving => Effect::None,
            Purpose::Change => Effect::Lasting("it has changed the attributes of one of the rack's files"),
            Purpose::Naming => Effect::Lasting("it has made, renamed or removed one of the rack's files"),
        };
        Self { locked: Vec::new(), thread, job, purpose, effect, new_name: None, permission: Ok(()) }
    }

    /// Nothing that a job does in its scratch folder has an effect.
    pub fn with_effect(mut self, effect: Effect) -> Self {
        if self.is_changing() {
            self.effect = effect;
        }
        self
    }

    /// For a request that has succeeded.
    pub fn note_names(&mut self) {
        let is_naming = self.purpose == Purpose::Naming || (self.is_changing() && self.new_name.is_some());
        if let Some(job) = self.job.as_ref().filter(|_| is_naming) {
            let mut made = job.made_names.lock();
            self.locked.iter().for_each(|place| _ = made.names.remove(place));
            self.new_name.take().into_iter().for_each(|place| made.insert(place));
        }
    }

    pub fn owner(&self) -> Option<Owner> {
        self.job.as_ref().map(|job| job.owner)
    }

    pub fn job(&self) -> Option<&Arc<JobRecord>> {
        self.job.as_ref()
    }

    pub fn is_changing(&self) -> bool {
        self.purpose != Purpose::Question
    }

    /// If its job is being ended for a loss, returns once the thread has been killed, so that it acts on no error.
    pub async fn await_end_if_failed(&self) {
        let (has_failed, since) =
            (self.job.as_ref().is_some_and(|job| job.activity.lock().loss.is_some()), Instant::now());
        while has_failed && !is_killed(self.thread) && since.elapsed() < KILL_WAIT_MAX {
            tokio::time::sleep(KILL_POLL_PERIOD).await;
        }
    }

    /// A job that has lost changes is about to be killed. Until then nothing of its own succeeds, which might
    /// build on them.
    pub fn check(&self) -> Result<(), FileError> {
        self.permission?;
        match (&self.job, self.purpose) {
            (Some(job), Purpose::Change | Purpose::Naming) => job.check_losses(),
            (Some(job), Purpose::Saving) => job.activity.lock().loss.map_or(Ok(()), Err),
            _ => Ok(()),
        }
    }
}

/// Or is exiting already, and has given up its memory.
fn is_killed(thread: u32) -> bool {
    let status = thread_file(thread, "status");
    let has_kill = |label| sk_sys::procfs::has_kill(&status, label);
    !status.contains("\nVmSize:") || has_kill("SigPnd:") || has_kill("ShdPnd:")
}

impl Drop for Caller {
    fn drop(&mut self) {
        let Some(job) = &self.job else { return };
        let (mut activity, now) = (job.activity.lock(), Instant::now());
        activity.requests_under_way -= 1;
        if self.is_changing() {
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
