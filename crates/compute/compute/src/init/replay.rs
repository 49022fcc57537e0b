//! Prints again what a job had printed at its checkpoint, when it goes on from there in a new attempt.
//!
//! Its log and its output files then end as after any requeue: with the whole output of one run.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::fs::FileExt;

use anyhow::{Context, ensure};
use rustix::fs::{Mode, OFlags};

use super::output::Outputs;
use crate::control::{Launch, OutputMark, OutputSpan};

const COPY_BYTES: u64 = 256 << 10;

pub struct Replay {
    mark: OutputMark,
    /// A new attempt keeps what is in the output files.
    appends: bool,
    /// For each sink, a way to read its file, if the job's part of that is to be copied.
    readers: Vec<Option<File>>,
    earlier_log: io::Result<File>,
}

impl Replay {
    /// Gives nothing for a job that starts from its beginning, or that goes on in the same attempt.
    pub fn plan(launch: &Launch) -> Option<Self> {
        let (mark, batch) = launch.output_mark.clone().zip(launch.batch.as_ref())?;
        let earlier_log = Err(io::ErrorKind::NotFound.into());
        (mark.log != batch.log).then_some(Self {
            mark,
            appends: batch.append,
            readers: Vec::new(),
            earlier_log,
        })
    }

    /// Call it with the user's rights. It changes nothing.
    pub fn open_files(&mut self, outputs: &mut Outputs) -> anyhow::Result<()> {
        for (file, earlier) in outputs.files().zip(&self.mark.spans) {
            let mut reader = None;
            if let Some((file, span)) = file {
                let earlier = earlier.filter(|earlier| earlier.inode == span.inode && span.inode != 0);
                let earlier =
                    earlier.context("its output file is not the one that it had at its checkpoint")?;
                // Other writers' lines must not be repeated, and we cannot tell them from the job's.
                let is_all_its_own = earlier.start + earlier.own_bytes == earlier.end;
                if self.appends && is_all_its_own {
                    let opened = File::open(format!("/proc/self/fd/{}", file.as_raw_fd()));
                    reader = Some(opened.context("cannot read its output file")?);
                }
            }
            self.readers.push(reader);
        }
        Ok(())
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
        for ((file, earlier), reader) in outputs.files().zip(self.mark.spans).zip(self.readers) {
            let Some(((mut file, span), earlier)) = file.zip(earlier) else { continue };
            let length = file.metadata()?.len();
            ensure!(length >= earlier.end, LOST);
            *span = earlier;
            if !self.appends {
                file.set_len(earlier.end)?;
            } else if let Some(from) = reader {
                copy(&from, &earlier, |piece| file.write_all(piece))?;
                span.start = length;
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
