//! Keeps copies of a suspended job's system files and code beside its checkpoint.
//!
//! A running process keeps the old version of a file that is upgraded. A job that has left its node holds nothing, so it is
//! rebuilt from the copy of any such file that has changed meanwhile.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use sk_manifest::{FileKind, Inode, InodeIndex, Manifest, Volume};
use sk_sandbox::checkpoint_files::of_rack_file;
use sk_supervisor::{Description, Spare, is_execute_only};

use super::holdings;
use super::messages::Source;

/// For one job. Its largest files get no copy if they do not fit.
const COPIED_BYTES_MAX: u64 = 512 << 20;
const COPIES_MAX: usize = 512;
const BUFFER_BYTES: usize = 256 << 10;

/// The job must have been frozen since it was described.
pub fn save(description: &Description, checkpoint: &Path) -> anyhow::Result<()> {
    let mut files = Vec::new();
    for (index, copy) in places(&description.manifest, checkpoint) {
        let Some(original) = description.links.get(&index) else { continue };
        let is_in_rack = matches!(description.manifest.inodes[index.0], Inode::Stored { .. });
        files.push((is_in_rack, fs::metadata(original)?.len(), copy, original));
    }
    files.sort();
    // A file's hard links share a copy.
    files.dedup_by(|a, b| a.2 == b.2);
    let mut room = COPIED_BYTES_MAX;
    for (_, bytes, copy, original) in files.into_iter().take(COPIES_MAX) {
        if bytes <= room {
            room -= bytes;
            write(original, bytes, &copy).context("a program or system file cannot be copied")?;
        }
    }
    Ok(())
}

fn write(original: &Path, bytes: u64, copy: &Path) -> io::Result<()> {
    let original = File::open(original)?;
    let mode = original.metadata()?.mode();
    // The copy's own mode says whether some users may only execute the original.
    let mode = if is_execute_only(mode) { 0o700 } else { 0o600 };
    let copy = File::options().write(true).create_new(true).mode(mode).open(copy)?;
    let (time, mut copy) = (original.metadata()?.modified()?, BufWriter::with_capacity(BUFFER_BYTES, copy));
    io::copy(&mut original.take(bytes), &mut copy)?;
    let copy = copy.into_inner()?;
    copy.set_modified(time)?;
    copy.sync_all()
}

/// The copies that the checkpoint may have.
pub fn list(manifest: &Manifest, source: &Source) -> HashMap<InodeIndex, Spare> {
    let spare = |(index, path): (InodeIndex, PathBuf)| {
        let is_needed = matches!(&manifest.inodes[index.0], Inode::Stored { number, .. } if source.overwritten.contains(number));
        (index, Spare { path, is_needed })
    };
    // A trial must show that the job's user can open the originals, since anybody can read a copy.
    places(manifest, &source.path).filter(|_| !source.is_trial).map(spare).collect()
}

/// The files that get copies, each with its copy's path. The job must only be reading them.
fn places(manifest: &Manifest, checkpoint: &Path) -> impl Iterator<Item = (InodeIndex, PathBuf)> {
    let mut is_only_read = HashMap::new();
    for file in manifest.files.iter().filter(|file| file.flags & libc::O_PATH == 0) {
        if let FileKind::Inode { inode, .. } = file.kind {
            *is_only_read.entry(inode).or_insert(true) &= file.flags & libc::O_ACCMODE == libc::O_RDONLY;
        }
    }
    let code = holdings::code_files(manifest);
    let place = move |(index, _): (InodeIndex, bool)| match manifest.inodes[index.0] {
        Inode::Local { fingerprint: Some(_), .. } => {
            Some((index, checkpoint.with_extension(format!("system-{}", index.0))))
        }
        Inode::Stored { volume: Volume::Rack, number, .. } if code.iter().any(|it| it.inode.0 == number) => {
            Some((index, of_rack_file(checkpoint, number)))
        }
        _ => None,
    };
    is_only_read.into_iter().filter(|&(_, is_only_read)| is_only_read).filter_map(place)
}
