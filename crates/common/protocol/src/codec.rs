//! The encoding of what is sent or stored: MessagePack, with the names of fields and variants.
//!
//! A reader skips a field that it does not know, and fills in a missing one that is an `Option` or has
//! `#[serde(default)]`. A variant that it does not know is an error that names it. Tuples are positional, and so
//! cannot gain a field.
//!
//! MessagePack has one `nil`, so `Some(None)` and `Some(())` would be read as `None`. Use an enum for those.
//!
//! [`encode_to`] and [`decode`] are `#[inline(never)]`, because a crate then reuses the copy that a dependency has
//! compiled for the same type. Otherwise each compiles serde's code for every message again. See journal/quick-loop.md.

mod strict;

use std::io::{self, Write};

use rmp_serde::config::BytesMode;
use serde::{Deserialize, Serialize};

use crate::reason::shortened;

/// Far deeper than any of our types. Skipping an unknown field recurses as deep as its sender likes.
const DEPTH_MAX: usize = 64;

/// The bytes are damaged, or were written by a newer build.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot decode {expected}: {cause}")]
pub struct DecodeError {
    expected: &'static str,
    cause: String,
}

impl DecodeError {
    fn of<T>(cause: impl ToString) -> Self {
        // The cause may quote a name of any length from the input.
        Self { expected: std::any::type_name::<T>(), cause: shortened(cause.to_string()) }
    }
}

impl From<DecodeError> for io::Error {
    fn from(error: DecodeError) -> Self {
        Self::new(io::ErrorKind::InvalidData, error)
    }
}

/// Fails if the writer does, or if serde refuses the value, as it does a `PathBuf` that is not UTF-8.
#[inline(never)]
pub fn encode_to<T: Serialize + ?Sized>(value: &T, writer: impl Write) -> io::Result<()> {
    // This mode writes a `Vec<u8>` or an `OsString` as bytes, and not as an array of numbers.
    let serializer = rmp_serde::Serializer::new(writer).with_struct_map();
    value.serialize(&mut serializer.with_bytes(BytesMode::ForceIterables)).map_err(io::Error::other)
}

/// For plain data, which serde cannot refuse. Paths need [`crate::path_bytes`] to be that.
pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(256);
    encode_to(value, &mut bytes).expect("it is plain data");
    bytes
}

/// The length that [`encode`] would give, without the memory. A value that serde refuses is too large for any bound.
pub fn encoded_bytes<T: Serialize + ?Sized>(value: &T) -> usize {
    struct Counter(usize);

    impl Write for Counter {
        fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
            self.0 += bytes.len();
            Ok(bytes.len())
        }

        fn flush(&mut self) -> io::Result<()> {
            Ok(())
        }
    }

    let mut counter = Counter(0);
    encode_to(value, &mut counter).map_or(usize::MAX, |()| counter.0)
}

/// Decodes a value that takes all of `bytes`. A length in the input is never trusted beyond the bytes that follow it.
#[inline(never)]
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    match decode_first(bytes)? {
        (value, true) => Ok(value),
        (_, false) => Err(DecodeError::of::<T>("more bytes follow its end")),
    }
}

/// Like [`decode`], for what has been stored. A field that this build does not know is refused too, since skipping it
/// would drop it from the next snapshot, or apply a command otherwise than a newer replica does.
pub fn decode_stored<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    struct Whole<T>(T);

    impl<'de, T: Deserialize<'de>> Deserialize<'de> for Whole<T> {
        fn deserialize<D: serde::Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
            T::deserialize(strict::Strict(deserializer)).map(Self)
        }
    }

    decode(bytes).map(|Whole(value)| value).map_err(|error| DecodeError::of::<T>(error.cause))
}

/// For `skip_serializing_if`. A stored field that is added later is not written while it has its default, so that the
/// release before it can still read what does not use it.
pub fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Decodes the value at the start of a block of a fixed size.
pub fn decode_padded<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<T, DecodeError> {
    decode_first(bytes).map(|(value, _)| value)
}

