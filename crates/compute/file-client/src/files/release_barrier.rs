//! Waits until the releases that the kernel has queued have reached their handler.
//!
//! `close` returns before its file's release is sent, and later requests can overtake that: in the kernel's queue of
//! background requests, and among our threads. So we close a sentinel of our own, whose release queues behind the others,
//! and go on until each of our threads has come back for another request.

use std::collections::HashSet;
use std::fs::File;
use std::io;
use std::sync::OnceLock;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread::{self, ThreadId};

use sk_fuse::Whereabouts;
use sk_sys::descriptors::spawn_apart;
use tokio::sync::oneshot;

/// The handle of the sentinel, which is the mount's root. No other has this number.
pub const SENTINEL: u64 = 0;

#[derive(Default)]
pub struct ReleaseBarrier(OnceLock<Worker>);

struct Worker {
    thread: u32,
    waiters: Sender<oneshot::Sender<()>>,
    /// The thread that handled each opening and release of the sentinel.
    handlers: Sender<ThreadId>,
}

impl ReleaseBarrier {
    /// For the mount at `mount` in the calling thread's namespace, which `threads` serve.
    pub fn start(&self, mount: Whereabouts, threads: usize) -> io::Result<()> {
        let ((waiters, waiting), (handlers, handled)) =
            (mpsc::channel::<oneshot::Sender<()>>(), mpsc::channel());
        let ((tell_thread, thread), (hand_over, passed)) = (mpsc::channel(), mpsc::channel());
        // Waking a task takes a descriptor of the runtime's, which the thread that calls the mount lacks.
        let wake =
            move || passed.into_iter().flatten().for_each(|waiter: oneshot::Sender<()>| _ = waiter.send(()));
        thread::Builder::new().name("fuse-waker".into()).spawn(wake)?;
        spawn_apart("fuse-barrier", move || {
            _ = tell_thread.send(sk_colocation::this_thread());
            while let Ok(first) = waiting.recv() {
                let batch: Vec<_> = waiting.try_iter().chain([first]).collect();
                pass(&mount, threads, &handled);
                _ = hand_over.send(batch);
            }
        })?;
        _ = self.0.set(Worker { thread: thread.recv().map_err(io::Error::other)?, waiters, handlers });
        Ok(())
    }

    pub async fn wait(&self) {
        let (waiter, passed) = oneshot::channel();
        if self.0.get().is_some_and(|worker| worker.waiters.send(waiter).is_ok()) {
            _ = passed.await;
        }
    }

    pub fn is_own_thread(&self, thread: u32) -> bool {
        self.0.get().is_some_and(|worker| worker.thread == thread)
    }

    /// Call it from the handler itself, before answering the sentinel's opening or release.
    pub fn note_sentinel(&self) {
        self.0.get().inspect(|worker| _ = worker.handlers.send(thread::current().id()));
    }
}

/// Gives up if the mount is gone.
fn pass(mount: &Whereabouts, threads: usize, handled: &Receiver<ThreadId>) -> Option<()> {
    let mut past_the_queue = HashSet::new();
    while past_the_queue.len() < threads {
        let sentinel = File::open(mount.path()?).ok()?;
        let opener = handled.try_recv().ok()?;
        if !past_the_queue.is_empty() {
            past_the_queue.insert(opener);
        }
        drop(sentinel);
        past_the_queue.insert(handled.recv().ok()?);
    }
    Some(())
}
