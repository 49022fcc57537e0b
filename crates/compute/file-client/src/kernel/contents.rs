//! Requests that read and change the contents of files.

use std::io::IoSlice;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use fuser::{
    Errno, FallocateFlags, LockOwner, OpenFlags, ReplyData, ReplyEmpty, ReplyWrite, ReplyXattr, Request,
    WriteFlags,
};
use futures::FutureExt;
use sk_protocol::storage::{AttributeChanges, InodeId};

use super::replies::{Refuse, fail};
use super::{Volume, is_by_ordinary_user};
use crate::Result;
use crate::callers::jobs::{Caller, Effect};
use crate::client::Client;
use crate::coherence::pinned_pages;
use crate::coherence::resizer::{Growth, Resizer};
use crate::commit::announcements::Resize;
use crate::files::writer::{Source, StalePages, Write};
use crate::inode::buffers::Parked;
use crate::inode::handles::OpenFile;
use crate::inode::{Inode, SizePromise};
use crate::kernel::placement;
use crate::kernel_cache::KernelCache;
use crate::kernel_cache::gate::{Gate, Paused};

const SMALL_WRITE_BYTES: u32 = 128 << 10;
/// Such a file may have been fetched ahead, and then needs no other thread.
const SMALL_FILE_BYTES: u64 = 128 << 10;

/// A write, with the two duties that the kernel leaves to us if it is direct.
pub struct IncomingWrite {
    write: Write,
    sync: bool,
    clears_set_id: bool,
}

impl IncomingWrite {
    pub fn new(
        request: &Request,
        offset: u64,
        write_flags: WriteFlags,
        flags: OpenFlags,
        owner: Option<LockOwner>,
    ) -> Self {
        let source = match owner {
            _ if write_flags.contains(WriteFlags::FUSE_WRITE_CACHE) => Source::WriteBack,
            Some(_) => Source::Direct,
            None => Source::WriteThrough,
        };
        // The kernel follows such a write through the cache by an `fsync`, whose error the call returns.
        let is_synchronous = source != Source::WriteBack && flags.0 & libc::O_DSYNC != 0;
        Self {
            write: Write {
                offset,
                source,
                append: flags.0 & libc::O_APPEND != 0,
                is_committed: false,
                is_awaited: is_synchronous,
                clears_set_id: source != Source::WriteBack && is_by_ordinary_user(request),
                printed_by: None,
                sequence: request.request_id().0,
                thread: request.pid(),
                continues: false,
            },
            sync: source == Source::Direct && is_synchronous,
            clears_set_id: write_flags.contains(WriteFlags::FUSE_WRITE_KILL_SUIDGID),
        }
    }
}

/// The kernel has put a `write` through the cache into its pages already, and can leave it there after an error.
struct WriteReply {
    reply: ReplyWrite,
    client: Arc<Client>,
    inode: Arc<Inode>,
    cached_bytes: Option<Range<u64>>,
}

impl Refuse for WriteReply {
    fn refuse(self, errno: Errno) {
        let Some(bytes) = self.cached_bytes else { return self.reply.error(errno) };
        self.client.runtime.clone().spawn(async move {
            self.client.writer.drop_stale_pages(&self.inode, StalePages::all_of(&bytes)).await;
            self.reply.error(errno);
        });
    }
}

/// Call it once reads see the write's bytes.
fn pause(file: &OpenFile, write: Write, length: u32) -> Option<Paused> {
    let bytes = write.offset..write.offset + u64::from(length);
    (write.source == Source::WriteThrough && file.inode.is_shared()).then(|| Gate::pause(&file.inode, bytes))
}

/// A lease that outlasts a write counts as a look at the old bytes, and the file then gets the time of the commit. So leases
/// end before the first write of each commit.
fn may_be_leased(client: &Client, inode: &Inode) -> bool {
    let is_first_write = inode.state.lock().pending.is_empty();
    is_first_write && !inode.is_log.load(Relaxed) && !client.session.is_delegated(inode.id)
}

async fn clear_set_id(client: &Client, inode: &Inode) -> Result<()> {
    let changes = AttributeChanges { clears_set_id: true, ..Default::default() };
    client.namespace.set_attributes(inode.id, changes, None).await?;
    client.kernel_cache.drop_attributes(inode);
    Ok(())
}

