//! The inodes that a job has open or mapped, or works in.

use std::collections::HashMap;
use std::ffi::CString;
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use rustix::fs::{FileType, MemfdFlags, memfd_create};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use sk_manifest::{Inode, InodeIndex, Volume};
use sk_sys::ptrace::Tracee;

use super::{Result, lasting, not_now};
use crate::identity::{Identity, Mounts};
use crate::job::Job;
use crate::procfs::own_path;
use crate::system_files::COPIED_BYTES_MAX;

/// That of `/dev/null`, `/dev/urandom` and their kin, which have no state.
const MEMORY_DEVICES: u32 = 1;

pub struct Inodes<'a> {
    pub job: &'a Job,
    any_process: Tracee,
    /// The job's root, as our links name it.
    root: PathBuf,
    pub mounts: Mounts,
    /// The device of the kernel's own shared memory.
    pub kernel_memory: u64,
    pub all: Vec<Inode>,
    /// By device and number. A file or folder is listed once for each name by which the job has reached it.
    known: HashMap<(u64, u64), HashMap<PathBuf, InodeIndex>>,
    /// For each regular file, a link in `/proc` that leads to it while the job is frozen.
    pub links: HashMap<InodeIndex, PathBuf>,
}

impl<'a> Inodes<'a> {
    pub fn new(job: &'a Job, any_process: Tracee) -> io::Result<Self> {
        let sample = File::from(memfd_create("sample", MemfdFlags::CLOEXEC)?);
        Ok(Self {
            job,
            any_process,
            root: fs::read_link(format!("/proc/{}/root", any_process.0))?,
            mounts: Mounts::of(any_process)?,
            kernel_memory: Identity::of(own_path(&sample))?.device,
            all: Vec::new(),
            known: HashMap::new(),
            links: HashMap::new(),
        })
    }

    /// `link` is one of those in `/proc` that lead straight to an inode.
    pub fn describe(&mut self, link: &Path) -> Result<InodeIndex> {
        let found = Identity::of(link)?;
        let name = self.distinct_name(link, &found)?;
        let is_on_disk =
            found.kind.is_file() && ![self.kernel_memory, self.shared_memory()].contains(&found.device);
        if let Some(&index) = self.known.get(&(found.device, found.number)).and_then(|it| it.get(&name)) {
            return Ok(index);
        }
        let inode = self.describe_new(link, found)?;
        let index = self.add(inode);
        self.known.entry((found.device, found.number)).or_default().insert(name, index);
        self.links.extend(is_on_disk.then(|| (index, link.into())));
        Ok(index)
    }

    /// Tells a file's hard links apart, and a folder's places in several mounts. It is empty if the name cannot matter.
    fn distinct_name(&self, link: &Path, found: &Identity) -> io::Result<PathBuf> {
        if !(found.kind.is_file() || found.kind.is_dir()) || found.device == self.kernel_memory {
            return Ok(PathBuf::new());
        }
        let name = fs::read_link(link)?;
        // We reach shared memory through a mount of our own too.
        let matters = found.device != self.shared_memory()
            || found.links > 1 && self.as_job_sees(&name).starts_with(Volume::SharedMemory.path());
        Ok(if matters { name } else { PathBuf::new() })
    }

    fn shared_memory(&self) -> u64 {
        self.mounts.device(Volume::SharedMemory.path())
    }

    /// The places of the same inode under all its names.
    pub fn aliases(&self, index: InodeIndex) -> impl Iterator<Item = InodeIndex> {
        let names = self.known.values().find(|names| names.values().any(|&it| it == index));
        names.into_iter().flat_map(|names| names.values().copied())
    }

    /// For what one of our links in `/proc` says.
    pub fn as_job_sees(&self, target: &Path) -> PathBuf {
        Path::new("/").join(target.strip_prefix(&self.root).unwrap_or(target))
    }

    fn add(&mut self, inode: Inode) -> InodeIndex {
        self.all.push(inode);
        InodeIndex(self.all.len() - 1)
    }

