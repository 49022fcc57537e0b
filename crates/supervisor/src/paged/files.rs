//! Private mappings of files.
//!
//! A userfaultfd cannot serve them, so a large writable one becomes anonymous memory that the pager fills from the file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use rustix::fs::OFlags;
use sk_pager::Origin;
use sk_shared_memory::Seals;
use sk_sys::pagemap::Pagemap;
use sk_sys::ptrace::Tracee;

use super::Paged;
use super::layout::Traits;
use super::shared::needs_file;
use crate::call::{Map, PAGE, overlap};
use crate::job::Job;
use crate::procfs::{self, Mapping, Settings};
use crate::reach::Reach;

/// Smaller writable file mappings, which are nearly all libraries' data, stay as they are unless they crowd the cache.
pub const LARGE_FILE_MAPPING: u64 = 2 << 20;
/// How many written pages we copy out of a mapping at a time.
const MOST_PAGES_IN_HAND: usize = 512;
const DEV_ZERO: (u32, u32) = (1, 5);

/// What a new mapping is, for our purposes.
pub(super) enum Backing {
    Anonymous,
    SharedAnonymous,
    LargePrivateFile(File),
    /// A shared mapping of a memfd that is open for writing.
    Sealable(File, Seals),
    /// The kernel's business alone.
    Other,
}

/// Whether a light process that makes this mapping must be adopted, however little it has so far.
pub fn must_be_paged(job: &Job, tracee: Tracee, map: &Map) -> bool {
    match Backing::of(job, tracee, map) {
        Backing::LargePrivateFile(_) | Backing::Sealable(..) => true,
        Backing::SharedAnonymous => needs_file(job, map),
        // At adoption it would look like a file mapping, or like one that does not grow.
        Backing::Anonymous => !map.has(libc::MAP_ANONYMOUS) || map.has(libc::MAP_GROWSDOWN),
        Backing::Other => false,
    }
}

impl Backing {
    pub(super) fn of(job: &Job, tracee: Tracee, map: &Map) -> Self {
        // The loader maps every library with `MAP_DENYWRITE`, so those need no closer look.
        let is_large = map.length >= LARGE_FILE_MAPPING && map.is_writable() && !map.is_shared();
        let mut is_anonymous = map.has(libc::MAP_ANONYMOUS);
        if !is_anonymous && (is_large || !map.has(libc::MAP_DENYWRITE)) {
            let Some((kind, device)) = procfs::open_file(tracee.0, map.descriptor) else {
                return Self::Other;
            };
            is_anonymous = kind.is_char_device() && device == DEV_ZERO;
            if is_large && kind.is_file() && map.offset.is_multiple_of(PAGE) && map.offset < 1 << 62 {
                return readable_copy(tracee, map.descriptor).map_or(Self::Other, Self::LargePrivateFile);
            }
            if map.is_shared() && kind.is_file() {
                return sealable(job, tracee, map.descriptor).unwrap_or(Self::Other);
            }
        }
        match (is_anonymous, map.is_shared()) {
            (true, false) => Self::Anonymous,
            (true, true) => Self::SharedAnonymous,
            (false, _) => Self::Other,
        }
    }
}

/// Our own descriptor for the thread's file, if the thread may read it and it is an ordinary one.
fn readable_copy(tracee: Tracee, descriptor: i32) -> Option<File> {
    let file = File::from(tracee.descriptor(descriptor).ok()?);
    let flags = rustix::fs::fcntl_getfl(&file).ok()?;
    (is_ordinary(&file) && !flags.intersects(OFlags::WRONLY | OFlags::PATH)).then_some(file)
}

/// The files of /proc and /sys, which could tell root more than the job, claim at most a page.
fn is_ordinary(file: &File) -> bool {
    let is_on_the_rack = || rustix::fs::fstatfs(file).is_ok_and(|it| it.f_type == libc::FUSE_SUPER_MAGIC);
    file.metadata().is_ok_and(|it| it.is_file() && (it.len() > PAGE || is_on_the_rack()))
}

fn sealable(job: &Job, tracee: Tracee, descriptor: i32) -> Option<Backing> {
    let seals = job.shared_files.seals(&procfs::descriptor_path(tracee.0, descriptor))?;
    let file = File::from((seals != Seals::SEAL).then(|| tracee.descriptor(descriptor).ok())??);
    let access = rustix::fs::fcntl_getfl(&file).ok()? & OFlags::RWMODE;
    (access == OFlags::RDWR).then_some(Backing::Sealable(file, seals))
}

/// Part of a private file mapping, which the kernel still serves.
pub struct FilePart {
    mapping: Mapping,
    settings: Settings,
    pub range: Range<u64>,
    file: File,
}

