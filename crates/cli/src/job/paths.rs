//! How the caller's paths look to a job.

use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Component, Path, PathBuf};

use anyhow::{Context, Result, ensure};
use sk_compute::FileNaming;
use sk_protocol::compute::PRIVATE_FOLDERS;
use sk_protocol::config::RackConfig;
use sk_protocol::job::JobInfo;
use sk_protocol::job::unseen_directory_warning;

use crate::output;
use crate::rack::Rack;

/// Tells commands inside a job where its submitter has the rack's files.
pub const FILES_VARIABLE: &str = "SPLITKERNEL_FILES";

pub struct Paths {
    here: PathBuf,
    rack_dir: PathBuf,
    /// Where a rack on this host has what jobs see at `/rack`.
    pub files: Option<PathBuf>,
    mount_points: Vec<PathBuf>,
}

impl Paths {
    /// A job whose `chosen` directory is absolute does not need the caller's.
    pub fn new(rack: &Rack, config: &RackConfig, chosen: Option<&Path>) -> Result<Self> {
        let files = match rack.is_seen_from_a_job() {
            true => std::env::var_os(FILES_VARIABLE).map(PathBuf::from),
            // Looking inside could hang, if the mount's process is stopped.
            false => Some(rack.files_dir()).filter(|_| crate::host::Host::was_used(rack)),
        };
        let mount_points =
            config.mounts.keys().chain(config.site_folders.keys()).cloned().chain(["/rack".into()]).collect();
        let absolute = chosen.filter(|path| path.is_absolute()).map(PathBuf::from);
        let here = working_folder().or_else(|error| absolute.ok_or(error))?;
        Ok(Self { here, rack_dir: rack.dir().into(), files, mount_points })
    }

    pub fn as_jobs_see_it(&self, path: &Path) -> PathBuf {
        match self.files.as_ref().and_then(|files| path.strip_prefix(files).ok()) {
            Some(below) => Path::new("/rack").iter().chain(below).collect(),
            None => path.into(),
        }
    }

    /// The other way round.
    pub fn as_caller_sees_it(&self, path: &Path) -> PathBuf {
        match self.files.as_ref().zip(path.strip_prefix("/rack").ok()) {
            Some((files, below)) if !path.exists() => files.join(below),
            _ => path.into(),
        }
    }

    pub fn here(&self) -> PathBuf {
        self.as_jobs_see_it(&self.here)
    }

    /// The compute node warns in the same way of a directory that only it can know to be missing.
    pub fn starting_directory(&self, chosen: Option<&Path>) -> PathBuf {
        let directory = self.as_jobs_see_it(&self.here.join(chosen.unwrap_or(Path::new(""))));
        if chosen.is_none() && (is_private(&directory) || directory.starts_with(&self.rack_dir)) {
            output::notice(unseen_directory_warning(&self.here));
            return "/tmp".into();
        }
        directory.components().collect()
    }

    /// Whether a job can write there, and what it writes lasts.
    pub fn is_lasting(&self, path: &Path) -> bool {
        self.mount_points.iter().any(|point| path.starts_with(point))
    }

    /// An output file's pattern as a job in `directory` sees it. Refuses one that would vanish with the job.
    pub fn output_file(&self, directory: &Path, pattern: &Path) -> Result<PathBuf> {
        let pattern = self.as_jobs_see_it(&with_user_name(pattern));
        let path = directory.join(&pattern);
        ensure!(
            !is_private(&path),
            "{} is private to the job, so the output would be lost; name a file among the rack's, at {}",
            path.display(),
            self.files.as_deref().unwrap_or(Path::new("/rack")).display()
        );
        Ok(pattern)
    }
}

/// If another machine has moved it, the kernel gives its old path until the new one has been used. A job would then run
/// in whatever has taken its place.
fn working_folder() -> Result<PathBuf> {
    if let Some(path) = checked_working_folder() {
        return Ok(path);
    }
    let mut folder = PathBuf::from(".");
    while let Some(parent) = look_up_in_parent(&folder) {
        folder = parent;
    }
    checked_working_folder()
        .context("the current folder has been removed or moved; `cd` to where the job should run")
}

fn checked_working_folder() -> Option<PathBuf> {
    let path = std::env::current_dir().ok()?;
    match identity(&path).and_then(|named| Ok(named == identity(Path::new("."))?)) {
        Ok(is_ours) => is_ours.then_some(path),
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::NotADirectory | ErrorKind::StaleNetworkFileHandle
            ) =>
        {
            None
        }
        // We may well be in a folder that we could not enter.
        Err(_) => Some(path),
    }
}

/// Uses the folder's present name. Gives its parent, if that is on the same file system.
fn look_up_in_parent(folder: &Path) -> Option<PathBuf> {
    let (parent, (device, inode)) = (folder.join(".."), identity(folder).ok()?);
    identity(&parent).ok().filter(|&above| above.0 == device && above.1 != inode)?;
    let entry = std::fs::read_dir(&parent).ok()?.flatten().find(|entry| entry.ino() == inode)?;
    entry.metadata().is_ok().then_some(parent)
}

fn identity(path: &Path) -> io::Result<(u64, u64)> {
    path.metadata().map(|found| (found.dev(), found.ino()))
}

/// By its spelling. Only the compute node can tell where a link leads.
fn is_private(path: &Path) -> bool {
    let mut direct = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => _ = direct.pop(),
            _ => direct.push(component),
        }
    }
    PRIVATE_FOLDERS.iter().any(|folder| direct.starts_with(folder))
}

/// Fills in `%u`. The other letters are for the compute node.
pub fn with_user_name(pattern: &Path) -> PathBuf {
    let Some(text) = pattern.to_str().filter(|text| text.contains("%u") && !text.contains('\\')) else {
        return pattern.into();
    };
    let name = crate::users::name_of(rustix::process::getuid().as_raw());
    text.split("%%").map(|part| part.replace("%u", &name)).collect::<Vec<_>>().join("%%").into()
}

/// The files that a batch job's output and errors go to, as the job sees them.
pub fn output_paths(job: &JobInfo) -> [Option<PathBuf>; 2] {
    let Some(files) = &job.output else { return [None, None] };
    let node = job.compute.as_ref().map(|(node, _)| node.name);
    let naming = FileNaming::of_job(job.attempt.job, &job.name, job.array_task, node);
    [&files.output, &files.error].map(|pattern| Some(files.directory.join(naming.expand(pattern.as_ref()?))))
}
