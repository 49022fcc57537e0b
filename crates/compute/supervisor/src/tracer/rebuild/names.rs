//! Gives removed files the names under which `/proc` showed them, and lets sockets be bound to their old names.
//!
//! No file system changes, so this works in a sealed `/tmp` too. See `sk_fuse::StandIns`.

use std::ffi::{CStr, OsStr};
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;

use rustix::fs::{Mode, OFlags, ResolveFlags, openat2};
use sk_manifest::Volume;
use sk_sys::ptrace::Tracee;
use sk_sys::stand_in::{Role, StandIn};

use crate::identity::{Identity, Mounts};
use crate::job::Job;
use crate::procfs::own_path;

/// Another job can look the same name up just before we do, and the kernel then gives us its answer.
const TRIES: usize = 8;

pub struct Names<'a> {
    job: &'a Job,
    seed: Tracee,
    pub mounts: Mounts,
}

impl<'a> Names<'a> {
    pub fn new(job: &'a Job, seed: Tracee) -> io::Result<Self> {
        Ok(Self { job, seed, mounts: Mounts::of(seed)? })
    }

    /// Opens an inode for reading, though `path` no longer leads the job's user to it.
    pub fn open_as(&self, volume: Volume, number: u64, path: &CStr) -> io::Result<OwnedFd> {
        let (folders, name) = split(path);
        // We make the files behind shared anonymous memory through our own mount.
        let is_ours =
            volume == Volume::SharedMemory && !path.to_bytes().starts_with(volume.path().as_bytes());
        let (mut folder, missing) = descend(if is_ours { "/".into() } else { self.root() }, &folders)?;
        if Identity::of(own_path(&folder))?.device != self.mounts.device(volume.path()) {
            return self.open_by_number(volume, number);
        }
        let is_it = |file: &File| Identity::of(own_path(file)).is_ok_and(|found| found.number == number);
        let reopen = |file: &File| {
            Ok(rustix::fs::open(own_path(file), OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?)
        };
        let present = rustix::fs::openat(
            &folder,
            name,
            OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC,
            Mode::empty(),
        );
        if let Some(file) = present.ok().map(File::from).filter(|file| !is_ours && is_it(file)) {
            return reopen(&file);
        }
        for name in missing {
            folder = self.open_stand_in(volume, &folder, name, Role::Folder)?;
        }
        for _ in 0..TRIES {
            let file = match self.open_stand_in(volume, &folder, name, Role::File(number)) {
                // `O_TMPFILE` opens for writing, which fails while a trial's original runs the file.
                Err(error)
                    if matches!(
                        error.kind(),
                        io::ErrorKind::IsADirectory | io::ErrorKind::ExecutableFileBusy
                    ) =>
                {
                    return self.open_by_number(volume, number);
                }
                file => file?,
            };
            if is_it(&file) {
                return reopen(&file);
            }
        }
        Err(io::ErrorKind::ResourceBusy.into())
    }

    /// After this, the next `bind` to the socket at `path` succeeds.
    pub fn prepare_binding(&self, path: &CStr) -> io::Result<()> {
        let (folders, name) = split(path);
        // This path is as the program gave it, so it may have `..` and links.
        let folder = sk_sys::paths::locate(
            File::open(self.root())?,
            folders.join("/".as_ref()),
            ResolveFlags::IN_ROOT,
        )?;
        let folder = Identity::of(own_path(&folder.into()))?;
        let is_there = |it: &Volume| self.mounts.device(it.path()) == folder.device;
        let volume =
            [Volume::Tmp, Volume::SharedMemory].into_iter().find(is_there).ok_or(io::ErrorKind::NotFound)?;
        self.plan(volume, &StandIn { folder: folder.number, name: name.into(), role: Role::Socket })
    }

    fn open_stand_in(&self, volume: Volume, folder: &File, name: &OsStr, role: Role) -> io::Result<File> {
        let under_another_name =
            || self.open_stand_in(volume, folder, &[name, "~".as_ref()].join("".as_ref()), role);
        // Dropping a folder's name would cut off those who work in it.
        if open_folder(folder, name).is_ok() {
            return under_another_name();
        }
        let stand_in = StandIn { folder: Identity::of(own_path(folder))?.number, name: name.into(), role };
        let (name, flags) = match (name.is_empty(), volume) {
            (false, _) => (name, OFlags::PATH | OFlags::NOFOLLOW),
            (true, Volume::SharedMemory) => (".".as_ref(), OFlags::TMPFILE | OFlags::RDWR),
            // A job that could still link such a file is not moved.
            (true, _) => (".".as_ref(), OFlags::TMPFILE | OFlags::RDWR | OFlags::EXCL),
        };
        match self.plan(volume, &stand_in) {
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists => return under_another_name(),
            planned => planned?,
        }
        let opened = rustix::fs::openat(folder, name, flags | OFlags::CLOEXEC, Mode::empty());
        self.plan(volume, &StandIn { role: Role::Withdrawn, ..stand_in })?;
        Ok(opened?.into())
    }

    fn plan(&self, volume: Volume, stand_in: &StandIn) -> io::Result<()> {
        match volume {
            Volume::SharedMemory => self.job.shared_files.plan(stand_in),
            Volume::Rack | Volume::Tmp => stand_in.send(File::open(self.root() + volume.path())?.as_fd())?,
        }
        Ok(())
    }

    /// The kernel must know the inode, unless it is in `/dev/shm`.
    fn open_by_number(&self, volume: Volume, number: u64) -> io::Result<OwnedFd> {
        if volume == Volume::SharedMemory {
            return self.job.shared_files.open(number, OFlags::RDONLY).map(OwnedFd::from);
        }
        sk_sys::file_handle::open_fuse_inode(File::open(self.root() + volume.path())?.as_fd(), number)
    }

    fn root(&self) -> String {
        format!("/proc/{}/root", self.seed.0)
    }
}

/// Gives the folders on a path, and its last name. The kernel calls a file that `O_TMPFILE` has made `/`.
fn split(path: &CStr) -> (Vec<&OsStr>, &OsStr) {
    let mut parts = path.to_bytes().split(|&byte| byte == b'/').map(OsStr::from_bytes);
    let name = parts.next_back().unwrap_or_default();
    (parts.filter(|part| !part.is_empty()).collect(), name)
}

/// Gives the last of these folders that still exists, and the names of the rest.
fn descend<'a>(root: String, mut names: &'a [&'a OsStr]) -> io::Result<(File, &'a [&'a OsStr])> {
    let mut folder = File::open(root)?;
    while let [name, rest @ ..] = names
        && let Ok(next) = open_folder(&folder, name)
    {
        (folder, names) = (next, rest);
    }
    Ok((folder, names))
}

fn open_folder(parent: &File, name: &OsStr) -> io::Result<File> {
    let flags = OFlags::PATH | OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
    Ok(openat2(parent, name, flags, Mode::empty(), ResolveFlags::BENEATH)?.into())
}
