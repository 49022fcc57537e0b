//! A batch job's output, which goes to its output files or to its log.
//!
//! The job gets an output file itself, as under Slurm, so what it has written is in the file when the write returns. Pid 1
//! keeps a descriptor of the file, by which it hears of any write that failed. For the log, which has a bound, and for a
//! device or a FIFO, which tells only the writer of a failure, the job gets a pipe that pid 1 copies.

use std::collections::BTreeMap;
use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind, PipeReader, Read, Write};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::Context;
use sk_protocol::job::User;
use sk_sandbox::output::{check_outlasts_job, open_with_folders};
use sk_sys::rack_files::OUTPUT_FILE_FLAGS;

use super::log::Log;
use crate::control::{BatchOutput, OutputMark, OutputSpan};
use crate::lines::ready_bytes;

/// How far `logs --follow` may lag.
const PUBLISH_DELAY: Duration = Duration::from_millis(250);
/// A job whose own output file has lost a write is ended within this time. Each check saves the job's mapped files too.
const CHECK_INTERVAL: Duration = Duration::from_secs(20);
const COPY_BYTES: usize = 64 << 10;
/// How long the start of a line waits for its rest.
const LINE_TIMEOUT: Duration = Duration::from_secs(5);
const WRITE_FAILED: &str = "its output could not be saved";

/// None for an attached job. Otherwise standard error is the last.
#[derive(Default)]
pub struct Outputs {
    sinks: Vec<Sink>,
    publish_at: Option<Instant>,
    /// Set if the job writes to any of the files itself.
    check_at: Option<Instant>,
    /// As in [`BatchOutput`].
    notice: Option<String>,
}

enum Target {
    File(File),
    Log(Log),
}

struct Sink {
    /// `None` if the job has the file itself, or has closed the pipe.
    pipe: Option<PipeReader>,
    /// The log comes only just before the program starts.
    target: Option<Target>,
    /// Set if the job has the file itself. Its end and its count of bytes are those from before the job ran on this node.
    span: Option<OutputSpan>,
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
    let flags = OUTPUT_FILE_FLAGS | truncate;
    let file = open_with_folders(path, |path| {
        open(OpenOptions::new().append(true).create(true).custom_flags(flags), path)
    })?;
    check_outlasts_job(&file).map(|()| file)
}

/// For each of a mark's spans, the file that the job wrote to itself.
pub type EarlierFiles = Vec<Option<(File, OutputSpan)>>;

/// Call it with root's rights. The user could open these files when the job began, and the job has had them since.
pub fn reopen(mark: &OutputMark, paths: &BTreeMap<u64, PathBuf>) -> io::Result<EarlierFiles> {
    let reopen = |span: OutputSpan| match paths.get(&span.inode) {
        Some(path) => Ok((OpenOptions::new().append(true).custom_flags(OUTPUT_FILE_FLAGS).open(path)?, span)),
        None => Ok((OpenOptions::new().write(true).open("/dev/null")?, OutputSpan::default())),
    };
    mark.spans.iter().map(|span| span.map(reopen).transpose()).collect()
}

/// Gives nothing unless it is a regular file.
fn first_span(file: &File) -> io::Result<Option<OutputSpan>> {
    let found = file.metadata()?;
    let is_in_rack = found.dev() == std::fs::metadata("/rack")?.dev();
    Ok(found.is_file().then(|| OutputSpan {
        inode: if is_in_rack { found.ino() } else { 0 },
        start: found.len(),
        end: found.len(),
        own_bytes: 0,
    }))
}

