//! Copies a batch job's output to its log or its output files.
//!
//! The job gets pipes and not the files themselves, so that `echo > /dev/stderr` truncates nothing, and so
//! that there is someone to publish what it wrote while it runs.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::Context;
use sk_protocol::compute::PRIVATE_FOLDERS;
use sk_protocol::job::User;

use crate::control::BatchOutput;
use crate::lines::ready_bytes;

/// How far `logs --follow` may lag.
const PUBLISH_DELAY: Duration = Duration::from_millis(250);
const COPY_BYTES: usize = 64 << 10;
/// How long the start of a line waits for its rest.
const LINE_TIMEOUT: Duration = Duration::from_secs(5);
const WRITE_FAILED: &str = "its output could not be saved";

/// None for an attached job. Otherwise standard error is the last.
#[derive(Default)]
pub struct Outputs {
    sinks: Vec<Sink>,
    publish_at: Option<Instant>,
}

struct Sink {
    pipe: Option<PipeReader>,
    /// The log comes only just before the program starts.
    file: Option<File>,
    /// The start of a line. Written at once, it could be followed by what another job appends.
    held: Vec<u8>,
    held_until: Option<Instant>,
}

/// For a path that the user chose. Here `/proc/self` is no process of theirs, but a copy of the shim.
fn open(options: &OpenOptions, path: &Path) -> io::Result<File> {
    let file = options.open(path)?;
    let is_in_proc = rustix::fs::fstatfs(&file)?.f_type == rustix::fs::PROC_SUPER_MAGIC;
    if is_in_proc { Err(ErrorKind::PermissionDenied.into()) } else { Ok(file) }
}

/// Always in append mode, as under Slurm, since other tasks and the job itself may write to the same file.
fn create(path: &Path, keeps_contents: bool) -> io::Result<File> {
    let truncate = if keeps_contents { 0 } else { libc::O_TRUNC };
    let file = open(OpenOptions::new().append(true).create(true).custom_flags(truncate), path)?;
    check_outlasts_job(&file).map(|()| file)
}

/// Refuses an output file that would vanish with the job that we are in.
pub fn check_outlasts_job(file: &File) -> io::Result<()> {
    let found = file.metadata()?;
    let holds_it = |folder: &&str| std::fs::metadata(folder).is_ok_and(|folder| folder.dev() == found.dev());
    match PRIVATE_FOLDERS.iter().find(|folder| found.is_file() && holds_it(folder)) {
        Some(folder) => Err(io::Error::other(format!("it is in {folder}, which ends with the job"))),
        None => Ok(()),
    }
}

impl Outputs {
    /// Also returns the job's three standard streams. As with Slurm, errors go with the output unless they
    /// have a file of their own.
    pub fn open(batch: &BatchOutput, user: &User) -> anyhow::Result<([OwnedFd; 3], Self)> {
        let create = |path: &Path| {
            create(path, batch.append)
                .with_context(|| format!("cannot create the output file {}", path.display()))
        };
        let mut outputs = Self::default();
        let output = outputs.add(batch.output.as_deref().map(create).transpose()?, user)?;
        let error = match &batch.error {
            Some(path) if batch.error != batch.output => outputs.add(Some(create(path)?), user)?,
            _ => output.try_clone()?,
        };
        let input = batch.input.as_deref().unwrap_or(Path::new("/dev/null"));
        let input = open(OpenOptions::new().read(true), input)
            .with_context(|| format!("cannot open the input file {}", input.display()))?;
        Ok(([input.into(), output, error], outputs))
    }

    pub fn give_log(&mut self, log: File) {
        self.sinks[0].file.get_or_insert(log);
    }

    fn add(&mut self, file: Option<File>, user: &User) -> io::Result<OwnedFd> {
        let (reader, writer) = crate::pipe_for(user)?;
        rustix::io::ioctl_fionbio(&reader, true)?;
        self.sinks.push(Sink { pipe: Some(reader), file, held: Vec::new(), held_until: None });
        Ok(writer.into())
    }

    pub fn pipes(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sinks
            .iter()
            .filter(|sink| sink.file.is_some())
            .filter_map(|sink| Some(sink.pipe.as_ref()?.as_fd()))
    }

    pub fn time_to_publish(&self) -> Option<Duration> {
        let deadlines = self.sinks.iter().map(|sink| sink.held_until).chain([self.publish_at]);
        deadlines.flatten().min().map(|at| at.saturating_duration_since(Instant::now()))
    }

    /// Copies a piece of whatever has arrived.
    pub fn copy(&mut self) -> anyhow::Result<()> {
        for sink in &mut self.sinks {
            if sink.copy_piece().context(WRITE_FAILED)? {
                self.publish_at.get_or_insert_with(|| Instant::now() + PUBLISH_DELAY);
            }
        }
        if self.publish_at.take_if(|at| *at <= Instant::now()).is_some() {
            self.sinks.iter().try_for_each(Sink::publish).context(WRITE_FAILED)?;
        }
        Ok(())
    }

    /// Copies the rest, once no process is left to write more.
    pub fn finish(mut self, kill_reason: Option<&str>) -> anyhow::Result<()> {
        for sink in &mut self.sinks {
            while sink.copy_piece().context(WRITE_FAILED)? {}
            sink.write_held(sink.held.len()).context(WRITE_FAILED)?;
        }
        if let Some((file, reason)) =
            self.sinks.last_mut().and_then(|sink| sink.file.as_mut()).zip(kill_reason)
        {
            file.write_all(format!("splitkernel: {reason}\n").as_bytes()).context(WRITE_FAILED)?;
        }
        self.sinks.iter().try_for_each(Sink::publish).context(WRITE_FAILED)
    }
}

impl Sink {
    /// Returns whether there was anything to copy.
    fn copy_piece(&mut self) -> io::Result<bool> {
        let (Some(pipe), Some(_)) = (&mut self.pipe, &self.file) else { return Ok(false) };
        let mut piece = [0; COPY_BYTES];
        let length = match pipe.read(&mut piece) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let is_due = self.held_until.is_some_and(|until| until <= Instant::now());
                return if is_due { self.write_held(self.held.len()) } else { Ok(false) };
            }
            length => length?,
        };
        self.pipe.take_if(|_| length == 0);
        self.held.extend(&piece[..length]);
        let has_written = self.write_held(ready_bytes(&self.held, length))?;
        Ok(has_written || length > 0)
    }

    /// Returns whether that was anything.
    fn write_held(&mut self, length: usize) -> io::Result<bool> {
        self.file.iter_mut().try_for_each(|file| file.write_all(&self.held[..length]))?;
        self.held.drain(..length);
        self.held_until = (!self.held.is_empty()).then(|| Instant::now() + LINE_TIMEOUT);
        Ok(length > 0)
    }

    /// Closing any descriptor of a rack file publishes it, and tells if that failed.
    fn publish(&self) -> io::Result<()> {
        self.file.iter().try_for_each(|file| Ok(nix::unistd::close(file.try_clone()?)?))
    }
}
