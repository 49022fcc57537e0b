//! Has the seed find every inode, and open every file but the sockets.

use std::collections::HashMap;
use std::ffi::{CStr, CString};
use std::io;
use std::os::fd::AsFd;

use anyhow::{Context, Result, ensure};
use libc::*;
use rustix::fs::OFlags;
use rustix::pipe::fcntl_setpipe_size;
use sk_manifest::{FileIndex, FileKind, Inode, InodeIndex, Manifest, OpenFile};
use sk_sys::rack_files::{self, REOPENED_OUTPUT_FLAGS, SEQUENTIAL_OUTPUT_FLAGS};

use super::names::Names;
use super::spares;
use super::stash::{FIRST_NEW, SECOND_NEW, Stash, THIRD_NEW, renumber};
use crate::batch::{Batch, Caller};
use crate::description::Spare;
use crate::identity::Identity;
use crate::job::Job;
use crate::procfs;

/// `F_GETFL` can show these, which matter only to the first open of a name.
const FLAGS_OF_LOOKUP: i32 = O_CREAT | O_EXCL | O_TRUNC | O_NOFOLLOW | O_TMPFILE;
const TFD_IOC_SET_TICKS: u64 = 0x4008_5400;

/// Returns what each inode is on this node.
pub fn open_all(
    job: &Job,
    seed: &mut Caller,
    manifest: &Manifest,
    spares: &HashMap<InodeIndex, Spare>,
    stash: &Stash,
) -> Result<Vec<Identity>> {
    let inodes =
        || manifest.inodes.iter().enumerate().map(|(index, inode)| (stash.inode(InodeIndex(index)), inode));
    seed.make(|batch| {
        batch.call(SYS_close_range, &[THIRD_NEW + 1, u32::MAX.into()]);
        for (place, inode) in inodes() {
            if let Inode::Stream(number) = inode {
                batch.call(SYS_dup3, &[u64::from(*number), place]);
            }
        }
        batch.call(SYS_close_range, &[FIRST_NEW, THIRD_NEW]);
    })?;
    let (names, mut found, mut removed) = (Names::new(job, seed.tracee)?, Vec::new(), HashMap::new());
    for (index, (place, inode)) in inodes().enumerate() {
        let outcome = find(job, seed, &names, stash, inode, place, &mut removed);
        let is_gone = outcome.is_err() && matches!(inode, Inode::Local { .. });
        let spare = spares.get(&InodeIndex(index)).filter(|it| it.is_needed || is_gone && it.path.exists());
        if let Some(spare) = spare {
            let copy = spares::copy_to_tmp(seed.tracee, &spare.path)
                .with_context(|| format!("cannot give it the old version of {}", name_of(inode)))?;
            seed.lend(job.notification_fd()?, copy, place)?;
        } else {
            outcome.with_context(|| format!("cannot find {}", name_of(inode)))?;
        }
        found.push(match inode {
            Inode::Local { path, .. } if is_gone => spares::vacancy(seed.tracee, path)?,
            _ => identify(seed, place)?,
        });
    }
    // A removed file has taken its old name from any file that has it now.
    for ((place, inode), found) in inodes().zip(&found) {
        if let Inode::Stored { path, number, .. } = inode
            && found.number == *number
            && removed.get(path).is_some_and(|places| !places.contains(&place))
        {
            locate(seed, path, place)?;
            ensure!(identify(seed, place)?.number == *number, "{path:?} has just been replaced");
        }
    }
    for (index, file) in manifest.files.iter().enumerate() {
        let mut batch = seed.batch();
        match file.kind {
            FileKind::Socket(_) => continue,
            FileKind::Inode { inode, offset } => {
                let saved = &manifest.inodes[inode.0];
                let marks = if file.next_offset.is_some() { SEQUENTIAL_OUTPUT_FLAGS } else { 0 };
                open(job, seed, saved, stash.inode(inode), file.flags | marks)
                    .with_context(|| format!("cannot open {}", name_of(saved)))?;
                if let Some(next) = file.next_offset {
                    rack_files::set_next_offset(seed.tracee.descriptor(FIRST_NEW as i32)?.as_fd(), next)?;
                    batch.call(SYS_fcntl, &[FIRST_NEW, F_SETFL as u64, file.flags as u64]);
                }
                if let Some(operation) = file.flock_of_mapping {
                    batch.call(SYS_flock, &[FIRST_NEW, (operation | LOCK_NB) as u64]);
                }
                // An output file that was opened again only appends, and refuses to seek.
                if offset != 0 && file.flags & REOPENED_OUTPUT_FLAGS != REOPENED_OUTPUT_FLAGS {
                    batch.call(SYS_lseek, &[FIRST_NEW, offset]);
                }
            }
            _ => make_event_file(&mut batch, file),
        }
        renumber(&mut batch, FIRST_NEW, stash.file(FileIndex(index)));
        seed.run(batch)?;
    }
    Ok(found)
}

