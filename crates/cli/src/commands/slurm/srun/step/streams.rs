//! Where the standard streams of a step's tasks lead.
//!
//! A file that tasks share is written by the first `srun` alone, since two nodes cannot append to one file safely.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, IsTerminal};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::{FutureExt, join_all};
use sk_compute::{FileNaming, check_outlasts_job};
use sk_sys::rack_files::OUTPUT_FILE_FLAGS;
use sk_sys::tripwire::Tripwire;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::unix::pipe;
use tokio::sync::{mpsc, watch};

use super::{OWN_ERRORS, Step};
use crate::job::stdio;
use crate::output;

/// A longer line is passed on in pieces.
const LINE_BYTES_MAX: usize = 64 << 10;
/// A task that does not read its input holds up the others only once it is this far behind.
const QUEUED_PIECES_MAX: usize = 1024;
const PIECE_BYTES_MAX: usize = 4096;

pub struct Streams {
    step: Step,
    /// For the tasks that have no files of their own.
    shared: [File; 2],
    input: File,
    /// Those of tasks that have started, which a later task's start must not empty.
    created: HashSet<PathBuf>,
    /// No later step could read what this one leaves in `/tmp`.
    ends_its_job: bool,
}

impl Streams {
    pub fn open(step: &Step, naming: &FileNaming, ends_its_job: bool) -> Result<Self> {
        let own = |stream: &dyn AsFd| anyhow::Ok(File::from(stream.as_fd().try_clone_to_owned()?));
        let shared = |pattern: &Option<PathBuf>| pattern.clone().filter(|pattern| !is_for_each(pattern));
        let output = match shared(&step.output) {
            Some(pattern) => create(&naming.expand(&pattern), step.appends, ends_its_job)?,
            None => own(&io::stdout())?,
        };
        let error = match shared(&step.error) {
            Some(pattern) if pattern == Path::new(OWN_ERRORS) => own(&io::stderr())?,
            Some(pattern) => create(&naming.expand(&pattern), step.appends, ends_its_job)?,
            None if step.error.is_none() && shared(&step.output).is_some() => output.try_clone()?,
            None => own(&io::stderr())?,
        };
        let input = match shared(&step.input) {
            Some(pattern) => open(&naming.expand(&pattern))?,
            None => own(&io::stdin())?,
        };
        Ok(Self { step: step.clone(), shared: [output, error], input, created: HashSet::new(), ends_its_job })
    }

    /// What is shared passes through the relay's own streams.
    pub fn for_other_node(step: &Step) -> Step {
        let own = |pattern: &Option<PathBuf>| pattern.clone().filter(|pattern| is_for_each(pattern));
        // Or else errors would follow the output into its file.
        let error = own(&step.error).or(step.error.as_ref().map(|_| OWN_ERRORS.into()));
        Step { input: own(&step.input), output: own(&step.output), error, ..step.clone() }
    }

    /// Also gives a pipe that is to go to [`Streams::broadcast`], unless the task can read the input itself.
    pub fn input_for(&self, task: Option<&FileNaming>) -> Result<(OwnedFd, Option<pipe::Sender>)> {
        Ok(match self.step.input.as_deref().filter(|pattern| is_for_each(pattern)).zip(task) {
            Some((pattern, naming)) => (open(&naming.expand(pattern))?.into(), None),
            // A task is in a process group of its own, which may not read the terminal.
            None if self.step.tasks.count == 1 && !self.input.is_terminal() => {
                (self.input.try_clone()?.into(), None)
            }
            None => {
                let (reader, writer) = io::pipe()?;
                (reader.into(), Some(pipe::Sender::from_owned_fd(writer.into())?))
            }
        })
    }

    /// The output and the errors of a task, or with `None` of a relay.
    pub fn outputs_for(&mut self, task: Option<&FileNaming>) -> Result<[File; 2]> {
        let patterns =
            [self.step.output.as_deref(), self.step.error.as_deref().or(self.step.output.as_deref())];
        let [output, error] =
            [0, 1].map(|stream| match patterns[stream].filter(|it| is_for_each(it)).zip(task) {
                Some((pattern, naming)) => {
                    let path = naming.expand(pattern);
                    let keeps_contents = !self.created.insert(path.clone()) || self.step.appends;
                    create(&path, keeps_contents, self.ends_its_job)
                }
                None => Ok(self.shared[stream].try_clone()?),
            });
        Ok([output?, error?])
    }

