//! A program's arguments and environment as plain bytes, for `#[serde(with)]`.
//!
//! Serde's own encoding names the platform in each word, so what Linux can execute might not fit in a user's message.

use std::ffi::OsString;
use std::os::unix::ffi::{OsStrExt, OsStringExt};

use serde::{Deserialize, Deserializer, Serializer};

pub fn serialize<S: Serializer>(words: &[OsString], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(words.iter().map(|word| word.as_bytes()))
}

pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<OsString>, D::Error> {
    Ok(Vec::deserialize(deserializer)?.into_iter().map(OsString::from_vec).collect())
}

pub mod pairs {
    use super::*;

    type Pair = (OsString, OsString);

    pub fn serialize<S: Serializer>(pairs: &[Pair], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(pairs.iter().map(|(key, value)| (key.as_bytes(), value.as_bytes())))
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<Pair>, D::Error> {
        let pair = |(key, value)| (OsString::from_vec(key), OsString::from_vec(value));
        Ok(Vec::deserialize(deserializer)?.into_iter().map(pair).collect())
    }
}