impl Outputs {
    /// Also returns the job's three standard streams. As with Slurm, errors go with the output unless they
    /// have a file of their own.
    ///
    /// A job that goes on from a checkpoint has its `earlier` files, so none is made for it.
    pub fn open(
        batch: &BatchOutput,
        user: &User,
        earlier: Option<EarlierFiles>,
    ) -> anyhow::Result<([OwnedFd; 3], Self)> {
        let has_two = earlier.as_ref().map_or(batch.error != batch.output, |files| files.len() > 1);
        let mut outputs = Self { notice: batch.notice.clone(), ..Self::default() };
        let mut earlier = earlier.into_iter().flatten();
        let mut add = |path: Option<&Path>, append: bool| match (path, earlier.next().flatten()) {
            (None, _) => anyhow::Ok(outputs.add(None, None, user)?),
            (_, Some((file, span))) => Ok(outputs.add(Some(file), Some(span), user)?),
            (Some(path), None) => {
                let file = create(path, append)
                    .with_context(|| format!("cannot create the output file {}", path.display()))?;
                let span = first_span(&file)?;
                Ok(outputs.add(Some(file), span, user)?)
            }
        };
        let output = add(batch.output.as_deref(), batch.append[0])?;
        let error = match &batch.error {
            Some(path) if has_two => add(Some(path), batch.append[1])?,
            _ => output.try_clone()?,
        };
        // Two paths can lead to one file, whose contents must be printed again only once.
        outputs.sinks.dedup_by(|a, b| a.inode().is_some() && a.inode() == b.inode());
        let input = batch.input.as_deref().unwrap_or(Path::new("/dev/null"));
        let input = open(OpenOptions::new().read(true), input)
            .with_context(|| format!("cannot open the input file {}", input.display()))?;
        Ok(([input.into(), output, error], outputs))
    }

    /// See [`ToInit::BeginAgain`](crate::control::ToInit::BeginAgain).
    pub fn begin_again(&mut self, may_empty: bool) -> anyhow::Result<()> {
        let Some(notice) = self.notice.clone() else { return Ok(()) };
        for (file, span) in self.files().flatten().filter(|(_, span)| span.end > 0) {
            // Only for the rack's own files is it known who else has written to them.
            match (may_empty && span.inode != 0).then(|| file.set_len(0)) {
                Some(Ok(())) => (span.start, span.end) = (0, 0),
                Some(Err(error)) if error.kind() != ErrorKind::AlreadyExists => {
                    return Err(error).context("its output file could not be emptied");
                }
                _ => super::notice::append(file, span.end, &notice).context(WRITE_FAILED)?,
            }
        }
        Ok(())
    }

    pub fn give_log(&mut self, log: Log) {
        self.sinks[0].target.get_or_insert(Target::Log(log));
    }

    fn add(&mut self, file: Option<File>, span: Option<OutputSpan>, user: &User) -> io::Result<OwnedFd> {
        let (pipe, stream) = match &file {
            Some(file) if span.is_some() => {
                self.check_at = Some(Instant::now() + CHECK_INTERVAL);
                (None, file.try_clone()?.into())
            }
            _ => {
                let (reader, writer) = crate::pipe_for(user)?;
                rustix::io::ioctl_fionbio(&reader, true)?;
                (Some(reader), writer.into())
            }
        };
        self.sinks.push(Sink {
            pipe,
            target: file.map(Target::File),
            span,
            held: Vec::new(),
            held_until: None,
        });
        Ok(stream)
    }

    pub fn inodes(&self) -> Vec<u64> {
        self.sinks.iter().filter_map(Sink::inode).collect()
    }

    /// For each sink, its file and span if the job writes to that itself.
    pub fn files(&mut self) -> impl Iterator<Item = Option<(&File, &mut OutputSpan)>> {
        self.sinks.iter_mut().map(|sink| sink.target.as_ref().map(Target::file).zip(sink.span.as_mut()))
    }

    /// The log, if standard output goes there.
    pub fn log(&mut self) -> Option<&mut Log> {
        if let Some(Target::Log(log)) = &mut self.sinks.first_mut()?.target { Some(log) } else { None }
    }

