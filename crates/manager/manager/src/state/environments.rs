//! Keeps one copy of each environment that a user's queued jobs have.
//!
//! An environment is most of a typical submission, and a loop in a shell gives the same one to thousands.

use std::collections::BTreeMap;
use std::sync::Arc;

use sk_protocol::job::JobSpec;

use super::sizes::environment_bytes;
use super::stored::Environment;

/// For each user and environment, the number of submissions that have it.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Environments(BTreeMap<u32, BTreeMap<Arc<Environment>, usize>>);

impl Environments {
    pub fn has(&self, uid: u32, environment: &Environment) -> bool {
        self.0.get(&uid).is_some_and(|own| own.contains_key(environment))
    }

    /// Replaces the environment by the shared copy. Returns the bytes to charge, which are none if there was one.
    pub(super) fn share(&mut self, uid: u32, environment: &mut Arc<Environment>) -> usize {
        let entry = self.0.entry(uid).or_default().entry(environment.clone());
        *environment = entry.key().clone();
        let submissions = entry.or_default();
        *submissions += 1;
        if *submissions == 1 { environment_bytes(environment) } else { 0 }
    }

    /// Returns the bytes that are no longer charged.
    pub(super) fn release(&mut self, uid: u32, environment: &Environment) -> usize {
        let own = self.0.get_mut(&uid).expect("it was shared");
        let submissions = own.get_mut(environment).expect("it was shared");
        *submissions -= 1;
        if *submissions > 0 {
            return 0;
        }
        own.remove(environment);
        if own.is_empty() {
            self.0.remove(&uid);
        }
        environment_bytes(environment)
    }
}

/// `None` if the spec has no variables.
pub(super) fn take_from(spec: &mut Arc<JobSpec>) -> Option<Arc<Environment>> {
    spec.batch.as_ref().filter(|batch| !batch.program.environment.is_empty())?;
    Some(std::mem::take(&mut Arc::make_mut(spec).batch.as_mut()?.program.environment).into())
}

/// The spec as it was submitted.
pub(crate) fn put_back(spec: &Arc<JobSpec>, environment: Option<&Environment>) -> Arc<JobSpec> {
    let mut spec = spec.clone();
    if let Some(environment) = environment
        && let Some(batch) = &mut Arc::make_mut(&mut spec).batch
    {
        batch.program.environment.clone_from(environment);
    }
    spec
}
