//! Starts the write-back of pages that are to be evicted, which takes a descriptor of their file.
//!
//! Closing one writes back all of the file's dirty pages, and waits. So each is kept until the job has closed the file, and in
//! a descriptor table apart. In the process's own, a killed shim would wait for itself before it let go of its connection.

use std::collections::HashMap;
use std::fs::File;
use std::ops::Range;
use std::os::fd::AsFd;
use std::sync::{Arc, mpsc};

use fuser::INodeNo;
use parking_lot::Mutex;

use crate::page_cache::PageCache;

/// Other files have their pages written back one by one.
const MOST_KEPT_FILES: usize = 256;

pub struct Flusher {
    page_cache: Arc<PageCache>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// How often each file is open for writing. No other has dirty pages.
    handles: HashMap<INodeNo, u64>,
    /// Its thread starts with the first order.
    orders: Option<mpsc::Sender<Order>>,
}

enum Order {
    /// The answer comes when they have been started, and says whether the file was looked up.
    Start(INodeNo, Vec<Range<u64>>, mpsc::Sender<bool>),
    Close(INodeNo),
}

impl Flusher {
    pub fn new(page_cache: Arc<PageCache>) -> Self {
        Self { page_cache, state: Mutex::default() }
    }

    pub fn note_opened_for_writing(&self, ino: INodeNo) {
        *self.state.lock().handles.entry(ino).or_default() += 1;
    }

    pub fn note_released(&self, ino: INodeNo) {
        let mut state = self.state.lock();
        state.handles.entry(ino).and_modify(|handles| *handles -= 1);
        if state.handles.get(&ino) == Some(&0) {
            state.handles.remove(&ino);
            state.orders.iter().for_each(|orders| _ = orders.send(Order::Close(ino)));
        }
    }

    /// This is only for speed, so a failure is none.
    pub fn start(&self, ino: INodeNo, bytes: Vec<Range<u64>>) {
        let ((answer, answered), mut state) = (mpsc::channel(), self.state.lock());
        if !state.handles.contains_key(&ino) {
            return;
        }
        _ = state.orders.get_or_insert_with(|| self.spawn()).send(Order::Start(ino, bytes, answer));
        drop(state);
        if answered.recv() == Ok(true) {
            self.page_cache.forget_name(ino);
        }
    }

    fn spawn(&self) -> mpsc::Sender<Order> {
        let ((orders, received), directory) = (mpsc::channel(), self.page_cache.directory.clone());
        let mut kept = HashMap::new();
        let obey = move |order| match order {
            Order::Close(ino) => drop(kept.remove(&ino)),
            Order::Start(ino, bytes, answer) => {
                let is_new = !kept.contains_key(&ino) && kept.len() < MOST_KEPT_FILES;
                let open = || File::open(directory.join(ino.0.to_string())).ok();
                kept.extend(is_new.then(open).flatten().map(|file| (ino, file)));
                if let Some(file) = kept.get(&ino) {
                    bytes.into_iter().for_each(|it| _ = sk_sys::write_back::start(file.as_fd(), it));
                }
                _ = answer.send(is_new);
            }
        };
        _ = sk_sys::descriptors::spawn_apart("shm-flush", move || received.into_iter().for_each(obey));
        orders
    }
}
