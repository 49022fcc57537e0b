//! Has the kernel check a shared folder's users against its present permissions.
//!
//! [`FolderPermissions`](crate::inode::folder_permissions::FolderPermissions) has the rule. Nothing here waits for a lock of the
//! kernel's, so no wait needs a limit.

use std::time::Duration;

use sk_protocol::storage::{Attributes, FileError};

use crate::Result;
use crate::callers::system_calls;
use crate::coherence::resizer::outwait;
use crate::inode::folder_permissions::Permissions;
use crate::inode::{Inode, State};
use crate::kernel_cache::KernelCache;

const LOOK_PERIOD: Duration = Duration::from_millis(1);
const STACK_LOOK_PERIOD: Duration = Duration::from_millis(10);
/// An attempt fails only if the permissions change again meanwhile, or another thread makes our answer void.
const ATTEMPTS_MAX: u32 = 100;

/// The attributes for an answer to a lookup or a `getattr`.
pub fn answer(state: &mut State) -> Attributes {
    let attributes = state.visible_attributes();
    state.folder_permissions.note_answer((&attributes).into());
    attributes
}

/// The thread has been answered. It may have left that call long ago, and now get hardly any time on a CPU.
async fn await_end_of_setattr(thread: u32) {
    let seen_outside = async {
        while !system_calls::is_outside_setattr(thread).await {
            tokio::time::sleep(STACK_LOOK_PERIOD).await;
        }
    };
    tokio::select! {
        biased;
        () = outwait([thread]) => {}
        () = seen_outside => {}
    }
}

/// Returns once the kernel has the permissions that we knew at the call, or later ones, and cannot go back to older ones.
/// It fails if our threads cannot reach the folder, as when the kernel has no inode for it.
pub async fn update(kernel_cache: &KernelCache, folder: &Inode) -> Result<()> {
    // Before it has started, the mount is not yet in use.
    if folder.state.lock().kernel_is_current() || !kernel_cache.prober().has_started() {
        return Ok(());
    }
    let _turn = folder.revalidating.lock().await;
    let mut attempts = 0;
    while attempts < ATTEMPTS_MAX {
        let (wanted, forced) = {
            let mut state = folder.state.lock();
            if state.kernel_is_current() {
                return Ok(());
            }
            let wanted = Permissions::from(&state.attributes());
            (wanted, state.folder_permissions.begin_update(wanted))
        };
        if forced.is_some_and(|it| !it.is_sent) {
            tokio::time::sleep(LOOK_PERIOD).await;
            continue;
        }
        if let Some(forced) = forced {
            await_end_of_setattr(forced.thread).await;
            folder.state.lock().folder_permissions.note_applied(forced);
        }
        kernel_cache.drop_attributes(folder);
        let found = kernel_cache.prober().refresh_permissions(folder.id).await.ok_or(FileError::InodeGone)?;
        folder.state.lock().folder_permissions.end_update(found);
        if found == wanted {
            return Ok(());
        }
        attempts += 1;
    }
    Err(FileError::InodeGone)
}
