//! Lets a task wait for a socket, by its reactor's edge-triggered epoll instance.

use std::future::poll_fn;
use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::task::Poll;

use futures::task::AtomicWaker;
use rustix::event::epoll::{self, EventData, EventFlags};

use super::Reactor;

/// One task at a time may wait for each.
#[derive(Clone, Copy)]
pub enum Direction {
    Read,
    Write,
}

pub struct Readiness {
    socket: TcpStream,
    reactor: Arc<Reactor>,
    token: u64,
    /// For each direction, the events so far, and the task that waits for the next.
    events: [(AtomicU64, AtomicWaker); 2],
}

impl Reactor {
    pub fn watch(self: &Arc<Self>, socket: &TcpStream) -> io::Result<Arc<Readiness>> {
        let (socket, token) = (socket.try_clone()?, self.next_token.fetch_add(1, Relaxed));
        let readiness =
            Arc::new(Readiness { socket, reactor: self.clone(), token, events: Default::default() });
        self.sockets.lock().insert(token, Arc::downgrade(&readiness));
        let interest = EventFlags::IN | EventFlags::OUT | EventFlags::ET;
        epoll::add(&self.epoll, &readiness.socket, EventData::new_u64(token), interest)?;
        Ok(readiness)
    }
}

impl Readiness {
    pub fn socket(&self) -> &TcpStream {
        &self.socket
    }

    /// Makes the attempt now, and again after each event, until it gives something other than `WouldBlock`.
    pub async fn retry<T>(
        &self,
        direction: Direction,
        mut attempt: impl FnMut() -> io::Result<T>,
    ) -> io::Result<T> {
        let (events, waker) = &self.events[direction as usize];
        loop {
            let seen = events.load(SeqCst);
            match attempt() {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                outcome => return outcome,
            }
            poll_fn(|context| {
                waker.register(context.waker());
                if events.load(SeqCst) == seen { Poll::Pending } else { Poll::Ready(()) }
            })
            .await;
        }
    }

    pub(super) fn note(&self, flags: EventFlags) {
        for ((events, waker), wanted) in self.events.iter().zip([EventFlags::IN, EventFlags::OUT]) {
            if flags.intersects(wanted | EventFlags::ERR | EventFlags::HUP) {
                events.fetch_add(1, SeqCst);
                waker.wake();
            }
        }
    }
}

impl Drop for Readiness {
    fn drop(&mut self) {
        let _ = epoll::delete(&self.reactor.epoll, &self.socket);
        self.reactor.sockets.lock().remove(&self.token);
    }
}