fn name_of(inode: &Inode) -> String {
    match inode {
        Inode::Stored { path, .. } | Inode::Local { path, .. } => format!("{path:?}"),
        Inode::Stream(_) => "one of its standard streams".into(),
        Inode::Pipe { .. } => "a pipe".into(),
        Inode::Memory { .. } => "its shared memory".into(),
    }
}

fn identify(seed: &Caller, descriptor: u64) -> io::Result<Identity> {
    Identity::of(procfs::descriptor_path(seed.tracee.0, descriptor as i32))
}

/// Gives the seed a descriptor for the inode, at `place`. That is added to `removed` if its path no longer leads to it.
fn find(
    job: &Job,
    seed: &mut Caller,
    names: &Names,
    stash: &Stash,
    inode: &Inode,
    place: u64,
    removed: &mut HashMap<CString, Vec<u64>>,
) -> Result<()> {
    match inode {
        Inode::Stream(_) => ensure!(identify(seed, place)?.kind.is_fifo(), "it is no longer a pipe"),
        Inode::Stored { volume, number, path, is_folder } => {
            let is_it = |found: Identity| {
                (found.device, found.number) == (names.mounts.device(volume.path()), *number)
            };
            if !locate(seed, path, place).and_then(|()| identify(seed, place)).is_ok_and(is_it) {
                let file = names.open_as(*volume, *number, path).context("it has been removed or renamed")?;
                seed.lend(job.notification_fd()?, file, place)?;
                ensure!(identify(seed, place)?.kind.is_dir() == *is_folder, "it has been removed");
                removed.entry(path.clone()).or_default().push(place);
            }
        }
        Inode::Local { path, number, fingerprint, digest, .. } => {
            locate(seed, path, place)?;
            let link = procfs::descriptor_path(seed.tracee.0, place as i32);
            let (is_sites, saved) = (job.site_folders.borrow().contain(path), [*fingerprint, *digest]);
            let is_same = job.system_files.borrow_mut().is_same(&link, is_sites, *number, saved)?;
            ensure!(is_same || !is_sites || Identity::of(&link)?.number == *number, "it has been replaced");
            ensure!(is_same, "this node has another version of it");
        }
        Inode::Pipe { name, owner: [user, group], capacity, contents, mode } => {
            seed.make(|batch| {
                // A descriptor that both reads and writes lets either end be opened without waiting.
                if let Some(name) = name {
                    reopen(batch, stash.inode(*name), O_RDWR | O_NONBLOCK);
                    renumber(batch, FIRST_NEW, place);
                } else {
                    let ends = batch.reserve(1);
                    batch.call(SYS_pipe2, &[ends]);
                    reopen(batch, FIRST_NEW, O_RDWR | O_NONBLOCK);
                    renumber(batch, THIRD_NEW, place);
                    batch.call(SYS_close_range, &[FIRST_NEW, SECOND_NEW]);
                    batch.call(SYS_fchown, &[place, u64::from(*user), u64::from(*group)]);
                    mode.iter().for_each(|&mode| _ = batch.call(SYS_fchmod, &[place, mode.into()]));
                }
            })?;
            // The seed would be refused while its user's other pipes on this machine exceed `fs.pipe-user-pages-soft`.
            fcntl_setpipe_size(
                seed.tracee.descriptor(place as i32)?,
                contents.len().max(*capacity as usize),
            )?;
            refill(seed, place, contents)?;
        }
        Inode::Memory { contents } => {
            job.unpaged_shared_bytes.update(|bytes| bytes + contents.len() as u64);
            seed.make(|batch| {
                let name = batch.put(b"zero\0");
                batch.call(SYS_memfd_create, &[name]);
                renumber(batch, FIRST_NEW, place);
            })?;
            refill(seed, place, contents)?;
        }
    }
    Ok(())
}

