//! Which of a thread's sockets to attend to next.

use std::collections::VecDeque;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};

use rustix::event::Timespec;
use rustix::event::epoll::{self, EventData, EventFlags};

use crate::Urgency;

const EVENTS_AT_ONCE: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Connector,
    Port(Urgency),
    /// To the memory node with this index.
    Line(u16, Urgency),
}

impl Source {
    fn urgency(self) -> Urgency {
        match self {
            Self::Connector => Urgency::Demand,
            Self::Port(urgency) | Self::Line(_, urgency) => urgency,
        }
    }

    fn encode(self) -> EventData {
        let (kind, index) = match self {
            Self::Connector => (0, 0),
            Self::Port(_) => (1, 0),
            Self::Line(index, _) => (2, index),
        };
        EventData::new_u64(u64::from(index) << 8 | kind << 1 | self.urgency() as u64)
    }

    fn decode(data: EventData) -> Self {
        let urgency = Urgency::ALL[data.u64() as usize & 1];
        match data.u64() as u8 >> 1 {
            0 => Self::Connector,
            1 => Self::Port(urgency),
            _ => Self::Line((data.u64() >> 8) as u16, urgency),
        }
    }
}

pub struct Selector {
    epoll: OwnedFd,
    /// For each urgency.
    ready: [VecDeque<Source>; 2],
}

impl Selector {
    pub fn new() -> io::Result<Self> {
        Ok(Self { epoll: epoll::create(epoll::CreateFlags::CLOEXEC)?, ready: Default::default() })
    }

    pub fn add(&self, socket: impl AsFd, source: Source) -> io::Result<()> {
        Ok(epoll::add(&self.epoll, socket, source.encode(), EventFlags::IN)?)
    }

    /// Closing is not enough while a child that was just forked still has the descriptor.
    pub fn remove(&self, socket: impl AsFd) {
        let _ = epoll::delete(&self.epoll, socket);
    }

    pub fn watch_for_room(&self, socket: impl AsFd, source: Source, is_wanted: bool) -> io::Result<()> {
        let interest = if is_wanted { EventFlags::IN | EventFlags::OUT } else { EventFlags::IN };
        Ok(epoll::modify(&self.epoll, socket, source.encode(), interest)?)
    }

    /// Also for a source that has input of which the kernel knows nothing.
    pub fn mark_ready(&mut self, source: Source) {
        let ready = &mut self.ready[source.urgency() as usize];
        if !ready.contains(&source) {
            ready.push_back(source);
        }
    }

    pub fn has_ready(&self) -> bool {
        self.ready.iter().any(|ready| !ready.is_empty())
    }

    /// One system call. Sources of one urgency take turns.
    pub fn next(&mut self) -> Option<Source> {
        let mut room = [MaybeUninit::uninit(); EVENTS_AT_ONCE];
        if let Ok((events, _)) = epoll::wait(&self.epoll, &mut room, Some(&Timespec::default())) {
            events.iter().for_each(|event| self.mark_ready(Source::decode(event.data)));
        }
        self.ready.iter_mut().find_map(VecDeque::pop_front)
    }
}

impl AsFd for Selector {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.epoll.as_fd()
    }
}
