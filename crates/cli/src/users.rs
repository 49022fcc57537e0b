//! Users by name, as this machine knows them.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use nix::unistd::User;
use parking_lot::Mutex;
use sk_protocol::job;

/// A look-up may go over the network, and a list may have thousands of jobs.
static NAMES: Mutex<BTreeMap<u32, String>> = Mutex::new(BTreeMap::new());

/// The number, for a user without a name.
pub fn name_of(uid: u32) -> String {
    let look_up = || User::from_uid(uid.into()).ok().flatten().map_or(uid.to_string(), |user| user.name);
    NAMES.lock().entry(uid).or_insert_with(look_up).clone()
}

/// Takes a name or a number.
pub fn uid_of(user: &str) -> Result<u32> {
    let named = User::from_name(user).ok().flatten().map(|user| user.uid.as_raw());
    named.or(user.parse().ok()).with_context(|| format!("there is no user {user}"))
}

pub fn caller() -> Result<job::User> {
    Ok(job::User {
        uid: rustix::process::getuid().as_raw(),
        gid: rustix::process::getgid().as_raw(),
        groups: rustix::process::getgroups()?.iter().map(|group| group.as_raw()).collect(),
    })
}
