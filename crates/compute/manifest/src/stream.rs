//! The checkpoint file: a version, and then values in frames, each with its length and checksum.
//!
//! The values are, in order: the `PagerState`, the `Manifest`, the `SharedTree`, the table of the shared objects, and
//! for each live process the contents of its unpaged ranges and then, unless it is light, its table.

use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, Write};

use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::codec;

use crate::{Manifest, hash};

/// An upgrade moves jobs from the last release to this one, so a new field needs a default that is right for old files.
/// The last release declines a job from this one.
const VERSION: u32 = 2;
const OLDEST_VERSION: u32 = 1;
const FRAME_BYTES_MAX: u64 = 64 << 20;
const BUFFER_BYTES: usize = 256 << 10;

pub struct Writer(BufWriter<Box<dyn Write + Send>>);

impl Writer {
    pub fn new(sink: impl Write + Send + 'static) -> io::Result<Self> {
        let mut writer = Self(BufWriter::with_capacity(BUFFER_BYTES, Box::new(sink)));
        writer.write(&VERSION).map(|()| writer)
    }

    pub fn write(&mut self, value: &impl Serialize) -> io::Result<()> {
        self.write_bytes(&codec::encode(value))
    }

    pub fn write_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        check_length(bytes.len() as u64)?;
        self.0.write_all([bytes.len() as u64, hash(bytes)].map(u64::to_le_bytes).as_flattened())?;
        self.0.write_all(bytes)
    }

    pub fn finish(mut self) -> io::Result<()> {
        self.0.flush()
    }
}

trait Source: Read + Seek + Send {}

impl<T: Read + Seek + Send> Source for T {}

pub struct Reader(BufReader<Box<dyn Source>>);

/// Where a frame begins.
#[derive(Clone, Copy)]
pub struct Place(u64);

impl Reader {
    pub fn new(source: impl Read + Seek + Send + 'static) -> io::Result<Self> {
        let mut reader = Self(BufReader::with_capacity(BUFFER_BYTES, Box::new(source)));
        match reader.read()? {
            OLDEST_VERSION..=VERSION => Ok(reader),
            other => Err(invalid(format!(
                "the checkpoint has version {other}, and this build reads up to {VERSION}"
            ))),
        }
    }

    pub fn read<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        Ok(codec::decode_stored(&self.read_bytes()?)?)
    }

    pub fn read_manifest(&mut self) -> io::Result<Manifest> {
        let manifest: Manifest = self.read()?;
        manifest.check().map_err(|flaw| invalid(flaw.to_string()))?;
        Ok(manifest)
    }

    pub fn place(&mut self) -> io::Result<Place> {
        self.0.stream_position().map(Place)
    }

    pub fn go_to(&mut self, Place(offset): Place) -> io::Result<()> {
        let Place(present) = self.place()?;
        self.0.seek_relative(offset as i64 - present as i64)
    }

    pub fn skip(&mut self, frames: u64) -> io::Result<()> {
        (0..frames)
            .try_for_each(|_| self.read_header().and_then(|[length, _]| self.0.seek_relative(length as i64)))
    }

    /// Gives a frame's length and checksum.
    fn read_header(&mut self) -> io::Result<[u64; 2]> {
        let mut header = [[0; 8]; 2];
        self.0.read_exact(header.as_flattened_mut())?;
        let header @ [length, _] = header.map(u64::from_le_bytes);
        check_length(length).map(|()| header)
    }

    pub fn read_bytes(&mut self) -> io::Result<Vec<u8>> {
        let [length, checksum] = self.read_header()?;
        let mut bytes = vec![0; length as usize];
        self.0.read_exact(&mut bytes)?;
        if hash(&bytes) == checksum { Ok(bytes) } else { Err(invalid("the checkpoint is damaged".into())) }
    }
}

fn check_length(bytes: u64) -> io::Result<()> {
    match bytes {
        ..=FRAME_BYTES_MAX => Ok(()),
        _ => Err(invalid(format!("a part of the checkpoint takes over {} MiB", FRAME_BYTES_MAX >> 20))),
    }
}

fn invalid(reason: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, reason)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::check::tests::example;

    fn file_of(manifest: &Manifest) -> Vec<u8> {
        let (mut source, sink) = io::pipe().unwrap();
        let mut writer = Writer::new(sink).unwrap();
        writer.write(manifest).unwrap();
        writer.finish().unwrap();
        let mut bytes = Vec::new();
        source.read_to_end(&mut bytes).unwrap();
        bytes
    }

    fn load(bytes: Vec<u8>) -> io::Result<Manifest> {
        Reader::new(io::Cursor::new(bytes))?.read_manifest()
    }

    #[test]
    fn a_checkpoint_that_is_damaged_or_cut_short_anywhere_is_refused() {
        let whole = file_of(&example());
        assert_eq!(load(whole.clone()).unwrap(), example());
        for place in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[place] ^= 0x10;
            assert!(load(damaged).is_err() && load(whole[..place].to_vec()).is_err(), "at {place}");
        }
    }

    #[test]
    fn a_manifest_is_checked_as_it_is_read() {
        assert!(load(file_of(&Manifest::default())).unwrap_err().to_string().contains("first process"));
    }
}
