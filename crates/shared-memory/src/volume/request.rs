//! The kernel's requests that touch a file's bytes, and so may have to wait.

use std::ops::Range;
use std::time::Instant;

use fuser::{Errno, FileAttr, INodeNo, ReplyAttr, ReplyData, ReplyEmpty, ReplyWrite};

use super::State;
use super::file::File;
use crate::contents::{FILE_BYTES_MAX, Fetched, Missing, PAGE, pages_of};
use crate::kernel::FOREVER;
use crate::numbering::space_of;

/// The kernel reads two huge pages at once for a mapping with `MADV_HUGEPAGE`.
const MOST_PAGES_READ_AHEAD: u64 = 1024;

/// A write's `Data` is borrowed from the kernel's message, and copied only if the request must wait.
pub struct DataRequest<Data = Vec<u8>> {
    pub ino: INodeNo,
    /// For a resize, the new size.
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

/// Why a request cannot be answered yet.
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
    ShortWrite {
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

    /// A request in a block that is being evicted always has room, since the eviction may be waiting for its pages.
    /// So does one just below, since its thread may have locked those pages too, and asks for them only afterwards.
    pub(super) fn has_room(&self, state: &State) -> bool {
        let (blocks, budget) = (&state.contents.blocks, &state.budget);
        let kernel_has_room = self.cached_pages().is_none_or(|pages| {
            state.pins > 0
                || blocks.cached_pages * PAGE <= budget.kernel_bytes
                || blocks.is_leaving(space_of(self.ino), &(pages.start..pages.end + MOST_PAGES_READ_AHEAD))
        });
        let buffer_has_room =
            matches!(self.kind, Kind::Read { .. }) || state.contents.buffered_bytes() < budget.buffer_bytes;
        kernel_has_room && buffer_has_room
    }

    /// Changes nothing unless it gives an answer.
    pub(super) fn attempt(&self, state: &mut State, fetched: &Fetched) -> Result<Answer, Obstacle> {
        // A request that has been fetched for had room, and is not sent back for it.
        if fetched.versions.is_empty() && !self.has_room(state) {
            return Err(Obstacle::NoRoom);
        }
        let Ok(inode) = state.tree.inode(self.ino) else {
            return Ok(Answer::Failed(Errno::EIO));
        };
        let mut file = File { space: space_of(self.ino), inode, contents: &mut state.contents, fetched };
        Ok(match &self.kind {
            Kind::Read { length, .. } => file.read(self.offset, *length)?,
            Kind::Write { data, is_write_back: true, .. } => file.write_back(self.offset, data.as_ref())?,
            Kind::Write { data, .. } => file.write(self.offset, data.as_ref())?,
            Kind::PunchHole { length, .. } => file.punch_hole(self.offset, *length)?,
            Kind::Resize(_) => match file.resize(self.offset)? {
                Answer::Done => state.attributes(self.ino).map_or_else(Answer::Failed, Answer::Attributes),
                failed => failed,
            },
        })
    }

    pub(super) fn reply(self, answer: Answer) {
        let error = if let Answer::Failed(error) = answer { error } else { Errno::EIO };
        match (self.kind, answer) {
            (Kind::Read { reply, .. }, Answer::Data(data)) => reply.data(&data),
            (Kind::Write { reply, data, .. }, Answer::Done) => reply.written(data.as_ref().len() as u32),
            (Kind::Write { reply, .. }, Answer::ShortWrite { written: 0, .. }) => reply.error(Errno::EPERM),
            (Kind::Write { reply, .. }, Answer::ShortWrite { written, .. }) => reply.written(written),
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
