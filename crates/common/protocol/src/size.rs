//! Sizes as users write them: `512M`, `200G`.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub const KIB: u64 = 1 << 10;
pub const MIB: u64 = 1 << 20;
pub const GIB: u64 = 1 << 30;
const UNITS: [(char, u64); 4] = [('T', 1 << 40), ('G', GIB), ('M', MIB), ('K', KIB)];

/// A number of bytes. Units are binary.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ByteSize(pub u64);

#[derive(Debug, thiserror::Error)]
#[error("`{0}` is not a size; write a number with K, M, G or T, such as 512M")]
pub struct BadSize(String);

impl FromStr for ByteSize {
    type Err = BadSize;

    fn from_str(text: &str) -> Result<Self, BadSize> {
        let upper = text.trim().to_ascii_uppercase();
        let bare = upper.strip_suffix("IB").or(upper.strip_suffix('B')).unwrap_or(&upper);
        let (number, unit) = UNITS
            .iter()
            .find_map(|&(letter, unit)| Some((bare.strip_suffix(letter)?, unit)))
            .unwrap_or((bare, 1));
        let bytes = match number.parse::<u64>() {
            Ok(whole) => whole.checked_mul(unit),
            Err(_) => number
                .parse::<f64>()
                .ok()
                .map(|fraction| fraction * unit as f64)
                .filter(|bytes| (0.0..u64::MAX as f64).contains(bytes))
                .map(|bytes| bytes as u64),
        };
        bytes.map(ByteSize).ok_or_else(|| BadSize(text.into()))
    }
}

/// Rounds to a tenth of the largest unit that fits.
impl fmt::Display for ByteSize {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let text = match UNITS.iter().find(|(_, unit)| self.0 >= *unit) {
            Some((letter, unit)) if self.0.is_multiple_of(*unit) => format!("{}{letter}", self.0 / unit),
            Some((letter, unit)) => format!("{:.1}{letter}", self.0 as f64 / *unit as f64),
            None => self.0.to_string(),
        };
        f.pad(&text)
    }
}

/// Exact text in files that people read, and a number on the wire.
impl Serialize for ByteSize {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return serializer.serialize_u64(self.0);
        }
        match UNITS.iter().find(|(_, unit)| self.0 >= *unit && self.0.is_multiple_of(*unit)) {
            Some((letter, unit)) => serializer.collect_str(&format_args!("{}{letter}", self.0 / unit)),
            None => serializer.collect_str(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for ByteSize {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
        } else {
            u64::deserialize(deserializer).map(ByteSize)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_are_binary() {
        for (text, bytes) in [("512M", 512 * MIB), ("1.5g", 1536 * MIB), ("4096", 4096), ("2KiB", 2048)] {
            assert_eq!(text.parse::<ByteSize>().unwrap(), ByteSize(bytes));
        }
    }

    #[test]
    fn nonsense_and_overflow_are_refused() {
        for text in ["", "M", "-1G", "lots", "99999999999T", "nan"] {
            assert!(text.parse::<ByteSize>().is_err(), "{text}");
        }
    }
}
