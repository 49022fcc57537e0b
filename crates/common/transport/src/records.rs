//! The encryption of bulk links: one pass of AES-GCM between the caller's memory and the socket's buffer.
//!
//! A record is its length in two bytes, a tag, and at most a page of ciphertext. No record spans two of the
//! writer's slices, so a page can be decrypted straight into its place. As in TLS 1.3, each direction has its own
//! secret, the nonce counts the records, and keys change before they wear out. The secrets are exported from the
//! link's TLS session (RFC 8446, section 7.5).

use std::io::{self, ErrorKind, IoSlice, IoSliceMut, Read, Write};
use std::ops::Range;

use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};
use rustls::Connection;
use sk_sys::buffer::prefetch;

const RECORD_BYTES: usize = 4096;
const LENGTH_BYTES: usize = 2;
const HEADER_BYTES: usize = LENGTH_BYTES + 16;
/// 64 GiB, which is a sixth of what TLS 1.3 allows.
const RECORDS_PER_KEY: u64 = if cfg!(test) { 16 } else { 1 << 24 };
/// The most ciphertext that one half holds. It stays in the core's own cache.
const BUFFER_BYTES: usize = 64 * (HEADER_BYTES + RECORD_BYTES) + 4096;

pub(crate) struct Secrets {
    incoming: [u8; 32],
    outgoing: [u8; 32],
}

impl Secrets {
    pub fn export(tls: &Connection) -> io::Result<Self> {
        let export = |sender: &[u8]| {
            tls.export_keying_material([0; 32], b"EXPORTER-splitkernel-records", Some(sender))
                .map_err(io::Error::other)
        };
        let (client, server) = (export(b"client")?, export(b"server")?);
        Ok(match tls {
            Connection::Client(_) => Self { incoming: server, outgoing: client },
            Connection::Server(_) => Self { incoming: client, outgoing: server },
        })
    }

    pub fn into_halves(self) -> (RecordReader, RecordWriter) {
        let (incoming, outgoing) = (Keys::new(&self.incoming), Keys::new(&self.outgoing));
        (
            RecordReader { keys: incoming, buffer: Vec::new(), plain: 0..0, sealed: 0..0, has_failed: false },
            RecordWriter { keys: outgoing, buffer: Vec::new(), unsent: 0..0 },
        )
    }
}

/// Those of one direction.
struct Keys {
    secret: Prk,
    current: Option<LessSafeKey>,
    records: u64,
}

impl Keys {
    fn new(secret: &[u8]) -> Self {
        Self { secret: Prk::new_less_safe(HKDF_SHA256, secret), current: None, records: 0 }
    }

    fn for_next_record(&mut self) -> (&LessSafeKey, Nonce) {
        let (record, mut nonce) = (self.records.to_le_bytes(), [0; 12]);
        nonce[..8].copy_from_slice(&record);
        self.current.take_if(|_| self.records.is_multiple_of(RECORDS_PER_KEY));
        self.records += 1;
        let derive =
            || LessSafeKey::new(self.secret.expand(&[&record], &AES_128_GCM).expect("a key is short").into());
        (self.current.get_or_insert_with(derive), Nonce::assume_unique_for_key(nonce))
    }
}

pub(crate) struct RecordReader {
    keys: Keys,
    buffer: Vec<u8>,
    /// What is left of a record that was decrypted in the buffer, since it did not fit the caller's slice.
    plain: Range<usize>,
    sealed: Range<usize>,
    has_failed: bool,
}

impl RecordReader {
    pub fn has_buffered(&self) -> bool {
        !self.plain.is_empty() || self.next_length().is_some()
    }

    pub fn read(&mut self, mut socket: impl Read, slices: &mut [IoSliceMut]) -> io::Result<usize> {
        let wanted: usize = slices.iter().map(|slice| slice.len()).sum();
        while wanted > 0 && !self.has_buffered() && !self.has_failed {
            if self.receive(&mut socket, wanted)? == 0 {
                return if self.sealed.is_empty() { Ok(0) } else { Err(ErrorKind::UnexpectedEof.into()) };
            }
        }
        let mut filled = 0;
        for slice in slices {
            let mut rest = &mut **slice;
            while !rest.is_empty() && self.has_buffered() && !self.has_failed {
                let length = self.take(rest);
                (filled, rest) = (filled + length, &mut rest[length..]);
            }
        }
        if self.has_failed {
            return Err(io::Error::new(ErrorKind::InvalidData, "a record was damaged or forged"));
        }
        Ok(filled)
    }

    /// Takes little more than is wanted, so that an idle link's buffer stays small.
    fn receive(&mut self, mut socket: impl Read, wanted: usize) -> io::Result<usize> {
        self.buffer.copy_within(self.sealed.clone(), 0);
        self.sealed = 0..self.sealed.len();
        let records = wanted.min(BUFFER_BYTES).div_ceil(RECORD_BYTES);
        let end = (records * (HEADER_BYTES + RECORD_BYTES) + HEADER_BYTES).min(BUFFER_BYTES);
        self.buffer.resize(end.max(self.buffer.len()), 0);
        let length = socket.read(&mut self.buffer[self.sealed.end..end])?;
        self.sealed.end += length;
        Ok(length)
    }

    /// That of the next record, if all of it is here. A length that is too great will fail the tag.
    fn next_length(&self) -> Option<usize> {
        let length = u16::from_le_bytes(*self.buffer[self.sealed.clone()].first_chunk()?);
        Some(usize::from(length).min(RECORD_BYTES))
            .filter(|length| HEADER_BYTES + length <= self.sealed.len())
    }