fn refill(seed: &mut Caller, place: u64, contents: &[u8]) -> Result<()> {
    if !contents.is_empty() {
        let mut batch = seed.batch();
        let address = batch.put(contents);
        let written = batch.call(SYS_write, &[place, address, contents.len() as u64]);
        ensure!(seed.run(batch)?.value(written) == contents.len() as u64, "it has no room for its old bytes");
    }
    Ok(())
}

fn locate(seed: &mut Caller, path: &CStr, place: u64) -> io::Result<()> {
    seed.make(|batch| {
        let path = batch.put(path.to_bytes_with_nul());
        batch.call(SYS_open, &[path, O_PATH as u64]);
        renumber(batch, FIRST_NEW, place);
    })
}

fn reopen(batch: &mut Batch, descriptor: u64, flags: i32) {
    let path = batch.put(format!("/proc/self/fd/{descriptor}\0").as_bytes());
    batch.call(SYS_open, &[path, flags as u64]);
}

/// Leaves the new file at [`FIRST_NEW`].
fn open(job: &Job, seed: &mut Caller, inode: &Inode, place: u64, flags: i32) -> Result<()> {
    let flags = flags & !(FLAGS_OF_LOOKUP | O_DIRECT);
    let Err(error) = seed.make(|batch| reopen(batch, place, flags)) else { return Ok(()) };
    // A file can be open in a way that its mode forbids, as when `cp` copies a read-only one, or after a `chmod`. Both the
    // inode and the flags are what the kernel said of the frozen job.
    ensure!(
        matches!(inode, Inode::Stored { .. } | Inode::Pipe { .. })
            && error.kind() == io::ErrorKind::PermissionDenied,
        error
    );
    let (link, flags) =
        (procfs::descriptor_path(seed.tracee.0, place as i32), OFlags::from_bits_retain(flags as u32));
    let file = rustix::fs::open(link, flags | OFlags::CLOEXEC, rustix::fs::Mode::empty())?;
    Ok(seed.lend(job.notification_fd()?, file, FIRST_NEW)?)
}

/// The same for the kinds that have no inode. An epoll set gets its entries later.
fn make_event_file(batch: &mut Batch, file: &OpenFile) {
    match file.kind {
        FileKind::Event { count, is_semaphore } => {
            let count = batch.put_words(&[count]);
            batch.call(SYS_eventfd2, &[0, if is_semaphore { EFD_SEMAPHORE as u64 } else { 0 }]);
            batch.call(SYS_write, &[FIRST_NEW, count, 8]);
        }
        FileKind::Timer { clock, flags, setting, ticks } => {
            let (setting, count) = (batch.put_words(&setting), batch.put_words(&[ticks]));
            batch.call(SYS_timerfd_create, &[clock as u64]);
            batch.call(SYS_timerfd_settime, &[FIRST_NEW, flags as u64, setting]);
            if ticks > 0 {
                batch.call(SYS_ioctl, &[FIRST_NEW, TFD_IOC_SET_TICKS, count]);
            }
        }
        FileKind::Signals { mask } => {
            let mask = batch.put_words(&[mask]);
            batch.call(SYS_signalfd4, &[u64::MAX, mask, 8]);
        }
        FileKind::Epoll { .. } => _ = batch.call(SYS_epoll_create1, &[]),
        FileKind::Inode { .. } | FileKind::Socket(_) => unreachable!("the caller opens those"),
    }
    batch.call(SYS_fcntl, &[FIRST_NEW, F_SETFL as u64, (file.flags & O_NONBLOCK) as u64]);
}
