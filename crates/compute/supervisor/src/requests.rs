//! What other threads ask of the tracer, which otherwise sleeps until a tracee stops.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, SyncSender};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use sk_manifest::Refusal;
use sk_sys::alarm::Waker;
use sk_sys::ptrace::Tracee;

use crate::description::Description;
use crate::live_core::LiveCore;

const REQUESTS_MAX: usize = 4;
/// A wake-up that comes just before the tracer goes to sleep is lost, so it is repeated.
const WAKE_INTERVAL: Duration = Duration::from_millis(1);

pub enum Purpose {
    /// This signal is about to be sent to some of the job's processes, from outside.
    Signal(i32),
    Freeze,
    /// The job is frozen already. Its description is sent here before the request is granted.
    Describe(crate::paging_scope::PagingScope, SyncSender<Result<Description, Refusal>>),
    /// This process is to be traced too. The answer is sent before the request is granted.
    Visit(Tracee, SyncSender<std::io::Result<()>>),
    /// The job is frozen already, and a little more of this core file is to be written.
    WriteCore(Arc<Mutex<LiveCore>>),
    /// The job is out of memory. The answer is sent before the request is granted.
    KillLargest(Box<dyn FnOnce(crate::oom::Victim) + Send>, SyncSender<crate::oom::OomKill>),
    /// The size of each address space, with one of its processes, is sent before the request is granted.
    Sizes(SyncSender<Vec<(Tracee, u64)>>),
    /// A job that has been rebuilt may run.
    Release,
    /// The next scan is not to be put off.
    Scan,
}

/// Asks that threads be kept parked.
pub struct Request {
    pub purpose: Purpose,
    pub claim: Claim,
    /// Is told once they can run no more of their own code.
    pub granted: SyncSender<()>,
}

/// Grants a request when it is dropped.
pub struct Grant(pub SyncSender<()>);

impl Drop for Grant {
    fn drop(&mut self) {
        _ = self.0.send(());
    }
}

/// The tracer's side of a [`Hold`].
#[derive(Clone)]
pub struct Claim(Weak<()>);

impl Claim {
    pub fn is_held(&self) -> bool {
        self.0.strong_count() > 0
    }
}

/// Keeps threads parked until it is dropped.
pub struct Hold {
    claim: Option<Arc<()>>,
    tracer: Waker,
}

impl Drop for Hold {
    fn drop(&mut self) {
        self.claim = None;
        // If this is lost, the tracer notices at its next scan.
        self.tracer.wake();
    }
}

pub struct Requests {
    queue: SyncSender<Request>,
    tracer: Waker,
}

impl Requests {
    pub fn to(tracer: Waker) -> (Self, Receiver<Request>) {
        let (queue, requests) = mpsc::sync_channel(REQUESTS_MAX);
        (Self { queue, tracer }, requests)
    }

    /// Has the tracer look at the time again. That is lost if it is just going to sleep.
    pub fn wake(&self) {
        self.tracer.wake();
    }

    /// Gives nothing, and leaves no thread parked, unless the request is granted within `timeout`.
    pub fn hold(&self, purpose: Purpose, timeout: Duration) -> Option<Hold> {
        let (held, (granted, answer), deadline) =
            (Arc::new(()), mpsc::sync_channel(1), Instant::now() + timeout);
        self.queue.try_send(Request { purpose, claim: Claim(Arc::downgrade(&held)), granted }).ok()?;
        let hold = Hold { claim: Some(held), tracer: self.tracer };
        loop {
            self.tracer.wake();
            match answer.recv_timeout(WAKE_INTERVAL) {
                Err(RecvTimeoutError::Timeout) if Instant::now() < deadline => {}
                answer => return answer.ok().map(|()| hold),
            }
        }
    }
}
