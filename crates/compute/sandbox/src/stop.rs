//! Why the rack ends a job.

use serde::{Deserialize, Serialize};
use sk_protocol::job::JobState;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Stop {
    pub state: JobState,
    pub reason: String,
}