/// Those within `range` of at least `least_bytes`, that are not locked.
pub fn file_parts(pid: i32, range: &Range<u64>, least_bytes: u64) -> io::Result<Vec<FilePart>> {
    let part_of = |mapping: Mapping| {
        let range = overlap(&mapping.range, range).filter(|part| part.end - part.start >= least_bytes)?;
        let file = File::open(procfs::mapped_file_path(pid, &mapping)).ok().filter(is_ordinary)?;
        let settings = procfs::settings(pid, &mapping).filter(|settings| !settings.is_locked)?;
        Some(FilePart { mapping, settings, range, file })
    };
    Ok(procfs::mappings(pid)?.into_iter().filter(Mapping::is_private_file).filter_map(part_of).collect())
}

impl Paged {
    /// Makes it anonymous, and keeps its written pages. No thread of the space may be running.
    pub fn page_file_part(&mut self, part: FilePart) -> io::Result<()> {
        let FilePart { mapping, settings, range, file } = part;
        // This changes nothing, but fails if the key is one that we could not give the new mapping.
        if self.protect(&range, mapping.protection, settings.protection_key)? != 0 {
            return Ok(());
        }
        let traits = Traits {
            omitted_on_fork: settings.is_omitted_on_fork,
            ..Traits::of_file(Arc::new(file), mapping.offset, mapping.range.start)
        };
        let pagemap = Pagemap::open(self.agent.pid())?;
        let mut written = Vec::new();
        for run in pagemap.populated(range.clone())? {
            let pages = run.clone().step_by(PAGE as usize).zip(pagemap.entries(run)?);
            written.extend(pages.filter(|(_, entry)| entry.is_anonymous()).map(|(address, _)| address));
        }
        let (mut start, mut rest) = (range.start, &written[..]);
        while start < range.end {
            let kept = rest.split_off(..rest.len().min(MOST_PAGES_IN_HAND)).expect("it has that many");
            let end = rest.first().copied().unwrap_or(range.end);
            self.make_anonymous(start..end, kept, traits.clone())?;
            self.protect(&(start..end), mapping.protection, settings.protection_key)?;
            start = end;
        }
        Ok(())
    }

    fn make_anonymous(&mut self, range: Range<u64>, kept: &[u64], traits: Traits) -> io::Result<()> {
        let pid = self.agent.pid();
        let mut pages = vec![[0; PAGE as usize]; kept.len()];
        kept.iter().zip(&mut pages).try_for_each(|(&address, page)| procfs::peek(pid, address, page))?;

        let mut change = self.space().change(std::slice::from_ref(&range));
        if !self.map_at(&range, libc::PROT_READ | libc::PROT_WRITE, libc::MAP_FIXED)? {
            return Ok(());
        }
        if traits.omitted_on_fork {
            self.call(
                libc::SYS_madvise,
                &[range.start, range.end - range.start, libc::MADV_DONTFORK as u64],
            )?;
        }
        self.add(&mut change, range, traits)?;
        drop(change);
        let inside = Reach { tracee: Tracee(pid), space: Some(self.space.clone()), changing: None };
        kept.iter().zip(&pages).try_for_each(|(&address, page)| inside.write(address, page))
    }

    /// Returns the call's raw result.
    fn protect(&self, range: &Range<u64>, protection: i32, key: u64) -> io::Result<i64> {
        let number = if key == 0 { libc::SYS_mprotect } else { libc::SYS_pkey_mprotect };
        self.call(number, &[range.start, range.end - range.start, protection as u64, key])
    }

    /// Whether `range` is all paged already.
    pub fn covers(&self, range: &Range<u64>) -> bool {
        self.layout.covers(range)
    }

    /// The page at `address` was poisoned for lying beyond the end of its file. Says whether it still does, or gives
    /// `None` if the poison is not of that kind.
    pub fn is_past_end_of_file(&self, address: u64) -> Option<bool> {
        let Origin::File { file, offset } = self.layout.at(address)?.origin_at(address / PAGE * PAGE) else {
            return None;
        };
        Some(!rustix::io::pread(&file, &mut [0], offset).is_ok_and(|read| read == 1))
    }

    /// Lets the next access to that page look at the file again. No layout call may be in progress.
    pub fn clear_poison(&self, address: u64) -> io::Result<()> {
        let page = address / PAGE * PAGE;
        let change = self.space().change(std::slice::from_ref(&(page..page + PAGE)));
        if change.is_absent(page) {
            self.call(libc::SYS_madvise, &[page, PAGE, libc::MADV_DONTNEED_LOCKED as u64])?;
        }
        Ok(())
    }
}