    /// Call it after [`Self::drain`]. `printed_bytes` is as in [`ToInit::Drain`](crate::control::ToInit::Drain).
    pub fn spans(&self, printed_bytes: &BTreeMap<u64, u64>) -> Vec<Option<OutputSpan>> {
        let span_of = |sink: &Sink| match sink.target.as_ref()? {
            Target::Log(log) => {
                Some(OutputSpan { end: log.length(), own_bytes: log.length(), ..Default::default() })
            }
            Target::File(file) => {
                let span = sink.span?;
                let own_bytes = span.own_bytes + printed_bytes.get(&span.inode).unwrap_or(&0);
                // An end that is unknown makes it a shared file's.
                let end = file.metadata().map_or(0, |found| found.len());
                Some(OutputSpan { end, own_bytes, ..span })
            }
        };
        self.sinks.iter().map(span_of).collect()
    }

    pub fn pipes(&self) -> impl Iterator<Item = BorrowedFd<'_>> {
        self.sinks
            .iter()
            .filter(|sink| sink.target.is_some())
            .filter_map(|sink| Some(sink.pipe.as_ref()?.as_fd()))
    }

    pub fn time_to_publish(&self) -> Option<Duration> {
        let deadlines = self.sinks.iter().map(|sink| sink.held_until).chain([self.publish_at, self.check_at]);
        deadlines.flatten().min().map(|at| at.saturating_duration_since(Instant::now()))
    }

    /// Copies a piece of whatever has arrived.
    pub fn copy(&mut self) -> anyhow::Result<()> {
        for sink in &mut self.sinks {
            if sink.copy_piece().context(WRITE_FAILED)? {
                self.publish_at.get_or_insert_with(|| Instant::now() + PUBLISH_DELAY);
            }
        }
        let now = Instant::now();
        if [self.publish_at, self.check_at].into_iter().flatten().any(|at| at <= now) {
            (self.publish_at, self.check_at) = (None, self.check_at.map(|_| now + CHECK_INTERVAL));
            self.sinks.iter().try_for_each(Sink::publish).context(WRITE_FAILED)?;
        }
        Ok(())
    }

    /// Saves all that has arrived, even the start of a line. No process may be running.
    pub fn drain(&mut self) -> anyhow::Result<()> {
        self.copy_all()?;
        self.sinks.iter().try_for_each(Sink::publish).context(WRITE_FAILED)
    }

    fn copy_all(&mut self) -> anyhow::Result<()> {
        for sink in &mut self.sinks {
            while sink.copy_piece().context(WRITE_FAILED)? {}
            sink.write_held(sink.held.len()).context(WRITE_FAILED)?;
        }
        Ok(())
    }

    /// Copies the rest, once no process is left to write more.
    pub fn finish(&mut self, kill_reason: Option<&str>) -> anyhow::Result<()> {
        self.copy_all()?;
        if let Some((target, reason)) =
            self.sinks.last().and_then(|sink| sink.target.as_ref()).zip(kill_reason)
        {
            target.file().write_all(format!("splitkernel: {reason}\n").as_bytes()).context(WRITE_FAILED)?;
        }
        self.sinks.iter().try_for_each(Sink::publish).context(WRITE_FAILED)
    }
}

impl Target {
    fn file(&self) -> &File {
        match self {
            Self::File(file) => file,
            Self::Log(log) => log.file(),
        }
    }

    fn append(&mut self, bytes: &[u8]) -> io::Result<()> {
        match self {
            Self::File(file) => file.write_all(bytes),
            Self::Log(log) => log.append(bytes),
        }
    }
}

impl Sink {
    fn inode(&self) -> Option<u64> {
        Some(self.span?.inode).filter(|&inode| inode != 0)
    }

    /// Returns whether there was anything to copy.
    fn copy_piece(&mut self) -> io::Result<bool> {
        let (Some(pipe), Some(_)) = (&mut self.pipe, &self.target) else { return Ok(false) };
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
        self.target.iter_mut().try_for_each(|target| target.append(&self.held[..length]))?;
        self.held.drain(..length);
        self.held_until = (!self.held.is_empty()).then(|| Instant::now() + LINE_TIMEOUT);
        Ok(length > 0)
    }

    /// Closing any descriptor of a rack file publishes it, and tells if any write to it has failed since it was opened.
    fn publish(&self) -> io::Result<()> {
        self.target.iter().try_for_each(|target| Ok(nix::unistd::close(target.file().try_clone()?)?))
    }
}