    fn describe_new(&mut self, link: &Path, found: Identity) -> Result<Inode> {
        let Identity { device, number, kind, .. } = found;
        let target = fs::read_link(link)?;
        let shown = self.as_job_sees(&target);
        // The kernel also says this of a name that it has merely dropped from its cache.
        let bytes = shown.as_os_str().as_bytes();
        let path =
            CString::new(bytes.strip_suffix(b" (deleted)").unwrap_or(bytes)).map_err(io::Error::from)?;
        let volume = Volume::ALL.into_iter().find(|volume| self.mounts.device(volume.path()) == device);
        let stream = self.job.streams.get().and_then(|all| all.iter().position(|it| *it == (device, number)));

        Ok(match (kind, volume, stream) {
            (FileType::Fifo, None, Some(stream)) if target.is_relative() => Inode::Stream(stream as u8),
            (FileType::Fifo, None, _) if target.is_relative() => describe_pipe(link, found, None)?,
            (FileType::Fifo, Some(volume @ (Volume::Tmp | Volume::SharedMemory)), _) => {
                let is_named =
                    Identity::of(&target).is_ok_and(|named| (named.device, named.number) == (device, number));
                if !is_named && fs::metadata(link).is_ok_and(|it| it.nlink() > 0) {
                    return lasting(format!(
                        "has a FIFO open as {path:?}, and that now has only another name"
                    ));
                }
                describe_pipe(
                    link,
                    found,
                    is_named.then(|| self.add(Inode::Stored { volume, number, path, is_folder: false })),
                )?
            }
            (FileType::RegularFile | FileType::Directory, Some(volume), _) => {
                Inode::Stored { volume, number, path, is_folder: kind.is_dir() }
            }
            (FileType::RegularFile, ..) if device == self.kernel_memory => {
                Inode::Memory { contents: fs::read(link)? }
            }
            _ if bytes
                .strip_prefix(b"/proc/")
                .and_then(|rest| rest.first())
                .is_some_and(u8::is_ascii_digit) =>
            {
                return not_now(format!("is reading {shown:?}"));
            }
            (FileType::RegularFile | FileType::Directory, ..) if bytes.ends_with(b" (deleted)") => {
                if kind.is_dir() || self.job.site_folders.borrow().contain(&path) {
                    return lasting(format!("uses {path:?}, which has been replaced or removed on its node"));
                }
                self.describe_copy(link, &shown, device)?
            }
            _ if kind.is_file()
                || kind.is_dir()
                || kind.is_char_device() && found.major == MEMORY_DEVICES =>
            {
                let device = self.job.resumed.borrow().shown_device(device);
                let is_sites = self.job.site_folders.borrow().contain(&path);
                let [fingerprint, digest] = self.job.system_files.borrow_mut().describe(link, is_sites)?;
                Inode::Local { path, device, number, fingerprint, digest }
            }
            (FileType::CharacterDevice, ..) => return lasting(format!("has a terminal open, {shown:?}")),
            _ => {
                return lasting(format!(
                    "has {shown:?} open, which other jobs may use or which is no plain file"
                ));
            }
        })
    }

    /// For a system file that has lost its name, as by an upgrade. The job goes on with a copy wherever it is rebuilt.
    fn describe_copy(&mut self, link: &Path, shown: &Path, device: u64) -> Result<Inode> {
        let Some(copy) = self.job.system_files.borrow_mut().copy(self.any_process, link)? else {
            let most = COPIED_BYTES_MAX >> 20;
            return lasting(format!(
                "uses over {most} MiB of system files that have been replaced, such as {shown:?}"
            ));
        };
        // Another file may get the original's number, and the loader would take that for a library that it has loaded. An
        // inode whose number cannot match has the job shown another device there.
        let folder =
            shown.ancestors().skip(1).find(|it| self.as_we_see(it).is_dir()).unwrap_or(Path::new("/"));
        let path = CString::new(folder.as_os_str().as_bytes()).map_err(io::Error::from)?;
        let device = self.job.resumed.borrow().shown_device(device);
        self.add(Inode::Local { path, device, number: 0, fingerprint: None, digest: None });
        self.describe_new(&copy, Identity::of(&copy)?)
    }

    fn as_we_see(&self, path: &Path) -> PathBuf {
        self.root.join(path.strip_prefix("/").unwrap_or(path))
    }
}

fn describe_pipe(link: &Path, found: Identity, name: Option<InodeIndex>) -> Result<Inode> {
    let pipe = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(link)?;
    let capacity = fcntl_getpipe_size(&pipe).map_err(io::Error::from)?;
    let mode = Some(found.mode).filter(|&mode| name.is_none() && mode != 0o600);
    match peek(&pipe, capacity)? {
        None => not_now("has a pipe with unread packets (O_DIRECT)"),
        // A buffer that `splice` has put there can be larger than a page.
        Some(contents) if contents.len() > capacity => not_now("has spliced more into a pipe than its size"),
        Some(contents) => {
            Ok(Inode::Pipe { name, owner: found.owner, capacity: capacity as u64, contents, mode })
        }
    }
}

/// Copies what a pipe holds without taking it out. Gives nothing if that is in packets.
fn peek(pipe: &File, capacity: usize) -> io::Result<Option<Vec<u8>>> {
    let mut contents = vec![0; rustix::io::ioctl_fionread(pipe)? as usize];
    let Some(last) = contents.len().checked_sub(1) else { return Ok(Some(contents)) };
    let (mut copy, writer) = io::pipe()?;
    fcntl_setpipe_size(&writer, capacity)?;
    tee(pipe, writer, contents.len(), SpliceFlags::NONBLOCK)?;
    // A read ends with a packet, and drops the rest of one that it has no room for.
    let count = copy.read(&mut contents[..last])?;
    Ok((count == last && copy.read(&mut contents[last..])? == 1).then_some(contents))
}