async fn prepare_answer(
    client: &Client,
    file: &OpenFile,
    paused: Option<Paused>,
    growth: Option<Growth>,
) -> Option<SizePromise> {
    if let Some(paused) = paused {
        paused.resume().await;
    }
    Some(client.resizer.promise(&file.inode, growth?).await)
}

impl Volume {
    pub(super) fn serve_read(
        &self,
        caller: Caller,
        file: Arc<OpenFile>,
        range: Range<u64>,
        into_cache: bool,
        reply: ReplyData,
    ) {
        if into_cache {
            self.run_ahead(&file, range.clone());
        }
        let job = caller.job().cloned().or_else(|| file.job());
        let answer = move |contents: Result<Vec<Bytes>>| match contents {
            Ok(pieces) => {
                let bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
                job.inspect(|job| _ = job.read_bytes.fetch_add(bytes, Relaxed));
                reply.data_vectored(&pieces.iter().map(|piece| IoSlice::new(piece)).collect::<Vec<_>>())
            }
            Err(error) => fail(reply, error),
        };
        let client = self.client.clone();
        let (thread, may_be_here) = (caller.thread, range.start == 0 && range.end <= SMALL_FILE_BYTES);
        file.reads.send_modify(|reads| reads.begun += 1);
        let mut reading = Box::pin(async move {
            client.reader.read(&file, range, into_cache, thread, answer).await;
            file.reads.send_modify(|reads| reads.answered += 1);
            drop(caller);
        });
        let _runtime = self.client.runtime.enter();
        if may_be_here && reading.as_mut().now_or_never().is_some() {
            self.colocation.follow(thread);
        } else {
            self.client.runtime.spawn(reading);
        }
    }

    fn run_ahead(&self, file: &OpenFile, request: Range<u64>) {
        // A handle that has lost writes must fail, but the read-ahead thread's newer one would not.
        if let Some(read_ahead) = &self.read_ahead
            && file.inode.state.lock().losses.of(file).is_ok()
            && let Some(ahead) =
                file.read_pattern.lock().advance(request, self.client.budget.read_ahead_bytes)
        {
            read_ahead.fetch(file.inode.id.0, ahead);
        }
    }

