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
use sk_compute::{FileNaming, check_outlasts_job, open_with_folders};
use sk_sys::rack_files::OUTPUT_FILE_FLAGS;
use sk_sys::tripwire::Tripwire;
use tokio::io::AsyncWriteExt;
use tokio::net::unix::pipe;
use tokio::sync::mpsc;

use super::copying::Lines;
use super::{OWN_ERRORS, Step};
use crate::job::stdio;

/// A task that does not read its input holds up the others only once it is this far behind.
const QUEUED_PIECES_MAX: usize = 1024;
const PIECE_BYTES_MAX: usize = 4096;

pub struct Streams {
    step: Step,
    /// For the tasks that have no files of their own.
    shared: [Arc<File>; 2],
    input: File,
    /// Those of tasks that have started, which a later task's start must not empty.
    created: HashSet<PathBuf>,
}

impl Streams {
    pub fn open(step: &Step, naming: &FileNaming) -> Result<Self> {
        let own = |stream: &dyn AsFd| anyhow::Ok(File::from(stream.as_fd().try_clone_to_owned()?));
        let shared = |pattern: &Option<PathBuf>| pattern.clone().filter(|pattern| !is_for_each(pattern));
        let output = match shared(&step.output) {
            Some(pattern) => create(&naming.expand(&pattern), step.appends)?,
            None => own(&io::stdout())?,
        };
        let error = match shared(&step.error) {
            Some(pattern) if pattern == Path::new(OWN_ERRORS) => own(&io::stderr())?,
            Some(pattern) => create(&naming.expand(&pattern), step.appends)?,
            None if step.error.is_none() && shared(&step.output).is_some() => output.try_clone()?,
            None => own(&io::stderr())?,
        };
        let input = match shared(&step.input) {
            Some(pattern) => open(&naming.expand(&pattern))?,
            None => own(&io::stdin())?,
        };
        Ok(Self { step: step.clone(), shared: [output, error].map(Arc::new), input, created: HashSet::new() })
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

    /// Where the output and the errors of a task go, or with `None` those of a relay, and what is done to them on the way.
    ///
    /// As under Slurm, a task gets pipes. It writes itself only to a file that is named for it or for its node.
    pub fn outputs_for(&mut self, task: Option<&FileNaming>) -> Result<[(Arc<File>, Option<Lines>); 2]> {
        let width = (self.step.tasks.count - 1).to_string().len();
        let label = task.filter(|_| self.step.labels_lines).map(|naming| format!("{:width$}: ", naming.rank));
        let lines =
            Lines { prefix: label.clone().unwrap_or_default(), are_kept_whole: !self.step.is_unbuffered };
        let patterns =
            [self.step.output.as_deref(), self.step.error.as_deref().or(self.step.output.as_deref())];
        let [output, error] =
            [0, 1].map(|stream| match patterns[stream].filter(|it| is_for_each(it)).zip(task) {
                Some((pattern, naming)) => {
                    let path = naming.expand(pattern);
                    let keeps_contents = !self.created.insert(path.clone()) || self.step.appends;
                    anyhow::Ok((
                        create(&path, keeps_contents)?.into(),
                        label.is_some().then(|| lines.clone()),
                    ))
                }
                None => Ok((self.shared[stream].clone(), Some(lines.clone()))),
            });
        Ok([output?, error?])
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

/// Whether the name differs from task to task, or from node to node.
fn is_for_each(pattern: &Path) -> bool {
    let letter =
        |part: &str| part.trim_start_matches(|it: char| it.is_ascii_digit()).starts_with(['t', 'n', 'N']);
    pattern.to_string_lossy().replace("%%", "").split('%').skip(1).any(letter)
}

/// Always in append mode, since a node's tasks, or the two streams, may have one file.
fn create(path: &Path, keeps_contents: bool) -> Result<File> {
    let file = open_with_folders(path, |path| {
        File::options().create(true).append(true).custom_flags(OUTPUT_FILE_FLAGS).open(path)
    });
    let file = file.with_context(|| format!("cannot create the output file {}", path.display()))?;
    check_outlasts_job(&file).with_context(|| format!("{} would be lost", path.display()))?;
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
