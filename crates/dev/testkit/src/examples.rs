//! Saved examples of the types that are stored or sent, so that an accidental change of format fails a test.
//!
//! The examples are made up, to cover every field and variant. Each type has a file in this crate's folder `saved`,
//! which lists what is covered, and then the encodings in hexadecimal. `scripts/save-examples` adds to the files.

use std::collections::BTreeSet;
use std::fmt::{Display, Write};
use std::fs;
use std::path::Path;

use serde::Serialize;
use serde::de::DeserializeOwned;
use sk_protocol::codec;

use crate::Fuzzer;

/// The search for examples ends when so many values in a row have covered nothing new.
const FRUITLESS_TRIES: usize = 20_000;

/// For what is on a disk. An old example must be read whole, and written again as it was, since the release that saved
/// it must still read whatever uses nothing new.
#[track_caller]
pub fn check_stored<T: Serialize + DeserializeOwned>(name: &str) {
    check_exact::<T, _>(name, codec::encode, |bytes| codec::decode_stored(bytes));
}

/// For messages, whose readers skip new fields. An old example must be read whole.
#[track_caller]
pub fn check_sent<T: Serialize + DeserializeOwned>(name: &str) {
    check::<T>(name, codec::encode, |old| {
        codec::decode_stored::<T>(old).map(drop).map_err(|error| error.to_string())
    });
}

/// Like [`check_stored`], in any encoding.
#[track_caller]
pub fn check_exact<T: DeserializeOwned, E: Display>(
    name: &str,
    encode: impl Fn(&T) -> Vec<u8>,
    decode: impl Fn(&[u8]) -> Result<T, E>,
) {
    check(name, &encode, |old| {
        let new = encode(&decode(old).map_err(|error| error.to_string())?);
        let Some(at) = (0..old.len().max(new.len())).find(|&at| old.get(at) != new.get(at)) else {
            return Ok(());
        };
        let near = |bytes: &[u8]| {
            bytes[at.min(bytes.len())..]
                .iter()
                .take(200)
                .flat_map(|it| it.escape_ascii())
                .map(char::from)
                .collect::<String>()
        };
        Err(format!(
            "from byte {at} on it was written as\n  {}\nand is now written as\n  {}",
            near(old),
            near(&new)
        ))
    });
}

#[track_caller]
fn check<T: DeserializeOwned>(
    name: &str,
    encode: impl Fn(&T) -> Vec<u8>,
    read: impl Fn(&[u8]) -> Result<(), String>,
) {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("saved").join(format!("{name}.txt"));
    let saving = std::env::var("SAVE_EXAMPLES").ok();
    let text =
        fs::read_to_string(&path).ok().filter(|_| saving.as_deref() != Some("anew")).unwrap_or_default();
    let lines = |prefix| text.lines().filter_map(move |line: &str| line.strip_prefix(prefix));
    let mut covered: BTreeSet<_> = lines("covers ").map(String::from).collect();
    let mut examples: Vec<_> = lines("example ").map(from_hex).collect();

    let (mut fuzzer, mut uncovered, mut tries) = (Fuzzer::for_examples(), Vec::new(), 0);
    while tries < FRUITLESS_TRIES {
        let (value, parts) = fuzzer.value_with_parts::<T>();
        let known = uncovered.len();
        uncovered.extend(parts.into_iter().filter(|part| covered.insert(part.clone())));
        tries += 1;
        if uncovered.len() > known {
            examples.push(encode(&value));
            tries = 0;
        }
    }
    if let Some(part) = covered.iter().find(|part| part.contains("? ?") || part.ends_with("? ()")) {
        panic!(
            "{name} has {part}, whose inner `None` or `()` would be read as the outer `None`; use an enum"
        );
    }
    for (number, example) in examples.iter().enumerate() {
        if let Err(error) = read(example) {
            panic!(
                "the format of {name} has changed, so data from earlier builds would not be read as it was meant. \
                 CONTRIBUTING.md says what may change. Example {number}: {error}"
            );
        }
    }
    if saving.is_some() {
        let covers = covered.iter().map(|part| format!("covers {part}\n"));
        let examples = examples.iter().map(|example| format!("example {}\n", to_hex(example)));
        fs::write(path, String::from_iter(covers.chain(examples))).unwrap();
    } else {
        assert!(uncovered.is_empty(), "{name} has no example of {uncovered:#?}; run scripts/save-examples");
    }
}

fn to_hex(bytes: &[u8]) -> String {
    bytes.iter().fold(String::new(), |mut hex, byte| {
        _ = write!(hex, "{byte:02x}");
        hex
    })
}

fn from_hex(hex: &str) -> Vec<u8> {
    (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap()).collect()
}
