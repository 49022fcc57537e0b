//! A UDP socket for reads of one urgency. Requests that have queued up are taken together, and those that need the
//! disk are left to threads of their own.

use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use parking_lot::Mutex;
use sk_memory_link::datagram::{DatagramSocket, MAX_BATCH_BYTES};

use super::allow;
use super::datagrams::Asked;
use super::sessions::Sessions;
use crate::frames::{Frames, SharedFrame};
use crate::monitor::Monitor;

/// No more datagrams are taken together than ask for about this many pages, since the first waits for the last.
const GATHERED_PAGES: usize = 32;
/// A fast disk takes many reads at once.
const DISK_THREADS: usize = 8;
/// Beyond this, requests are dropped, and their readers ask again.
const DISK_QUEUE: usize = 128;

pub struct Port {
    monitor: Arc<Monitor>,
    sessions: Arc<Sessions>,
    /// It is in no epoll set, since every sender would then pay for telling that.
    pub socket: DatagramSocket,
    /// Its threads start when they are first needed.
    disk_queue: OnceLock<SyncSender<Asked>>,
}

impl Port {
    pub(super) fn new(monitor: &Arc<Monitor>, sessions: &Arc<Sessions>, socket: DatagramSocket) -> Arc<Self> {
        Arc::new(Self {
            monitor: monitor.clone(),
            sessions: sessions.clone(),
            socket,
            disk_queue: OnceLock::new(),
        })
    }

    /// For one thread. Each call answers some of the requests that have come, and says whether there were any.
    pub fn server(self: &Arc<Self>) -> impl FnMut() -> bool + use<> {
        let (port, mut buffer, mut is_behind) = (self.clone(), vec![0; MAX_BATCH_BYTES], false);
        move || {
            is_behind = port.serve(&mut buffer, is_behind);
            is_behind
        }
    }

    /// A lone request is answered without another look at the socket.
    fn serve(self: &Arc<Self>, buffer: &mut [u8], is_behind: bool) -> bool {
        let Some(first) = self.socket.receive_from(buffer) else { return false };
        let (began, mut all, mut pages, mut next) = (Instant::now(), Vec::new(), 0, Some(first));
        while let Some((length, from)) = next {
            let asked = Asked::open(&self.sessions, &mut buffer[..length], from);
            pages += asked.as_ref().map_or(0, |asked| asked.pages.len()).max(1);
            asked.into_iter().for_each(|asked| asked.add_to(&mut all));
            next = if is_behind && pages < GATHERED_PAGES { self.socket.receive_from(buffer) } else { None };
        }
        for asked in all {
            let waiting = self.try_answer(asked, buffer).into_iter().flat_map(Asked::split);
            for asked in waiting.filter_map(|asked| self.try_answer(asked, buffer)) {
                let _ = self.disk_queue.get_or_init(|| self.start_disk_threads()).try_send(asked);
            }
        }
        self.monitor.read_nanoseconds.inc_by(began.elapsed().as_nanos() as u64);
        true
    }

    /// Gives the requests back if they would have to wait.
    fn try_answer(&self, asked: Asked, buffer: &mut [u8]) -> Option<Asked> {
        let Some(ready) = self.monitor.store.try_read(asked.job, &asked.pages) else { return Some(asked) };
        self.answer(asked, ready.frames, buffer);
        None
    }

    fn answer(&self, asked: Asked, frames: Vec<Option<SharedFrame>>, buffer: &mut [u8]) {
        if let Ok(map_epoch) = allow(&self.monitor, asked.job, asked.pages.len()) {
            // The reader takes a failure for a loss.
            let _ = asked.answer(&self.socket, map_epoch, &Frames(frames), buffer);
        }
    }

    fn start_disk_threads(self: &Arc<Self>) -> SyncSender<Asked> {
        let (sender, queue) = sync_channel(DISK_QUEUE);
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..DISK_THREADS {
            let (server, queue) = (self.clone(), queue.clone());
            let thread = std::thread::Builder::new().name("disk-reads".into());
            if let Err(error) = thread.spawn(move || server.read_from_disk(&queue)) {
                tracing::warn!(%error, "cannot start a thread to read spilled pages");
            }
        }
        sender
    }

    fn read_from_disk(&self, queue: &Mutex<Receiver<Asked>>) {
        let mut buffer = vec![0; MAX_BATCH_BYTES];
        for asked in std::iter::from_fn(|| queue.lock().recv().ok()) {
            let mut attempts = std::iter::repeat_with(|| self.monitor.store.read(asked.job, &asked.pages));
            let frames = attempts.find_map(|frames| frames).expect("attempts do not run out");
            self.answer(asked, frames, &mut buffer);
        }
    }
}
