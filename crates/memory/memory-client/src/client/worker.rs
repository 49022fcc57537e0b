//! A runtime whose thread starts only when it is needed. Most short jobs never page.

use parking_lot::Mutex;
use rustix::process::{getpriority_process, setpriority_process};
use rustix::thread::{sched_getaffinity, sched_setaffinity};
use tokio::runtime::Handle;

pub struct Worker {
    pub runtime: Handle,
    start: Mutex<Option<Box<dyn FnOnce() + Send>>>,
}

impl Worker {
    pub fn new(name: &'static str) -> Self {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
        let runtime = runtime.expect("a compute node can open an epoll instance as it starts");
        let (handle, cpus, niceness) =
            (runtime.handle().clone(), sched_getaffinity(None), getpriority_process(None));
        let run = move || {
            // It may have been started by a poller, and is to be scheduled as our caller is.
            _ = sk_sys::scheduling::set_idle(0, false);
            _ = cpus.and_then(|cpus| sched_setaffinity(None, &cpus));
            _ = niceness.and_then(|niceness| setpriority_process(None, niceness));
            runtime.block_on(std::future::pending::<()>())
        };
        let start = move || {
            std::thread::Builder::new()
                .name(name.into())
                .spawn(run)
                .expect("a compute node can start a thread");
        };
        Self { runtime: handle, start: Mutex::new(Some(Box::new(start))) }
    }

    /// Tasks wait until this has been called.
    pub fn start(&self) {
        let start = self.start.lock().take();
        start.into_iter().for_each(|start| start());
    }
}
