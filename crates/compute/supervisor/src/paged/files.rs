//! Private mappings of files.
//!
//! A userfaultfd cannot serve them, so a large writable one becomes anonymous memory that the pager fills from the file.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::Arc;

use sk_pager::Origin;
use sk_sys::agent::checked;
use sk_sys::pagemap::Pagemap;
use sk_sys::userfaultfd::Userfaultfd;

use super::backing::{is_ordinary, may_be_kept};
use super::layout::Traits;
use super::{MAPPINGS_NEEDED, Paged};
use crate::addresses::{PAGE, overlap, page_start};
use crate::procfs::{self, Mapping, Settings};

/// How many written pages we copy out of a mapping at a time.
const MOST_PAGES_IN_HAND: usize = 512;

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
        // The job may hold a lease on the file, and an ordinary open would wait for it.
        let mut options = File::options();
        let options = options.read(true).custom_flags(libc::O_NONBLOCK);
        let file = options
            .open(procfs::mapped_file_path(pid, &mapping))
            .ok()
            .filter(may_be_kept)
            .filter(is_ordinary)?;
        let settings = procfs::settings(pid, range.start).filter(|settings| !settings.is_locked)?;
        Some(FilePart { mapping, settings, range, file })
    };
    Ok(procfs::mappings_within(pid, range)?
        .into_iter()
        .filter(Mapping::is_private_file)
        .filter_map(part_of)
        .collect())
}

/// The pages of a private file mapping that are no longer the file's.
fn written_pages(pid: i32, range: &Range<u64>) -> io::Result<Vec<u64>> {
    let pagemap = Pagemap::open(pid)?;
    let mut written = Vec::new();
    for run in pagemap.populated(range.clone())? {
        let pages = run.clone().step_by(PAGE as usize).zip(pagemap.entries(run)?);
        written.extend(pages.filter(|(_, entry)| entry.is_anonymous()).map(|(address, _)| address));
    }
    Ok(written)
}

impl Paged {
    /// Makes it anonymous, and keeps its written pages. No thread of the space may be running.
    pub fn page_file_part(&mut self, part: FilePart) -> io::Result<()> {
        let FilePart { mapping, settings, range, file } = part;
        // This changes nothing, but fails if the key is one that we could not give the new mapping.
        if self.protect(&range, mapping.protection, settings.protection_key)? != 0
            || procfs::spare_mappings(self.agent.pid())? < MAPPINGS_NEEDED
        {
            return Ok(());
        }
        let traits = Traits {
            omitted_on_fork: settings.is_omitted_on_fork,
            ..Traits::of_file(Arc::new(file), mapping.offset, mapping.range.start)
        };
        let written = written_pages(self.agent.pid(), &range)?;
        let (mut start, mut rest) = (range.start, &written[..]);
        while start < range.end {
            let kept = rest.split_off(..rest.len().min(MOST_PAGES_IN_HAND)).expect("it has that many");
            let end = rest.first().copied().unwrap_or(range.end);
            self.make_anonymous(start..end, kept, traits.clone())?;
            checked(self.protect(&(start..end), mapping.protection, settings.protection_key)?)?;
            start = end;
        }
        Ok(())
    }

    /// Another process may be reading `range`, so it is inaccessible until it has its contents, and is left so.
    fn make_anonymous(&mut self, range: Range<u64>, kept: &[u64], traits: Traits) -> io::Result<()> {
        let open = |pid| File::options().read(true).write(true).open(format!("/proc/{pid}/mem"));
        let memory = self.agent.by_pid(open)?;
        let mut pages = vec![[0; PAGE as usize]; kept.len()];
        kept.iter().zip(&mut pages).try_for_each(|(&address, page)| memory.read_exact_at(page, address))?;

        let mut change = self.change(&range);
        if !self.map_at(&range, libc::PROT_NONE, libc::MAP_FIXED)? {
            return Ok(());
        }
        let advise = |advice: i32| {
            checked(self.call(libc::SYS_madvise, &[range.start, range.end - range.start, advice as u64])?)
        };
        let userfaultfd = Userfaultfd::from(self.space.userfaultfd().try_clone_to_owned()?);
        userfaultfd.register(range.clone())?;
        // A read through `/proc` heeds no protection, and would have left zeros.
        advise(libc::MADV_DONTNEED)?;
        if traits.omitted_on_fork {
            advise(libc::MADV_DONTFORK)?;
        }
        for (&address, page) in kept.iter().zip(&pages) {
            userfaultfd.install(address, page, false).map_err(|stop| stop.error)?;
        }
        self.add(&mut change, range, traits)
    }

    /// Returns the call's raw result.
    pub(super) fn protect(&self, range: &Range<u64>, protection: i32, key: u64) -> io::Result<i64> {
        let number = if key == 0 { libc::SYS_mprotect } else { libc::SYS_pkey_mprotect };
        self.call(number, &[range.start, range.end - range.start, protection as u64, key])
    }

    /// The page at `address` was poisoned for lying beyond the end of its file. Says whether it still does, or gives
    /// `None` if the poison is not of that kind.
    pub fn is_past_end_of_file(&self, address: u64) -> Option<bool> {
        let Origin::File { file, offset } = self.layout.at(address)?.origin_at(page_start(address)) else {
            return None;
        };
        Some(!rustix::io::pread(&file, &mut [0], offset).is_ok_and(|read| read == 1))
    }

    /// Whether the page at `address` is part of a paged mapping of a file.
    pub fn is_from_file(&self, address: u64) -> bool {
        self.layout.at(address).is_some_and(|traits| traits.file.is_some())
    }

    /// Lets the next access to that page look at the file again. No layout call may be in progress.
    pub fn clear_poison(&self, address: u64) -> io::Result<()> {
        let page = page_start(address);
        let change = self.change(&(page..page + PAGE));
        if change.is_absent(page) {
            self.call(libc::SYS_madvise, &[page, PAGE, libc::MADV_DONTNEED_LOCKED as u64])?;
        }
        Ok(())
    }
}
