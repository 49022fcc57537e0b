//! How large a job's records are. Only the leader acts on these numbers, so replicas need not agree on them.

use sk_protocol::codec::encoded_bytes;
use sk_protocol::job::{Dependency, JobSpec, Program};

use super::stored::Environment;

/// An item of a list may be encoded in two bytes, and takes a few times this in memory.
const ITEM_BYTES: usize = 16;

/// What a spec counts for against the bounds of the queue and the history.
pub fn charged_bytes(spec: &JobSpec) -> usize {
    let words =
        |program: &Program| program.arguments.len() + program.environment.len() + program.limits.len();
    let items =
        2 * spec.dependency.conditions.len() + spec.batch.as_ref().map_or(0, |batch| words(&batch.program));
    encoded_bytes(spec).max(items * ITEM_BYTES)
}

pub fn environment_bytes(environment: &Environment) -> usize {
    encoded_bytes(environment).max(environment.len() * ITEM_BYTES)
}

/// The part of a spec that is worth keeping once its jobs have ended.
pub fn summary(spec: &JobSpec) -> JobSpec {
    let mut summary = spec.clone();
    summary.dependency = Dependency::default();
    summary.user.groups = Vec::new();
    if let Some(batch) = &mut summary.batch {
        (batch.program.arguments, batch.program.environment, batch.array) = (Vec::new(), Vec::new(), None);
        batch.script = None;
    }
    summary
}