/// Also says whether the value took all the bytes.
fn decode_first<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Result<(T, bool), DecodeError> {
    use rmp_serde::decode::Error;

    let mut deserializer = rmp_serde::Deserializer::from_read_ref(bytes);
    deserializer.set_max_depth(DEPTH_MAX);
    let value = T::deserialize(&mut deserializer).map_err(|error| match error {
        Error::InvalidMarkerRead(_) | Error::InvalidDataRead(_) => DecodeError::of::<T>("it is cut short"),
        error => DecodeError::of::<T>(error),
    })?;
    // The library does not tell its position, but reading one more marker fails in this way only at the end.
    Ok((value, matches!(bool::deserialize(&mut deserializer), Err(Error::InvalidMarkerRead(_)))))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;
    use std::ffi::OsString;
    use std::os::unix::ffi::OsStringExt;

    use super::*;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum Old {
        Start { job: u64 },
    }

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    enum New {
        Suspend,
        Start {
            #[serde(default)]
            nodes: Vec<String>,
            job: u64,
            hint: Option<u8>,
        },
    }

    fn failure<'a, T: Deserialize<'a> + std::fmt::Debug>(bytes: &'a [u8]) -> String {
        decode::<T>(bytes).unwrap_err().to_string()
    }

    #[test]
    fn an_old_reader_skips_new_fields_and_a_new_reader_fills_them_in() {
        let new = New::Start { nodes: vec!["compute-0".into()], job: 7, hint: Some(1) };
        assert_eq!(decode(&encode(&new)), Ok(Old::Start { job: 7 }));
        let filled_in = New::Start { nodes: Vec::new(), job: 7, hint: None };
        assert_eq!(decode(&encode(&Old::Start { job: 7 })), Ok(filled_in));
    }

    #[test]
    fn a_stored_field_that_is_unknown_is_refused() {
        let nested =
            BTreeMap::from([(u128::MAX, vec![Some(New::Start { nodes: Vec::new(), job: 7, hint: None })])]);
        assert_eq!(decode_stored(&encode(&nested)).as_ref(), Ok(&nested));
        let refusal =
            decode_stored::<BTreeMap<u128, Vec<Option<Old>>>>(&encode(&nested)).unwrap_err().to_string();
        assert!(refusal.contains("unknown field `nodes`"), "{refusal}");
        assert!(decode_stored::<New>(&encode(&Old::Start { job: 7 })).is_ok());
    }

    #[test]
    fn an_error_names_the_type_and_the_cause() {
        let unknown = failure::<Old>(&encode(&New::Suspend));
        assert!(unknown.contains("Old") && unknown.contains("unknown variant `Suspend`"), "{unknown}");
        let whole = encode(&Old::Start { job: u64::MAX });
        for length in 0..whole.len() {
            assert!(failure::<Old>(&whole[..length]).contains("cut short"), "{length}");
        }
        for extra in [0x00, 0xC3, 0xCF, 0xDD] {
            let padded = [&whole[..], &[extra]].concat();
            assert!(failure::<Old>(&padded).contains("more bytes follow"));
            assert_eq!(decode_padded(&padded), Ok(Old::Start { job: u64::MAX }));
        }
        assert!(failure::<Old>(&encode(&"x".repeat(1 << 20))).len() < 2000);
    }

    #[test]
    fn bytes_take_one_byte_each() {
        let value = (vec![0xFF_u8; 1000], OsString::from_vec(vec![0xFE; 1000]), u128::MAX);
        let bytes = encode(&value);
        assert!(bytes.len() < 2040, "{}", bytes.len());
        assert_eq!(encoded_bytes(&value), bytes.len());
        assert_eq!(decode(&bytes), Ok(value));
    }

    #[test]
    fn hostile_depths_and_lengths_are_refused() {
        let nested = [b"\x81\xA5Start\x81\xA1x".as_slice(), &[0x91; 1 << 20]].concat();
        assert!(failure::<Old>(&nested).contains("depth"));
        // An array and a run of bytes that each claim four billion items.
        for marker in [0xDD, 0xC6] {
            assert!(failure::<Vec<[u64; 32]>>(&[marker, 0xFF, 0xFF, 0xFF, 0xFF]).contains("cut short"));
        }
    }
}
