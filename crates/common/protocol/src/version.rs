//! Versions of the protocol: those that a build speaks, the one that a link agrees on, and the rack's own.
//!
//! The rack's version ([`RackView::version`](crate::view::RackView::version)) rises once every node runs a build that
//! speaks the new one, and older builds are refused from then on. So whatever an older build would misread must wait
//! for it, with [`Version::require`].

use std::fmt;

use serde::{Deserialize, Serialize};

/// Versions 11 to 14 are no longer spoken, but a stored log's entries are applied by the rules of their own version.
///
/// 14. Stricter rules for commits, quotas and the queue.
/// 15. One sandbox for a job on each of its nodes, and lost ranges and reserved room in files.
/// 16. Jobs whose memory grows, records of steps, memory nodes that return, and changes of files in bulk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version(pub u32);

/// The range includes the newest version of the release before, so that a rack can run both.
const SPOKEN: Versions = Versions { oldest: Version(15), newest: Version(16) };

/// Stands before the two versions in the binary. Tests make an older or a newer build by changing those in a copy.
pub const MARK: [u8; 24] = *b"splitkernel's versions:\0";

#[repr(C)]
struct Marked([u8; 24], u32, u32);

static MARKED: Marked = Marked(MARK, SPOKEN.oldest.0, SPOKEN.newest.0);

impl Version {
    /// The first with named fields, and a range in the handshake. Every log begins at it.
    pub const FIRST: Self = Self(11);

    /// Called on the rack's version, before anything is sent or stored that only builds of version `since` understand.
    pub fn require(self, since: Self, feature: &str) -> Result<(), String> {
        if self >= since {
            return Ok(());
        }
        Err(format!(
            "{feature} needs protocol version {since}, and the rack is still at {self}; `splitkernel status` shows what \
             its upgrade waits for"
        ))
    }
}

impl Default for Version {
    fn default() -> Self {
        Self::FIRST
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// A range, with both its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    pub oldest: Version,
    pub newest: Version,
}

impl Versions {
    pub fn of_this_build() -> Self {
        let Marked(_, oldest, newest) = std::hint::black_box(&MARKED);
        Self { oldest: Version(*oldest), newest: Version(*newest) }
    }

    /// The versions that both speak, or else which of the two needs an upgrade.
    pub fn shared_with(self, theirs: Self, peer: impl fmt::Display) -> Result<Self, String> {
        if theirs.oldest > self.newest {
            Err(format!(
                "{peer} needs protocol version {} or later, and this build's newest is {}; install the rack's release here",
                theirs.oldest, self.newest
            ))
        } else if theirs.newest < self.oldest {
            Err(format!(
                "{peer} speaks only up to protocol version {}, and {} or later is needed here; upgrade it first, and skip no \
                 release",
                theirs.newest, self.oldest
            ))
        } else {
            Ok(Self { oldest: self.oldest.max(theirs.oldest), newest: self.newest.min(theirs.newest) })
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feature_waits_for_the_racks_version() {
        let refusal = Version(14).require(Version(15), "a feature").unwrap_err();
        assert!(refusal.starts_with("a feature needs protocol version 15, and the rack is still at 14"));
        assert_eq!(Version(15).require(Version(15), "a feature"), Ok(()));
    }
}