    /// What to put before each line, or `None` if the child may write without our help.
    pub fn prefix_for(&self, task: Option<&FileNaming>) -> Option<String> {
        let width = (self.step.tasks.count - 1).to_string().len();
        let label = task.filter(|_| self.step.labels_lines).map(|naming| format!("{:width$}: ", naming.rank));
        // As under Slurm, a task gets the files that are named for it or for its node themselves.
        let has_own_files = task.is_some()
            && self.step.output.as_deref().is_some_and(is_for_each)
            && self.step.error.as_deref().is_none_or(is_for_each);
        label.or((self.step.tasks.count > 1 && !self.step.is_unbuffered && !has_own_files).then(String::new))
    }

    /// Gives every task all the input, and then its end. After an error, their tripwires keep the pipes open.
    pub async fn broadcast(self, tasks: Vec<(pipe::Sender, Arc<Tripwire>)>) -> io::Result<()> {
        let feed = |(mut pipe, tripwire): (pipe::Sender, Arc<Tripwire>)| {
            let (queue, mut pieces) = mpsc::channel::<Bytes>(QUEUED_PIECES_MAX);
            let feeding = async move {
                while let Some(piece) = pieces.recv().await {
                    if pipe.write_all(&piece).await.is_err() {
                        return;
                    }
                }
                tripwire.release_input();
            };
            (queue, feeding)
        };
        let (mut queues, feedings): (Vec<_>, Vec<_>) = tasks.into_iter().map(feed).unzip();
        let input = Arc::new(self.input);
        let reading = async {
            while !queues.is_empty() {
                let read = stdio::read_piece(input.clone()).await?;
                for piece in read.chunks(PIECE_BYTES_MAX).map(Bytes::copy_from_slice) {
                    join_all(queues.iter().map(|queue| queue.send(piece.clone()))).await;
                }
                queues.retain(|queue| !read.is_empty() && !queue.is_closed());
            }
            Ok(())
        };
        tokio::try_join!(reading, join_all(feedings).map(Ok)).map(drop)
    }
}

/// Copies whole lines, so that those of different tasks do not mingle. After `cut_off`, it copies only what the pipe
/// holds by then.
pub async fn copy_lines(
    source: impl AsyncRead + AsFd + Unpin,
    sink: File,
    prefix: String,
    mut cut_off: watch::Receiver<bool>,
) -> io::Result<()> {
    let (mut source, mut piece) = (source.take(u64::MAX), vec![0; 8 << 10]);
    let (mut lines, mut is_at_start, mut is_cut_off) = (Vec::new(), true, false);
    loop {
        let length = tokio::select! {
            length = source.read(&mut piece) => length?,
            _ = cut_off.wait_for(|&is_time| is_time), if !is_cut_off => {
                is_cut_off = true;
                source.set_limit(rustix::io::ioctl_fionread(source.get_ref())?);
                continue;
            }
        };
        if length == 0 {
            return stdio::write_records(sink.as_fd(), &lines, || {}).and_then(|()| output::flush(sink));
        }
        let mut whole = 0;
        for line in piece[..length].split_inclusive(|&byte| byte == b'\n') {
            lines.extend(prefix.bytes().filter(|_| is_at_start));
            lines.extend(line);
            is_at_start = line.ends_with(b"\n");
            if is_at_start || lines.len() - whole >= LINE_BYTES_MAX {
                whole = lines.len();
            }
        }
        stdio::write_records(sink.as_fd(), lines.drain(..whole).as_slice(), || {})?;
    }
}

/// Whether the name differs from task to task, or from node to node.
fn is_for_each(pattern: &Path) -> bool {
    let letter =
        |part: &str| part.trim_start_matches(|it: char| it.is_ascii_digit()).starts_with(['t', 'n', 'N']);
    pattern.to_string_lossy().replace("%%", "").split('%').skip(1).any(letter)
}

/// Always in append mode, since a node's tasks, or the two streams, may have one file.
fn create(path: &Path, keeps_contents: bool, must_outlast_job: bool) -> Result<File> {
    let file = File::options().create(true).append(true).custom_flags(OUTPUT_FILE_FLAGS).open(path);
    let file = file.with_context(|| format!("cannot create the output file {}", path.display()))?;
    if must_outlast_job {
        check_outlasts_job(&file).with_context(|| format!("{} would be lost", path.display()))?;
    }
    // A file that has just been made may be read-only, because of the umask.
    let found = file.metadata()?;
    if !keeps_contents && found.is_file() && found.len() > 0 {
        // Unlike an `ftruncate`, this does nothing if the path leads to one of the job's own streams.
        File::create(path)?;
    }
    Ok(file)
}

fn open(path: &Path) -> Result<File> {
    File::open(path).with_context(|| format!("cannot open the input file {}", path.display()))
}
