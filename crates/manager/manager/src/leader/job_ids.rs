//! Which ids a submission may take, so that none is given again even if all managers get old disks.

use sk_protocol::ids::JobId;

use super::draft::Draft;
use crate::state::Command;

/// Large arrays take ids a little faster than the clock gives microseconds. No disks are exchanged in so short a time.
const AHEAD_OF_CLOCK_MS_MAX: u64 = 100;

#[derive(Clone, Copy, Debug)]
pub enum JobIds {
    /// The storage nodes know that ids up to `last` may be in use. Earlier leaders had announced those up to `earlier`.
    Announced { earlier: JobId, last: JobId },
    /// The storage nodes cannot be told, so the ids are the clock's microseconds, which do not come again.
    FromClock,
    /// None, since the managers' disks are nearly full. A repeat of an earlier submission still gets its answer.
    NoRoom,
}

/// Moves the next id on as far as it must. Returns whether that many jobs then fit in `ids`.
pub(super) fn prepare(draft: &mut Draft, ids: JobIds, jobs: u64) -> Result<bool, String> {
    let given = draft.state().high_water().job;
    match ids {
        JobIds::Announced { earlier, last } => {
            if given < earlier {
                draft.decide(Command::SkipJobIds { last: earlier });
            }
            Ok(given.max(earlier).0 + jobs <= last.0)
        }
        JobIds::NoRoom => {
            Err("the managers' disks have no room for a longer queue; cancel some jobs, or free space there"
                .into())
        }
        // A new era leaps past the clock.
        JobIds::FromClock if given.0 / 1000 > draft.now().0 + AHEAD_OF_CLOCK_MS_MAX => Err(
            "no job id can be given until the storage nodes answer; `splitkernel status` shows how they are"
                .into(),
        ),
        JobIds::FromClock => {
            draft.decide(Command::LeapJobIds);
            Ok(true)
        }
    }
}
