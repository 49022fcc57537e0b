//! Lists of CPUs, written as Linux writes them: `0-3,8`.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result};
use sk_sys::cpus;

/// Never empty.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cpus(BTreeSet<usize>);

impl Cpus {
    pub fn allowed() -> Result<Self> {
        Ok(Self(cpus::allowed()?.into_iter().collect()))
    }

    pub fn online() -> Result<Self> {
        std::fs::read_to_string("/sys/devices/system/cpu/online")
            .map_or_else(|_| Self::allowed(), |text| text.parse())
    }

    pub fn without(&self, others: &Self) -> Option<Self> {
        Some(Self(&self.0 - &others.0)).filter(|rest| !rest.0.is_empty())
    }

    /// Binds only the calling thread and those that it starts later.
    pub fn confine_this_process(&self) -> Result<()> {
        cpus::confine_to(self.0.iter().copied())
            .with_context(|| format!("cannot use the CPUs {self}; choose others"))
    }
}

impl FromStr for Cpus {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let list = cpus::parse_list(text)
            .with_context(|| format!("`{text}` is not a list of CPUs such as 0-3,8"))?;
        Ok(Self(list.into_iter().collect()))
    }
}

impl fmt::Display for Cpus {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&cpus::format_list(self.0.iter().copied()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lists_read_and_print_as_in_linux() {
        assert_eq!("8,0-2,3".parse::<Cpus>().unwrap().to_string(), "0-3,8");
        for text in ["", "3-1", "a", "0-99999999"] {
            assert!(text.parse::<Cpus>().is_err(), "{text}");
        }
    }
}
