//! What reading, writing and resizing do to one file.

use fuser::Errno;
use sk_protocol::page::SpaceId;

use super::request::Answer;
use crate::contents::{Contents, FILE_BYTES_MAX, Fetched, Missing};
use crate::seals::{self, Seals};
use crate::tree::Inode;

/// An operation that gives [`Missing`] has changed nothing. It is tried again with those pages in `fetched`.
pub struct File<'a> {
    pub space: SpaceId,
    pub inode: &'a mut Inode,
    pub contents: &'a mut Contents,
    pub fetched: &'a Fetched,
}

impl File<'_> {
    pub fn read(&self, offset: u64, length: u64) -> Result<Answer, Missing> {
        let bytes = offset.min(self.size())..(offset + length).min(self.size());
        self.contents.read(self.space, bytes, self.fetched).map(Answer::Data)
    }

    /// Dirty pages from the kernel's cache. They change neither the size nor the times.
    pub fn write_back(&mut self, offset: u64, data: &[u8]) -> Result<Answer, Missing> {
        self.write_within_size(offset, data).map(|_| Answer::Done)
    }

    pub fn write(&mut self, offset: u64, data: &[u8]) -> Result<Answer, Missing> {
        let (end, size) = (offset + data.len() as u64, self.size());
        if end > size && self.inode.seals.contains(Seals::GROW) {
            return Ok(Answer::ShortWrite { written: self.write_within_size(offset, data)?, size });
        }
        if end > FILE_BYTES_MAX {
            return Ok(Answer::Failed(Errno::EFBIG));
        }
        self.contents.write(self.space, offset, data, self.fetched)?;
        Ok(self.modified(size.max(end)))
    }

    pub fn resize(&mut self, size: u64) -> Result<Answer, Missing> {
        if seals::forbid_size(self.inode.seals, self.size(), size) {
            return Ok(Answer::Failed(Errno::EPERM));
        }
        if size > FILE_BYTES_MAX {
            return Ok(Answer::Failed(Errno::EFBIG));
        }
        if size < self.size() {
            self.contents.zero(self.space, size..FILE_BYTES_MAX, self.fetched)?;
        }
        Ok(self.modified(size))
    }

    pub fn punch_hole(&mut self, offset: u64, length: u64) -> Result<Answer, Missing> {
        let bytes = offset.min(FILE_BYTES_MAX)..(offset + length).min(FILE_BYTES_MAX);
        self.contents.zero(self.space, bytes, self.fetched)?;
        Ok(self.modified(self.size()))
    }

    fn size(&self) -> u64 {
        self.inode.attributes.size
    }

    /// Writes the part of `data` that lies before the file's end, and returns its length.
    fn write_within_size(&mut self, offset: u64, data: &[u8]) -> Result<u32, Missing> {
        let length = self.size().saturating_sub(offset).min(data.len() as u64) as usize;
        self.contents.write(self.space, offset, &data[..length], self.fetched)?;
        Ok(length as u32)
    }

    fn modified(&mut self, size: u64) -> Answer {
        self.inode.attributes.size = size;
        self.inode.touch();
        Answer::Done
    }
}