    pub(super) fn serve_write(
        &self,
        caller: Caller,
        file: Arc<OpenFile>,
        incoming: IncomingWrite,
        data: &[u8],
        reply: ReplyWrite,
    ) {
        let IncomingWrite { mut write, sync, clears_set_id } = incoming;
        file.note_user(caller.job());
        write.printed_by = caller.job().and_then(|job| job.as_unsynced_printer_to(file.inode.id));
        let effect = if write.append { Effect::Append(file.inode.id) } else { Effect::Write(file.inode.id) };
        let caller = caller.with_effect(file.unless_log(effect));
        let caller = if write.source == Source::WriteBack { caller } else { self.if_allowed(caller) };
        let affects_checkpoint = self.client.standbys.next_affected(caller.job(), caller.effect).is_some();
        if write.source == Source::Direct {
            drop(Gate::note_locked(&file.inode));
        }
        let known = file.inode.state.lock().attributes();
        // This is asked once the write is buffered, since the commits for a snapshot miss one that is still waiting for a buffer.
        let is_a_programs = caller.is_changing() && write.source != Source::WriteBack;
        let is_for_snapshot =
            move |client: &Client| is_a_programs && client.session.awaited_snapshot().is_some();
        // Many programs look at no later call's error, so a write that may well be lost waits to find out.
        let waits = is_a_programs
            && (is_for_snapshot(&self.client)
                || self.client.session.is_short_of_room()
                || self.client.session.is_near_quota(known.uid));
        if write.is_awaited && write.source == Source::WriteThrough {
            file.note_unsynced_write(write.thread, write.offset);
        }
        write.is_awaited |= waits;
        // Nobody tells a login machine of a `munmap`, but that waits for its write-backs.
        let saves_stores = write.source == Source::WriteBack
            && self.root.is_unsupervised()
            && file.inode.state.lock().handles.may_be_mapped_after_close();
        let waits = waits || saves_stores;
        let clears_set_id = clears_set_id && known.mode != known.mode_without_set_id();

        let job = caller.job().cloned().or_else(|| file.job());
        job.inspect(|job| _ = job.written_bytes.fetch_add(data.len() as u64, Relaxed));
        let length = data.len() as u32;
        let growth = (write.source != Source::WriteBack).then_some(Growth {
            size: write.offset + u64::from(length),
            thread: write.thread,
            cached_from: (write.source == Source::WriteThrough).then_some(write.offset),
        });
        let is_placed_unseen = self.root.is_unsupervised() && write.source != Source::WriteBack;
        let may_have_own_flags = is_placed_unseen && placement::is_in_doubt(&file, write, length);
        let end = (write.thread, write.offset + u64::from(length));
        write.continues = write.source != Source::WriteBack
            && file.last_write.lock().replace(end) == Some((write.thread, write.offset));
        // `fcntl` can set `O_APPEND` after the `open`.
        let is_new_appender = write.append && write.source != Source::WriteBack && file.note_appending();
        // A job with too many waiting writes is killed, which is worse than a late time.
        let may_wait = caller.job().is_none_or(|job| !job.parked_writes.is_half_used());
        let ends_leases = is_a_programs && may_wait && may_be_leased(&self.client, &file.inode);
        let needs_preparing =
            is_new_appender || may_have_own_flags || clears_set_id || affects_checkpoint || ends_leases;
        if caller.permission.is_ok() && !needs_preparing && !sync && !waits {
            // An error is met again below.
            if let Ok(Some(stale)) = self.client.writer.try_write(&file, write, data) {
                // Drops that have been waiting for this write get their passes here.
                drop(pause(&file, write, length));
                let has_passes =
                    write.source == Source::WriteThrough && !file.inode.drops.borrow().passes.is_empty();
                let commits = is_for_snapshot(&self.client);
                let promise = growth
                    .filter(|_| stale.is_empty() && !has_passes && !commits)
                    .and_then(|growth| Resizer::try_to_promise(&file.inode, growth));
                if commits || (growth.is_some() && promise.is_none()) {
                    let work = async move |client: Arc<Client>| {
                        let paused = pause(&file, write, length);
                        client.writer.drop_stale_pages(&file.inode, stale).await;
                        if commits {
                            client.committer.finish_write(&file, write.hides_error(length)).await?;
                        }
                        Ok(prepare_answer(&client, &file, paused, growth).await)
                    };
                    return self.serve(caller, reply, work, move |reply, _promise| reply.written(length));
                }
                if write.source == Source::WriteThrough {
                    // A drop may have begun and ended since the pause, and must not count against the write's next request.
                    file.inode.state.lock().exposure.settle();
                }
                // The answer can hand this CPU to the program, whose own time must not count as a wait for files.
                drop(caller);
                reply.written(length);
                drop(promise);
                // A write-back does not say whose `close` has caused it.
                if length > SMALL_WRITE_BYTES {
                    sk_colocation::unpin();
                } else if write.source != Source::WriteBack {
                    self.colocation.follow(write.thread);
                }
                return;
            }
        }
        let cached_bytes = growth.and_then(|growth| Some(growth.cached_from?..growth.size));
        let reply =
            WriteReply { reply, client: self.client.clone(), inode: file.inode.clone(), cached_bytes };
        let charge = caller.job().map(|job| job.parked_writes.charge(length.into()));
        if let Some(None) = charge {
            return reply.refuse(Errno::ENOMEM);
        }
        let data = Parked::new(data);
        let work = async move |client: Arc<Client>| {
            let _charge = charge;
            let _locked = (write.source == Source::Direct).then(|| Gate::note_locked(&file.inode));
            if clears_set_id {
                clear_set_id(&client, &file.inode).await?;
            }
            if is_new_appender {
                client.truncations.guard(&file.inode).await?;
            }
            if ends_leases {
                // Whatever fails this will fail the write's commit too.
                _ = client.session.recall_leases(file.inode.id).await;
            }
            if may_have_own_flags {
                write = placement::place(&client, &file, write, &data).await?;
            }
            let stale = client.writer.write(&file, write, &data).await?;
            let paused = pause(&file, write, length);
            client.writer.drop_stale_pages(&file.inode, stale).await;
            if write.source == Source::WriteThrough {
                client.kernel_cache.wait_for_room().await;
            }
            match (sync, waits || is_for_snapshot(&client)) {
                (true, _) => {
                    client.prepare_for_sync(&file).await?;
                    let syncing = client.files.sync_write(&file, write, length);
                    client.truncations.make_way_during(&file.inode, syncing).await?;
                    client.keep_if_output(&file).await?
                }
                // We would never learn whether the kernel passed an error on, so a loss is left to the next call.
                (false, true) if saves_stores => client.committer.commit_in_company(&file.inode).await,
                (false, true) => client.committer.finish_write(&file, write.hides_error(length)).await?,
                (false, false) => {}
            }
            Ok(prepare_answer(&client, &file, paused, growth).await)
        };
        self.serve(caller, reply, work, move |WriteReply { reply, .. }, _promise| reply.written(length));
    }

