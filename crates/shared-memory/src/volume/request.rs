//! The kernel's requests that touch a file's bytes, and so may have to wait.

use std::ops::Range;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo, ReplyAttr, ReplyData, ReplyEmpty, ReplyWrite};

use super::{State, space_of};
use crate::contents::{FILE_BYTES_MAX, Fetched, Missing, PAGE, pages_of};
use crate::kernel::FOREVER;
use crate::seals::{self, Seals};

pub struct DataRequest<Data = Vec<u8>> {
    pub ino: INodeNo,
    pub offset: u64,
    /// Who asked, and when.
    pub thread: u32,
    pub since: Instant,
    pub kind: Kind<Data>,
}

pub enum Kind<Data> {
    Read {
        length: u64,
        reply: ReplyData,
    },
    /// A write-back is the kernel cleaning its cache, and not a program filling it.
    Write {
        data: Data,
        is_write_back: bool,
        reply: ReplyWrite,
    },
    Resize(ReplyAttr),
    PunchHole {
        length: u64,
        reply: ReplyEmpty,
    },
}

pub enum Obstacle {
    NoRoom,
    Missing(Missing),
}

impl From<Missing> for Obstacle {
    fn from(missing: Missing) -> Self {
        Self::Missing(missing)
    }
}

pub enum Answer {
    Done,
    /// A write met the end of a file that may not grow, after so many bytes.
    Cut {
        written: u32,
        size: u64,
    },
    Data(Vec<u8>),
    Attributes(FileAttr),
    Failed(Errno),
}

impl<Data: AsRef<[u8]>> DataRequest<Data> {
    /// The pages that the kernel has put in its cache for this request, and may hold locked.
    fn cached_pages(&self) -> Option<Range<u64>> {
        let length = match &self.kind {
            Kind::Read { length, .. } => *length,
            Kind::Write { data, is_write_back: false, .. } => data.as_ref().len() as u64,
            _ => return None,
        };
        Some(pages_of(&(self.offset..self.offset + length)))
            .filter(|pages| pages.end <= FILE_BYTES_MAX / PAGE)
    }

    pub(super) fn takes_room(&self) -> bool {
        self.cached_pages().is_some()
    }

    pub(super) fn note_cached(&self, state: &mut State) {
        if let Some(pages) = self.cached_pages() {
            state.contents.blocks.note_cached(space_of(self.ino), &pages);
        }
    }

    /// Nothing that an eviction may be waiting for is made to wait for an eviction.
    pub(super) fn has_room(&self, state: &State) -> bool {
        let (blocks, budget) = (&state.contents.blocks, &state.budget);
        let kernel_has_room = self.cached_pages().is_none_or(|pages| {
            state.pins > 0
                || blocks.cached_pages * PAGE <= budget.kernel_bytes
                || blocks.is_leaving(space_of(self.ino), &pages)
        });
        let buffer_has_room =
            matches!(self.kind, Kind::Read { .. }) || state.contents.buffered_bytes() < budget.buffer_bytes;
        kernel_has_room && buffer_has_room
    }

    /// Changes nothing unless it gives an answer.
    pub(super) fn attempt(&self, state: &mut State, fetched: &Fetched) -> Result<Answer, Obstacle> {
        // A request that has been fetched for had room, and is not sent back for it.
        if !state.is_abandoned && fetched.versions.is_empty() && !self.has_room(state) {
            return Err(Obstacle::NoRoom);
        }
        let (file, offset, contents) = (space_of(self.ino), self.offset, &mut state.contents);
        let (Ok(node), false) = (state.tree.node(self.ino), state.is_abandoned) else {
            return Ok(Answer::Failed(Errno::EIO));
        };
        let size = node.attributes.size;
        match &self.kind {
            Kind::Read { length, .. } => {
                return Ok(Answer::Data(contents.read(
                    file,
                    offset.min(size)..(offset + length).min(size),
                    fetched,
                )?));
            }
            Kind::Write { data, is_write_back: true, .. } => {
                let within = size.saturating_sub(offset).min(data.as_ref().len() as u64);
                contents.write(file, offset, &data.as_ref()[..within as usize], fetched)?;
            }
            Kind::Write { data, .. }
                if offset + data.as_ref().len() as u64 > size && node.seals.contains(Seals::GROW) =>
            {
                let within = &data.as_ref()[..size.saturating_sub(offset) as usize];
                contents.write(file, offset, within, fetched)?;
                return Ok(Answer::Cut { written: within.len() as u32, size });
            }
            Kind::Write { data, .. } => {
                let end = offset + data.as_ref().len() as u64;
                if end > FILE_BYTES_MAX {
                    return Ok(Answer::Failed(Errno::EFBIG));
                }
                contents.write(file, offset, data.as_ref(), fetched)?;
                node.attributes.size = size.max(end);
                node.touch();
            }
            Kind::Resize(_) if seals::forbid_size(node.seals, size, offset) => {
                return Ok(Answer::Failed(Errno::EPERM));
            }
            Kind::Resize(_) if offset > FILE_BYTES_MAX => return Ok(Answer::Failed(Errno::EFBIG)),
            Kind::Resize(_) => {
                if offset < size {
                    contents.zero(file, offset..FILE_BYTES_MAX, fetched)?;
                }
                node.attributes.size = offset;
                node.touch();
                return Ok(state.attributes(self.ino).map_or_else(Answer::Failed, Answer::Attributes));
            }
            Kind::PunchHole { length, .. } => {
                contents.zero(
                    file,
                    offset.min(FILE_BYTES_MAX)..(offset + length).min(FILE_BYTES_MAX),
                    fetched,
                )?;
                node.touch();
            }
        }
        Ok(Answer::Done)
    }

    pub(super) fn reply(self, answer: Answer) {
        let error = if let Answer::Failed(error) = answer { error } else { Errno::EIO };
        match (self.kind, answer) {
            (Kind::Read { reply, .. }, Answer::Data(data)) => reply.data(&data),
            (Kind::Write { reply, data, .. }, Answer::Done) => reply.written(data.as_ref().len() as u32),
            (Kind::Write { reply, .. }, Answer::Cut { written: 0, .. }) => reply.error(Errno::EPERM),
            (Kind::Write { reply, .. }, Answer::Cut { written, .. }) => reply.written(written),
            (Kind::Resize(reply), Answer::Attributes(attributes)) => reply.attr(&FOREVER, &attributes),
            (Kind::PunchHole { reply, .. }, Answer::Done) => reply.ok(),
            (Kind::Read { reply, .. }, _) => reply.error(error),
            (Kind::Write { reply, .. }, _) => reply.error(error),
            (Kind::Resize(reply), _) => reply.error(error),
            (Kind::PunchHole { reply, .. }, _) => reply.error(error),
        }
    }

    pub(super) fn into_owned(self) -> DataRequest {
        let kind = match self.kind {
            Kind::Read { length, reply } => Kind::Read { length, reply },
            Kind::Write { data, is_write_back, reply } => {
                Kind::Write { data: data.as_ref().into(), is_write_back, reply }
            }
            Kind::Resize(reply) => Kind::Resize(reply),
            Kind::PunchHole { length, reply } => Kind::PunchHole { length, reply },
        };
        DataRequest { ino: self.ino, offset: self.offset, thread: self.thread, since: self.since, kind }
    }
}
