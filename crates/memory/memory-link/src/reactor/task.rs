//! A future that a reactor runs.

use std::future::poll_fn;
use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::AcqRel;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{Priority, Reactor};

/// A task is in its reactor's queue exactly while it is woken and not running.
const WOKEN: u8 = 1;
const RUNNING: u8 = 2;

pub(super) struct Task {
    future: Mutex<Option<BoxFuture<'static, ()>>>,
    state: AtomicU8,
    pub priority: Priority,
    reactor: Weak<Reactor>,
}

impl Reactor {
    /// The task must never block. Dropping the result ends it, and returns only once it has stopped running.
    pub fn spawn<F>(self: &Arc<Self>, priority: Priority, work: F) -> impl Future<Output = F::Output> + use<F>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (done, outcome) = oneshot::channel();
        // A turn may be taken within a tokio task, whose budget must not make ours wait.
        let work = tokio::task::unconstrained(async move { drop(done.send(work.await)) });
        let future = Mutex::new(Some(Box::pin(work) as BoxFuture<()>));
        let task = Arc::new(Task { future, state: 0.into(), priority, reactor: Arc::downgrade(self) });
        task.wake_by_ref();
        let owner = Owner(task);
        async move {
            let _owner = owner;
            outcome.await.expect("only its owner ends a task")
        }
    }
}

impl Task {
    pub fn run(self: Arc<Self>) {
        self.state.swap(RUNNING, AcqRel);
        let waker = Waker::from(self.clone());
        self.future
            .lock()
            .take_if(|future| future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready());
        if self.state.fetch_and(!RUNNING, AcqRel) & WOKEN != 0 {
            self.queue();
        }
    }

    fn queue(self: Arc<Self>) {
        if let Some(reactor) = self.reactor.upgrade() {
            reactor.queue(self);
        }
    }
}

impl Wake for Task {
    fn wake(self: Arc<Self>) {
        if self.state.fetch_or(WOKEN, AcqRel) == 0 {
            self.queue();
        }
    }
}

struct Owner(Arc<Task>);

impl Drop for Owner {
    fn drop(&mut self) {
        let _future = self.0.future.lock().take();
    }
}

/// Lets the reactor's other tasks have a turn.
pub async fn yield_now() {
    let mut has_yielded = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_yielded, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