    /// The kernel asks this before each `write` through the cache. There are no extended attributes.
    pub(super) fn serve_capabilities(&self, request: &Request, id: InodeId, reply: ReplyXattr) {
        let (thread, refuse) = (request.pid(), |reply: ReplyXattr, ()| reply.error(Errno::EOPNOTSUPP));
        let may_be_written = |inode: &Arc<Inode>| {
            let state = inode.state.lock();
            state.handles.may_be_mapped() || (state.handles.has_writer() && !self.direct_writes)
        };
        match self.client.inodes.get(id).ok().filter(may_be_written) {
            Some(inode) if !self.client.kernel_cache.prober().is_probing(thread) => {
                let caller = self.asking(request);
                let job = caller.job().cloned();
                let work = async move |client: Arc<Client>| {
                    // Neighbours can read the bytes before we get them. Only the write itself says where they go.
                    client.prepare_for(Effect::Append(id), job.as_ref()).await?;
                    if client.truncations.prepare(&inode, thread).await {
                        return Ok(());
                    }
                    // The kernel ignores our error. Whatever caused it will fail the write's commit too.
                    _ = client.truncations.guard_cached_write(&inode).await;
                    client.resizer.outwait_kernels_drops(&inode, thread).await;
                    Gate::announce(&inode).await;
                    Ok(())
                };
                self.serve(caller, reply, work, refuse)
            }
            _ => refuse(reply, ()),
        }
    }

    pub(super) fn serve_fallocate(
        &self,
        request: &Request,
        file: Arc<OpenFile>,
        range: Range<u64>,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        self.client.files.end_writes_to(file.inode.id);
        let caller = self.changing(request).with_effect(Effect::Write(file.inode.id));
        let clears_set_id = is_by_ordinary_user(request);
        let punches =
            mode.intersects(FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE);
        let reserves = !mode.contains(FallocateFlags::FALLOC_FL_PUNCH_HOLE);
        let growth = Growth { size: range.end, thread: caller.thread, cached_from: None };
        let growth = (!mode.contains(FallocateFlags::FALLOC_FL_KEEP_SIZE)).then_some(growth);
        let work = async move |client: Arc<Client>| {
            let _locked = Gate::note_locked(&file.inode);
            if clears_set_id
                && let known = client.namespace.fetch_attributes(&file.inode).await?
                && known.mode != known.mode_without_set_id()
            {
                clear_set_id(&client, &file.inode).await?;
            }
            let allocation = async {
                match (punches, reserves) {
                    (true, true) => client.writer.zero(&file, range.clone()).await,
                    (true, false) => client.writer.punch(&file, range.clone()).await,
                    (false, _) => client.namespace.reserve(&file.inode, range.clone()).await,
                }
            };
            if growth.is_some() {
                let extension = async {
                    allocation.await?;
                    client.committer.sync(&file).await?;
                    file.inode.state.lock().kernel_size.let_grow(range.end);
                    let change = client.namespace.extend(&file.inode, range.end);
                    client.committer.with_stores_saved(&file.inode, change).await
                };
                let extension = client.truncations.make_way_during(&file.inode, extension);
                client.committer.resize(&file.inode, Resize::Extension, extension).await?;
            } else {
                // It may be waiting for the mapping of a node whose change of size waits for this lock.
                KernelCache::lend_lock_during(&file.inode, allocation).await?;
            }
            let promise = prepare_answer(&client, &file, None, growth).await;
            if growth.is_some() {
                pinned_pages::raise_before_extension(&client.kernel_cache, &file.inode, range.end).await;
            }
            Ok(promise)
        };
        self.serve(caller, reply, work, |reply, _promise| reply.ok());
    }
}
