//! Empties the scratch folders that were too large to remove at once.

use std::time::{Duration, SystemTime};

use super::Replica;
use crate::names::Command;

const TICK: Duration = Duration::from_millis(500);

pub async fn run(replica: &Replica) {
    loop {
        tokio::time::sleep(TICK).await;
        while replica.group.read_local(|names| names.tree().first_discarded().is_some())
            && let Ok(Ok(_)) =
                replica.group.propose(&Command::PruneScratch { now: SystemTime::now().into() }).await
        {
        }
    }
}
