//! Checkpoints that outlive their compute node.
//!
//! A checkpoint belongs to one [stay](crate::job::VirtualNode::stay), and goes by that stay's
//! [`JobKey`](crate::memory::JobKey). Its pages are on the memory nodes and its files in the names group. They are kept
//! for as long as [the view](crate::view::RackView::checkpoints) lists the key.

use serde::{Deserialize, Serialize};

use crate::page::SpaceId;
use crate::timestamp::Timestamp;
use crate::typed_number;

/// Why a job begins again if its output cannot be cut back. `kept` says which of its `-o` and `-e` files it must then not empty.
///
/// Managers store this text and compare it later, so never reword it.
pub fn mingled_output_reason(kept: [bool; 2]) -> String {
    let place = match kept {
        [true, false] => " in its output file",
        [false, true] => " in its error file",
        _ => "",
    };
    format!("what it has printed since its checkpoint must stay among others' lines{place}")
}

const KEPT_BIT: u64 = 1 << 63;
const GENERATION_SHIFT: u32 = 54;
const TAG_BITS: u64 = KEPT_BIT | 0xff << GENERATION_SHIFT;

/// When a batch job that may be requeued gets standby checkpoints.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Schedule {
    #[default]
    Default,
    Never,
    Every {
        seconds: u64,
    },
}

/// When a job's standby checkpoint was taken, or else why it has none.
pub type Protection = Result<Timestamp, String>;

typed_number! {
    /// Tells one stay's checkpoints apart on the memory nodes. It wraps around, since few are kept at once.
    Generation(u8)
}

impl Generation {
    /// The checkpoint of a job that is being moved or is suspended. A full node may drop any other.
    pub const PINNED: Self = Self(u8::MAX);

    /// That of the standby checkpoint which follows this one.
    pub fn next(self) -> Self {
        Self(self.0.wrapping_add(1) % Self::PINNED.0)
    }

    /// The name of this checkpoint's copy of a live space.
    pub fn copy_of(self, space: SpaceId) -> SpaceId {
        SpaceId(space.0 | KEPT_BIT | u64::from(self.0) << GENERATION_SHIFT)
    }

    /// Gives nothing for a space that is not this checkpoint's.
    pub fn original_of(self, space: SpaceId) -> Option<SpaceId> {
        Some(SpaceId(space.0 & !TAG_BITS)).filter(|&original| self.copy_of(original) == space)
    }

    /// A space with an empty layout, which shows that a group has the checkpoint even if it has none of its pages.
    pub fn marker(self) -> SpaceId {
        self.copy_of(SpaceId(!TAG_BITS))
    }
}

impl SpaceId {
    /// Whether it belongs to a checkpoint, and not to the running job.
    pub fn is_kept(self) -> bool {
        self.0 & KEPT_BIT != 0
    }
}