    fn take(&mut self, into: &mut [u8]) -> usize {
        if self.plain.is_empty() {
            let length = self.next_length().expect("something is buffered");
            let record = &mut self.buffer[self.sealed.start..][..HEADER_BYTES + length];
            self.sealed.start += record.len();
            let (header, body) = record.split_at_mut(HEADER_BYTES);
            let (claimed, tag) = header.split_at(LENGTH_BYTES);
            let (key, nonce) = self.keys.for_next_record();
            if let Some(into) = into.get_mut(..length) {
                self.has_failed =
                    key.open_separate_gather(nonce, Aad::from(claimed), body, tag, into).is_err();
                return length;
            }
            self.has_failed = key.open_in_place_separate_tag(nonce, Aad::from(claimed), tag, body).is_err();
            self.plain = self.sealed.start - length..self.sealed.start;
        }
        let length = self.plain.len().min(into.len());
        into[..length].copy_from_slice(&self.buffer[self.plain.start..][..length]);
        self.plain.start += length;
        length
    }
}

pub(crate) struct RecordWriter {
    keys: Keys,
    buffer: Vec<u8>,
    unsent: Range<usize>,
}

impl RecordWriter {
    pub fn needs_flush(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn write(&mut self, mut socket: impl Write, slices: &[IoSlice]) -> io::Result<usize> {
        self.flush(&mut socket)?;
        let mut taken = 0;
        let mut records = slices.iter().flat_map(|slice| slice.chunks(RECORD_BYTES)).peekable();
        while let Some(plain) = records.next() {
            let end = self.unsent.end + HEADER_BYTES + plain.len();
            if end > BUFFER_BYTES {
                break;
            }
            // Memory is slower than the cipher, so the next page loads while this one is encrypted.
            prefetch(records.peek().copied().unwrap_or_default());
            self.buffer.resize(end.max(self.buffer.len()), 0);
            let (header, body) = self.buffer[self.unsent.end..end].split_at_mut(HEADER_BYTES);
            let (length, tag) = header.split_at_mut(LENGTH_BYTES);
            length.copy_from_slice(&(plain.len() as u16).to_le_bytes());
            let (key, nonce) = self.keys.for_next_record();
            key.seal_out_of_place_scatter(nonce, Aad::from(length), plain, body, &[], tag)
                .expect("the lengths agree");
            (self.unsent.end, taken) = (end, taken + plain.len());
        }
        match self.flush(socket) {
            Err(error) if error.kind() != ErrorKind::WouldBlock => Err(error),
            _ => Ok(taken),
        }
    }

    pub fn flush(&mut self, mut socket: impl Write) -> io::Result<()> {
        while self.needs_flush() {
            match socket.write(&self.buffer[self.unsent.clone()]) {
                Ok(length) => self.unsent.start += length,
                Err(error) if error.kind() == ErrorKind::Interrupted => {}
                Err(error) => return Err(error),
            }
        }
        self.unsent = 0..0;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn halves() -> (RecordReader, RecordWriter) {
        Secrets { incoming: [1; 32], outgoing: [1; 32] }.into_halves()
    }

    fn seal(messages: &[Vec<u8>]) -> Vec<u8> {
        let (mut writer, mut wire) = (halves().1, Vec::new());
        let mut slices: Vec<_> = messages.iter().map(|message| IoSlice::new(message)).collect();
        let mut slices = &mut slices[..];
        while !slices.is_empty() {
            let taken = writer.write(&mut wire, slices).unwrap();
            IoSlice::advance_slices(&mut slices, taken);
        }
        wire
    }

    /// Each step has at most so many bytes arrive, and reads into two slices of these lengths.
    fn open(mut wire: &[u8], steps: &[(u64, usize, usize)]) -> io::Result<Vec<u8>> {
        struct Trickle<'a, 'b>(&'a mut &'b [u8], u64);
        impl Read for Trickle<'_, '_> {
            fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
                self.0.take(self.1).read(into)
            }
        }
        let (mut reader, mut plain) = (halves().0, Vec::new());
        for &(arriving, first, second) in steps.iter().cycle() {
            let mut room = vec![0; first + second];
            let (first, second) = room.split_at_mut(first);
            match reader.read(Trickle(&mut wire, arriving), &mut [first, second].map(IoSliceMut::new))? {
                0 => break,
                length => plain.extend(&room[..length]),
            }
        }
        Ok(plain)
    }

    proptest! {
        #[test]
        fn bytes_come_through_however_they_are_cut_up(
            lengths in prop::collection::vec(prop_oneof![0..20usize, Just(4096), 0..200_000usize], 1..10),
            steps in prop::collection::vec((1..100_000u64, 0..9000usize, 1..9000usize), 1..10),
        ) {
            let messages: Vec<Vec<u8>> = lengths.iter().map(|&length| (0..length).map(|at| (at % 251) as u8).collect()).collect();
            prop_assert!(open(&seal(&messages), &steps).unwrap() == messages.concat());
        }
    }

    #[test]
    fn a_changed_cut_repeated_or_missing_record_is_an_error() {
        let (wire, steps) = (seal(&[vec![7; 10], vec![7; 10], vec![7; 4096]]), [(9999, 3, 5000)]);
        assert!(!wire.windows(8).any(|bytes| bytes == [7; 8]));
        for index in 0..wire.len() {
            let mut changed = wire.clone();
            changed[index] ^= 0x40;
            assert!(open(&changed, &steps).is_err());
        }
        let first = HEADER_BYTES + 10;
        for wrong in [&wire[..wire.len() - 1], &wire[first..], &wire[..first].repeat(2)] {
            assert!(open(wrong, &steps).is_err());
        }
    }
}
