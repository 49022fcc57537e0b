//! Slurm's `--mail-user` and `--mail-type`. The rack sends nothing itself, but tells the operator's `on_end` program.

use serde::{Deserialize, Serialize};

use super::state::JobState;
use crate::version::Version;

const RECIPIENTS_BYTES_MAX: usize = 512;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Mail {
    /// With commas between them.
    pub recipients: String,
    pub on_end: bool,
    pub on_failure: bool,
    pub on_timeout: bool,
    /// Otherwise an array gets one mail, when its last task has ended.
    pub for_each_task: bool,
}

impl Mail {
    /// An older manager could not store it.
    pub const SINCE: Version = Version(16);

    pub fn is_wanted_for(&self, state: JobState) -> bool {
        self.on_end
            || (self.on_failure && state != JobState::Completed)
            || (self.on_timeout && state == JobState::Timeout)
    }

    /// A script of root's passes them to a mailer, which must not take one for an option, a file or a command.
    pub fn check(&self) -> Result<(), String> {
        let is_fit = |recipient: &str| {
            recipient.starts_with(|it: char| it.is_ascii_alphanumeric())
                && recipient.chars().all(|it| it.is_ascii_alphanumeric() || "%+-.@_".contains(it))
        };
        if self.recipients.len() <= RECIPIENTS_BYTES_MAX && self.recipients.split(',').all(is_fit) {
            return Ok(());
        }
        Err("--mail-user takes addresses or users' names, such as ann@example.org,bob".into())
    }
}
