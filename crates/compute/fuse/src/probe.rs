//! Tells whether a write that we have yet to answer has a page locked, which its request does not say.
//!
//! A thread of ours reads the page. That takes no lock if the page is valid. If it is not, only the write or a reader can
//! have it locked. So a probe that is blocked, after every reader has let go, is blocked by the write.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use rustix::fs::{Advice, fadvise};
use rustix::thread::gettid;
use sk_sys::procfs;

pub struct Probe {
    thread: Arc<OnceLock<i32>>,
    results: Receiver<ProbeState>,
    state: ProbeState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProbeState {
    UnderWay,
    /// It waits for the page's lock.
    Blocked,
    /// It has got the page.
    Passed,
    BeyondEnd,
    /// The read was never made.
    Abandoned,
}

impl Probe {
    /// Also gives the read, which needs a thread of its own: it may last until the write has been answered.
    pub fn new(offset: u64) -> (Self, impl FnOnce(&File) + Send + 'static) {
        let (thread, (tell, results)) = (Arc::new(OnceLock::new()), mpsc::channel());
        let its_thread = thread.clone();
        let read = move |file: &File| {
            _ = fadvise(file, 0, None, Advice::Random);
            its_thread.get_or_init(|| gettid().as_raw_pid());
            let is_beyond_end = matches!(file.read_at(&mut [0], offset), Ok(0));
            _ = tell.send(if is_beyond_end { ProbeState::BeyondEnd } else { ProbeState::Passed });
        };
        (Self { thread, results, state: ProbeState::UnderWay }, read)
    }

    /// Waits for the read's end, for `timeout` at most.
    pub fn wait(&mut self, timeout: Duration) {
        if self.state == ProbeState::UnderWay {
            self.state = match self.results.recv_timeout(timeout) {
                Ok(state) => state,
                Err(RecvTimeoutError::Timeout) => ProbeState::UnderWay,
                Err(RecvTimeoutError::Disconnected) => ProbeState::Abandoned,
            };
        }
    }

    /// Ask whether the readers have let go first.
    pub fn state(&mut self) -> ProbeState {
        let is_blocked = self.thread.get().is_some_and(|&thread| waits_for_a_lock(thread as u32));
        // It may have gone on to wait for another.
        self.wait(Duration::ZERO);
        if is_blocked && self.state == ProbeState::UnderWay { ProbeState::Blocked } else { self.state }
    }
}

/// A wait for one of our answers can be interrupted, and so does not show as `D`.
pub fn waits_for_a_lock(thread: u32) -> bool {
    procfs::read(thread, "status").is_ok_and(|it| it.contains("\nState:\tD"))
}

/// How long a thread has run, unless it is asleep or gone.
///
/// Its `stat` could wait for an `execve`, and that for us. These two files take no lock.
pub fn time_if_runnable(thread: u32) -> Option<Duration> {
    procfs::read(thread, "wchan").ok().filter(|place| place == "0")?;
    procfs::scheduled_times(&procfs::read(thread, "schedstat").ok()?).map(|(ran, _)| ran)
}
