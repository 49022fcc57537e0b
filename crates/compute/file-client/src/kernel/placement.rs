//! Keeps the kernel's own end of a file, which lacks other machines' appends, from costing any of those.
//!
//! The kernel places an append at that end, and tells us only whether the descriptor has `O_APPEND`. On a login machine a
//! write's own flags can overrule that. The calling thread shows those of a `pwritev2` or an `io_submit`. Those of io_uring
//! are out of sight, so there the offset must do: only a write that begins at the kernel's end of the file can be an append.

use std::time::{Instant, SystemTime};

use bytes::Bytes;
use sk_protocol::storage::{CommitMode, Extent, FileError};
use sk_storage_client::Authorship;

use crate::Result;
use crate::callers::system_calls;
use crate::client::Client;
use crate::files::writer::Write;
use crate::inode::Inode;
use crate::inode::handles::OpenFile;

/// Other machines can keep overwriting a file without changing its size.
const ATTEMPTS_MAX: u32 = 100;

/// Whether the write's offset leaves room for doubt that it appends just if its descriptor does.
pub fn is_in_doubt(file: &OpenFile, write: Write, length: u32) -> bool {
    let end = file.inode.state.lock().kernel_size.get();
    // While a touch waits for this write, the kernel may have yet to take that size.
    let is_end_known = file.inode.touching.try_lock().is_ok();
    !is_end_known || if write.append { write.offset != end } else { write.offset + u64::from(length) > end }
}

/// For a write that is in doubt. Fails with `Invalid` if it could land where its caller did not mean it to.
pub async fn place(client: &Client, file: &OpenFile, write: Write, data: &[u8]) -> Result<Write> {
    if let Some(append) = system_calls::appends(write.thread, write.append).await? {
        return Ok(Write { append, ..write });
    }
    // The kernel sends a long write in several requests, and raises its size only after the last.
    let end = client.kernel_cache.prober().kernel_size(file.inode.id).await;
    let may_append = end.is_none_or(|end| write.offset == end || (write.offset > end && write.continues));
    match (write.append, may_append) {
        (true, false) => Err(FileError::Invalid),
        (false, true) => {
            commit_at_end(client, file, write, data).await?;
            Ok(Write { is_committed: true, ..write })
        }
        _ => Ok(write),
    }
}

/// For a truncation by a handle. When a direct or asynchronous write beyond its end of the file fails, the kernel truncates
/// the file to that end (`fuse_direct_IO`), which would remove what other machines have appended. It ignores our refusal.
pub async fn refuse_rollback(client: &Client, inode: &Inode, size: u64, thread: u32) -> Result<()> {
    let delegated = client.session.leased(inode.id).filter(|_| client.session.is_delegated(inode.id));
    let is_harmless = {
        let state = inode.state.lock();
        // Under a delegation no other machine writes, so a kernel that is up to date stays so.
        let knows_end = delegated.is_some_and(|it| state.kernel_has_size_of(it.version));
        !inode.is_shared() || size > state.kernel_size.get() || knows_end
    };
    if is_harmless {
        return Ok(());
    }
    let is_rollback = match system_calls::is_writing(thread).await {
        Some(is_writing) => is_writing,
        // io_uring can truncate too, which is refused only if it cannot be told apart and would change the size.
        None if client.kernel_cache.prober().kernel_size(inode.id).await != Some(size) => false,
        None if inode.state.lock().size() != size => true,
        None => client.session.attributes(inode.id).await?.size > size,
    };
    if is_rollback { Err(FileError::Invalid) } else { Ok(()) }
}

/// An append and an ordinary write mean the same only if the file really ends at their offset, so the bytes are committed on that
/// condition.
async fn commit_at_end(client: &Client, file: &OpenFile, write: Write, data: &[u8]) -> Result<()> {
    let Write { offset, clears_set_id, .. } = write;
    let (session, inode) = (&client.session, &file.inode);
    client.committer.finish_write(file, write.hides_error(data.len() as u32)).await?;
    let chunks = [session.store_or_inline(Bytes::copy_from_slice(data)).await?];
    let extent = Extent { offset, length: data.len() as u32, chunk: chunks[0].id(), chunk_offset: 0 };
    let mut attributes = inode.state.lock().attributes();
    for _ in 0..ATTEMPTS_MAX {
        if attributes.size == offset {
            let (mode, asked_at) = (CommitMode::IfUnchanged(attributes.version), Instant::now());
            let authorship = Authorship { clears_set_id, ..Authorship::at(SystemTime::now()) };
            match session.commit(inode.id, mode, vec![extent], &chunks, authorship).await {
                Err(FileError::ChunkGone) => {}
                outcome => return outcome.map(|it| inode.state.lock().learn_own_commit(it, asked_at)),
            }
        }
        let asked_at = Instant::now();
        attributes = session.attributes(inode.id).await?;
        inode.learn(attributes, asked_at);
        if attributes.size != offset {
            break;
        }
    }
    Err(FileError::Invalid)
}
