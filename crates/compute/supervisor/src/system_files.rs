//! Lets a saved job find the files that it has of its node's system, on a machine that was installed or upgraded separately.
//!
//! A large file is known there by a *digest* of its contents, since each machine gives its own time to a file that it generates,
//! such as the locale archive. A file that has been replaced under the job goes along with it, as a nameless copy in its `/tmp`.

use std::collections::HashMap;
use std::fs::{File, Metadata, Permissions};
use std::io::{self, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};

use sk_sys::ptrace::Tracee;

use crate::identity::{self, Identity, SMALL_FILE_BYTES};
use crate::procfs::own_path;

/// These bound the pause of a description that finds nothing done yet. A file that gets no digest goes by its fingerprint.
const DIGESTED_FILE_BYTES_MAX: u64 = 256 << 20;
const DIGESTED_BYTES_MAX: u64 = 512 << 20;
pub const COPIED_BYTES_MAX: u64 = 512 << 20;

/// It changes with any write to the file, and tells the file from a later one that has its number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Edition {
    device: u64,
    number: u64,
    bytes: u64,
    changed: (i64, i64),
}

impl Edition {
    fn of(found: &Metadata) -> Self {
        let changed = (found.ctime(), found.ctime_nsec());
        Self { device: found.dev(), number: found.ino(), bytes: found.len(), changed }
    }
}

/// Keeps what one description has worked out until the next has had the chance to use it.
struct Memo<T> {
    latest: HashMap<Edition, T>,
    earlier: HashMap<Edition, T>,
    /// Of the files in `latest`.
    bytes: u64,
}

impl<T> Default for Memo<T> {
    fn default() -> Self {
        Self { latest: HashMap::new(), earlier: HashMap::new(), bytes: 0 }
    }
}

impl<T> Memo<T> {
    /// Gives nothing if the file would take the description beyond `bytes_max`.
    fn get(
        &mut self,
        file: Edition,
        bytes_max: u64,
        make: impl FnOnce() -> io::Result<T>,
    ) -> io::Result<Option<&T>> {
        if !self.latest.contains_key(&file) && self.bytes + file.bytes <= bytes_max {
            self.latest.insert(file, self.earlier.remove(&file).map_or_else(make, Ok)?);
            self.bytes += file.bytes;
        }
        Ok(self.latest.get(&file))
    }

    fn begin(&mut self) {
        self.earlier.extend(self.latest.drain());
        self.bytes = 0;
    }
}

#[derive(Default)]
pub struct SystemFiles {
    digests: Memo<u64>,
    copies: Memo<File>,
}

impl SystemFiles {
    pub fn begin_description(&mut self) {
        self.digests.begin();
        self.copies.begin();
    }

    /// For one that has reached all the job's files. Frees the copies of those that the job no longer has.
    pub fn end_description(&mut self) {
        self.digests.earlier.clear();
        self.copies.earlier.clear();
    }

    /// Gives the inode's fingerprint and its digest, as far as it has them.
    pub fn describe(&mut self, link: &Path, is_sites: bool) -> io::Result<[Option<u64>; 2]> {
        if is_sites {
            return Ok(identity::by_attributes(link)?.map_or([None; 2], |both| both.map(Some)));
        }
        let fingerprint = identity::fingerprint(link)?;
        Ok([fingerprint, if fingerprint.is_some() { self.digest(link)? } else { None }])
    }

    /// Whether it is the inode that was so described, and had this `number`.
    ///
    /// The node that described it may have had other `[site_folders]`, so a regular file is tried in both ways.
    pub fn is_same(
        &mut self,
        link: &Path,
        is_sites: bool,
        number: u64,
        saved: [Option<u64>; 2],
    ) -> io::Result<bool> {
        let has_number = Identity::of(link)?.number == number;
        let mut matches = |is_sites: bool| {
            let found = self.describe(link, is_sites)?;
            let decisive = usize::from(saved[1].is_some());
            io::Result::Ok(found[decisive] == saved[decisive] && (has_number || !is_sites))
        };
        Ok(matches(is_sites)? || saved[0].is_some() && matches(!is_sites).unwrap_or(false))
    }

    /// For a regular file. A small one needs none, since its fingerprint covers all of it.
    fn digest(&mut self, link: &Path) -> io::Result<Option<u64>> {
        let edition = Edition::of(&link.metadata()?);
        if !(SMALL_FILE_BYTES + 1..=DIGESTED_FILE_BYTES_MAX).contains(&edition.bytes) {
            return Ok(None);
        }
        let hash = || sk_manifest::hash_all(File::open(link)?.take(edition.bytes));
        Ok(self.digests.get(edition, DIGESTED_BYTES_MAX, hash)?.copied())
    }

    /// Gives a link to a copy of the regular file in the `/tmp` of `process`, or nothing if the copies would grow too large.
    pub fn copy(&mut self, process: Tracee, link: &Path) -> io::Result<Option<PathBuf>> {
        let found = link.metadata()?;
        let copy = || copy_to_tmp(process, link, is_execute_only(found.mode()));
        Ok(self.copies.get(Edition::of(&found), COPIED_BYTES_MAX, copy)?.map(own_path))
    }
}

/// Whether some users may run a file of this mode, and not read it.
pub fn is_execute_only(mode: u32) -> bool {
    ((mode & 0o111) << 2) & !mode != 0
}

/// The new file has no name, and is open for reading. It is root's, so that the job can neither change it nor lack the quota for it.
pub fn copy_to_tmp(process: Tracee, original: &Path, is_execute_only: bool) -> io::Result<File> {
    let (mut original, tmp) = (File::open(original)?, format!("/proc/{}/root/tmp", process.0));
    let mut copy = File::options().write(true).custom_flags(libc::O_TMPFILE | libc::O_EXCL).open(tmp)?;
    let mut buffered = io::BufWriter::with_capacity(256 << 10, &mut copy);
    io::copy(&mut original, &mut buffered)?;
    buffered.into_inner()?;
    copy.set_modified(original.metadata()?.modified()?)?;
    copy.set_permissions(Permissions::from_mode(if is_execute_only { 0o111 } else { 0o555 }))?;
    copy.sync_all()?;
    File::open(own_path(&copy))
}
