//! Prints again what a job had printed at its checkpoint, when it goes on from there in a new attempt.
//!
//! Its log and its output files then end with the whole output of one run. A file that ends where it did at the checkpoint
//! needs nothing, and the monitor has cut it back to there if it could, unless the job asked to append.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileExt, MetadataExt};

use anyhow::{Context, ensure};
use rustix::fs::{Mode, OFlags};

use super::notice;
use super::output::Outputs;
use crate::control::{Launch, OutputMark, OutputSpan};

const COPY_BYTES: u64 = 256 << 10;
const REMOVED: &str = "its output file has been removed or replaced";

pub struct Replay {
    mark: OutputMark,
    /// For each sink, a way to read its file, if the job writes to that itself.
    readers: Vec<Option<File>>,
    /// As in [`BatchOutput`](crate::control::BatchOutput).
    notice: Option<String>,
    earlier_log: io::Result<File>,
}

impl Replay {
    /// Gives nothing for a job that starts from its beginning, or that goes on in the same attempt.
    ///
    /// Call it with root's rights, and outside the job's root. It changes nothing.
    pub fn plan(launch: &Launch) -> anyhow::Result<Option<Self>> {
        let found = launch.output_mark.clone().zip(launch.batch.as_ref());
        let Some((mark, batch)) = found.filter(|(mark, batch)| mark.log != batch.log) else {
            return Ok(None);
        };
        let open = |span: OutputSpan| {
            let file = File::open(launch.output_paths.get(&span.inode).context(REMOVED)?)?;
            ensure!(file.metadata()?.nlink() > 0, REMOVED);
            Ok(file)
        };
        let spans = mark.spans.iter().zip([&batch.output, &batch.error]);
        let readers = spans.map(|(span, path)| span.filter(|_| path.is_some()).map(open).transpose());
        let readers = readers.collect::<anyhow::Result<_>>()?;
        Ok(Some(Self {
            mark,
            readers,
            notice: batch.notice.clone(),
            earlier_log: Err(io::ErrorKind::NotFound.into()),
        }))
    }

    /// Call it with root's rights.
    pub fn open_log(&mut self, logs: &OwnedFd) {
        let opened =
            rustix::fs::openat(logs, &self.mark.log, OFlags::RDONLY | OFlags::CLOEXEC, Mode::empty());
        self.earlier_log = opened.map(File::from).map_err(io::Error::from);
    }

    /// What the mark names stays as it is, so that another attempt can replay it too.
    pub fn make(self, outputs: &mut Outputs) -> anyhow::Result<()> {
        const LOST: &str = "what it had printed at its checkpoint is no longer there";
        if let (Some(log), Some(Some(earlier))) = (outputs.log(), self.mark.spans.first()) {
            self.earlier_log
                .and_then(|from| copy(&from, earlier, |piece| log.append(piece)))
                .context(LOST)?;
        }
        for (file, reader) in outputs.files().zip(self.readers) {
            let Some(((mut file, span), from)) = file.zip(reader) else { continue };
            let length = file.metadata()?.len();
            ensure!(length >= span.end, LOST);
            // The job has added nothing to a shared span, since that would have voided its checkpoint. But a node from
            // before version 14 does not void it.
            ensure!(
                !(self.mark.predates_tails() && length > span.end && span.is_shared()),
                "it may have printed to a file that others have written too"
            );
            if length > span.end && !span.is_shared() {
                if let Some(notice) = &self.notice {
                    span.start += notice::length_at(&from, span.start, notice);
                    notice::append(file, length, notice)?;
                }
                copy(&from, span, |piece| file.write_all(piece))?;
                // The file client counts the notice and the copy among what the job has printed on this node.
                (span.start, span.own_bytes) = (length, 0);
            }
        }
        outputs.drain()
    }
}

fn copy(from: &File, span: &OutputSpan, mut append: impl FnMut(&[u8]) -> io::Result<()>) -> io::Result<()> {
    (span.start..span.end).step_by(COPY_BYTES as usize).try_for_each(|offset| {
        let mut piece = vec![0; COPY_BYTES.min(span.end - offset) as usize];
        from.read_exact_at(&mut piece, offset).and_then(|()| append(&piece))
    })
}
