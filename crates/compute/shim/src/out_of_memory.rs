//! What becomes of a job that has outgrown its reservation. Its faults wait while we ask for more memory, if its `--mem-max`
//! allows any. Failing that, its largest process is killed, as under Slurm.

use std::io;
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use sk_pager::{JobMemory, KillReason};
use sk_protocol::job::Resources;
use sk_protocol::size::{ByteSize, GIB, MIB};
use sk_protocol::view::RackView;
use sk_supervisor::{OomKill, Supervisor, Victim};
use tokio::sync::{Notify, mpsc, watch};
use tokio::time::sleep;

use crate::messages::{FromShim, Notice};

/// A reservation grows by a quarter at a time, or by this if that is more.
const LEAST_GROWTH_BYTES: u64 = 64 * MIB;
const GROWTH_RETRY_PAUSE: Duration = Duration::from_secs(1);
const SUPERVISOR_TIMEOUT: Duration = Duration::from_secs(1);
const LOOK_INTERVAL: Duration = Duration::from_millis(5);
/// A victim that takes longer to die may be waiting for a lock that a held fault keeps. The others may then take a little more.
const STRICT_TIME: Duration = Duration::from_millis(200);
const LEAST_LENIENCE_BYTES: u64 = 32 * MIB;
/// The whole job is killed if its victim outlasts this, and a second for each GiB.
const DYING_TIME: Duration = Duration::from_secs(30);
const REASON_BYTES_MAX: usize = 2048;

/// Tells pid 1 of each kill before it is made. So the job cannot end before its monitor knows.
pub struct KillNotices {
    socket: UnixDatagram,
    sent: AtomicU32,
}

impl KillNotices {
    pub fn pair() -> io::Result<(Self, Self)> {
        let (one, other) = UnixDatagram::pair()?;
        [&one, &other].iter().try_for_each(|end| end.set_nonblocking(true))?;
        let end = |socket| Self { socket, sent: 0.into() };
        Ok((end(one), end(other)))
    }

    pub fn sent(&self) -> u32 {
        self.sent.load(Ordering::SeqCst)
    }

    /// If the socket is full, pid 1 has yet to read of other kills, which fail the job as well.
    fn send(&self, reason: &str) {
        self.sent.fetch_add(1, Ordering::SeqCst);
        _ = self.socket.send(&reason.as_bytes()[..reason.len().min(REASON_BYTES_MAX)]);
    }

    /// It never waits.
    pub fn next(&self) -> Option<String> {
        let mut reason = [0; REASON_BYTES_MAX];
        self.socket.recv(&mut reason).ok().map(|bytes| String::from_utf8_lossy(&reason[..bytes]).into())
    }
}

impl AsFd for KillNotices {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.socket.as_fd()
    }
}

pub struct OutOfMemory {
    pub memory: JobMemory,
    pub memory_max: Option<ByteSize>,
    /// How long the job waits for the rack to have room.
    pub grace: Duration,
    pub supervisor: Arc<Supervisor>,
    pub views: watch::Receiver<Arc<RackView>>,
    pub outbox: mpsc::Sender<FromShim>,
    /// The monitor's answers to [`Notice::WantsMemory`].
    pub grants: mpsc::Receiver<Result<(), String>>,
    pub notices: Arc<KillNotices>,
}

impl OutOfMemory {
    pub fn start(mut self) {
        let alarm = Arc::new(Notify::new());
        let ringer = alarm.clone();
        self.memory.on_out_of_memory(move || ringer.notify_one());
        if self.memory_max.is_some() {
            self.memory.excuse_overdraft();
        }
        tokio::spawn(async move {
            while !self.memory.is_killed() {
                alarm.notified().await;
                if self.memory.is_out_of_memory() {
                    self.make_room().await;
                }
                self.memory.judge_afresh();
            }
        });
    }

    async fn make_room(&mut self) {
        let limit = ByteSize(self.memory.reservation_bytes());
        // An older manager could not record that a job has lost a process.
        if self.views.borrow().version < Resources::GROWTH_SINCE {
            return self.memory.kill(KillReason::OutOfMemory { limit });
        }
        self.memory.excuse_overdraft();
        // The reservation is counted in whole pages.
        let advice = match self.memory_max {
            Some(most) if most.0 >= limit.0 + 4096 => match self.grow(limit, most).await {
                Ok(()) => return,
                Err(refusal) => format!("it could not grow, as {refusal}"),
            },
            Some(_) => "ask for more with --mem-max".into(),
            None => "ask for more with --mem".into(),
        };
        if !self.kill_largest_process(limit, advice).await {
            self.memory.kill(KillReason::OutOfMemory { limit });
        }
    }

    /// Succeeds too if the job comes to fit in another way. While the managers do not answer, it waits for them.
    async fn grow(&mut self, limit: ByteSize, most: ByteSize) -> Result<(), String> {
        let step = (limit.0 / 4).max(LEAST_GROWTH_BYTES);
        let (wanted, mut first_refusal) = (ByteSize((limit.0 + step).next_multiple_of(MIB)).min(most), None);
        loop {
            // The answer to a question that was given up may have come since.
            while self.grants.try_recv().is_ok() {}
            _ = self.outbox.send(FromShim::Notice(Notice::WantsMemory(wanted))).await;
            let refusal = tokio::select! {
                Some(answer) = self.grants.recv() => answer.err(),
                () = async { while is_still_out(&self.memory).await {} } => None,
            };
            let Some(refusal) = refusal else { return Ok(()) };
            if !is_still_out(&self.memory).await {
                return Ok(());
            }
            if first_refusal.get_or_insert_with(Instant::now).elapsed() >= self.grace {
                return Err(refusal);
            }
        }
    }

    /// Returns false if that cannot be done.
    async fn kill_largest_process(&self, limit: ByteSize, advice: String) -> bool {
        let most_bytes = self.memory.used_bytes() + LEAST_LENIENCE_BYTES + limit.0 / 64;
        let (began, mut patience) = (Instant::now(), DYING_TIME + Duration::from_secs(limit.0 / GIB));
        loop {
            let (supervisor, notices, advice) =
                (self.supervisor.clone(), self.notices.clone(), advice.clone());
            let announce = move |Victim { pid, name, outer_pid }| {
                sk_sandbox::step_thread::note_oom_kill(outer_pid);
                notices.send(&format!(
                    "it outgrew its reservation of {limit}, and lost its largest process, {pid} ({name}); {advice}"
                ))
            };
            let kill = tokio::task::spawn_blocking(move || {
                supervisor.kill_largest_process(announce, SUPERVISOR_TIMEOUT)
            });
            let pause = match kill.await.ok().flatten() {
                Some(OomKill::NotNeeded) => return true,
                Some(OomKill::NoProcess) => return false,
                Some(OomKill::Frozen) => {
                    patience = began.elapsed() + DYING_TIME + Duration::from_secs(limit.0 / GIB);
                    STRICT_TIME
                }
                Some(OomKill::Dying) | None if began.elapsed() > patience => return false,
                Some(OomKill::Dying) | None => LOOK_INTERVAL,
            };
            self.memory.set_lenient(began.elapsed() > STRICT_TIME && self.memory.used_bytes() < most_bytes);
            sleep(pause).await;
        }
    }
}

/// Waits a while, and sees whether the job has freed enough by itself.
async fn is_still_out(memory: &JobMemory) -> bool {
    memory.judge_afresh();
    sleep(GROWTH_RETRY_PAUSE).await;
    memory.is_out_of_memory()
}
