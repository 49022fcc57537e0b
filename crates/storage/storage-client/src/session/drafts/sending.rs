//! Sends a draft's steps, and the changes to its files' contents, to the metadata service.
//!
//! A folder has one log entry under way at a time, and whatever comes meanwhile shares the next.

use std::sync::Arc;

use sk_protocol::storage::{Change, Changed, FileError};
use sk_protocol::version::Version;
use tokio::sync::oneshot;

use super::draft::Entry;
use super::{Folder, Result};
use crate::Session;

impl Session {
    pub(super) async fn change_contents(&self, folder: &Arc<Folder>, change: Change) -> Result<Changed> {
        folder.draft.lock().give_up_size_of(change.subject());
        let mut outcome = None;
        if self.has_version(Version(16)).await? {
            let (waiter, told) = oneshot::channel();
            folder.draft.lock().queue_change(change.clone(), waiter);
            self.send_if_due(folder);
            outcome = told.await.ok();
        }
        let attributes = match outcome {
            // Alone, it can wait for the room of files that have just been deleted.
            None | Some(Err(FileError::OverQuota | FileError::RoomTaken)) => {
                self.send_steps(folder).await?;
                self.change_stored(change, None, |changed| changed.attributes).await?
            }
            Some(outcome) => outcome?,
        };
        Ok(Changed { attributes: folder.draft.lock().merge(attributes), directory: None })
    }

    pub(super) fn send_if_due(&self, folder: &Arc<Folder>) {
        if folder.draft.lock().needs_sender() {
            tokio::spawn(self.clone().send_unsent(folder.clone()));
        }
    }

    /// Returns once the metadata service has taken all steps so far.
    pub(super) async fn send_steps(&self, folder: &Arc<Folder>) -> Result<()> {
        // In a task of its own, so that a caller who gives up loses no step.
        _ = tokio::spawn(self.clone().send_unsent(folder.clone())).await;
        self.check_usable(folder)
    }

    async fn send_unsent(self, folder: Arc<Folder>) {
        let _turn = folder.sending.lock().await;
        let entries = folder.draft.lock().take_unsent();
        for entry in entries {
            let named = entry.steps.iter().filter_map(|step| match step.change {
                Change::LinkUnnamed { inode, .. } => folder.draft.lock().unnamed.remove(&inode),
                _ => None,
            });
            let (_held_until_sent, has_steps) = (named.collect::<Vec<_>>(), !entry.steps.is_empty());
            if self.check_usable(&folder).is_ok()
                && let Err(error) = self.send_entry(entry).await
                && has_steps
                && error != FileError::SessionEnded
            {
                tracing::error!(%error, "the metadata service refused what a job has done in its /tmp");
                folder.draft.lock().is_refused = true;
            }
        }
    }

    async fn send_entry(&self, Entry { steps, changes }: Entry) -> Result<()> {
        if changes.is_empty() {
            return self.replay(steps).await;
        }
        let (changes, waiters): (_, Vec<_>) = changes.into_iter().unzip();
        let outcomes = self.replay_and_change(steps, changes).await?;
        waiters.into_iter().zip(outcomes).for_each(|(waiter, outcome)| _ = waiter.send(outcome));
        Ok(())
    }
}
