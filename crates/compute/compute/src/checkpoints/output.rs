//! The monitor's part in keeping a job's output files across a checkpoint. It knows them by their inodes.

use std::collections::BTreeMap;

use anyhow::Context;
use sk_file_client::{JobFiles, PrintedFile, Printing, ShownOrphan};
use sk_protocol::codec;
use sk_protocol::job::OpenMode;
use sk_protocol::storage::FileError;

use crate::control::{OutputMark, OutputSpan};
use crate::jobs::Job;
use crate::monitor::Monitor;

/// So much is read at each end of what the job has printed.
const SAMPLE_BYTES: u64 = 64 << 10;
const DIGESTED_BYTES_MAX: u64 = 64 << 20;
const PIECE_BYTES: u64 = 2 << 20;

/// That of the checkpoint from which the job goes on.
pub fn earlier_mark(job: &Job) -> anyhow::Result<Option<OutputMark>> {
    Ok(job.earlier.get().and_then(|it| it.output_mark.as_deref()).map(codec::decode).transpose()?)
}

/// Printing to a shared file voids a standby checkpoint. But a job that would then empty that file as it begins again keeps
/// its checkpoint, and has its tail cut if that is still its own.
pub fn printed_files(job: &Job, mark: &OutputMark) -> Vec<PrintedFile> {
    let may_void = job.spec.batch.as_ref().is_some_and(|batch| batch.open_mode.keeps_contents(false));
    let printing = |span: OutputSpan| match span.is_shared() {
        false => Printing::IsHarmless,
        true if may_void => Printing::Voids,
        true => Printing::NeedsCut,
    };
    mark.files().map(|it| PrintedFile { inode: it.inode, length: it.end, printing: printing(it) }).collect()
}

/// Gives the mark's files names by which pid 1 can open them. It leaves out those that no longer exist.
pub async fn show(
    monitor: &Monitor,
    mark: Option<&OutputMark>,
) -> anyhow::Result<BTreeMap<u64, ShownOrphan>> {
    let mut shown = BTreeMap::new();
    for OutputSpan { inode, .. } in mark.map(|mark| Vec::from_iter(mark.files())).unwrap_or_default() {
        match monitor.files.show_orphans(&monitor.mounts, None, &[inode]).await {
            Err(FileError::InodeGone) => {}
            found => shown.extend([inode].into_iter().zip(found.context("cannot find its output file")?)),
        }
    }
    Ok(shown)
}

/// Others can empty and rewrite an output file without voiding the checkpoint. Their bytes must not be replayed as the job's.
pub async fn fingerprint(files: &JobFiles, mark: &OutputMark) -> anyhow::Result<u64> {
    let mut samples = Vec::new();
    for span in &mark.spans {
        let &Some(OutputSpan { inode: inode @ 1.., start, end, .. }) = span else { continue };
        let bytes = end.saturating_sub(start).min(SAMPLE_BYTES);
        if bytes > 0 {
            samples.extend(files.read_committed(inode, start..start + bytes).await?);
            samples.extend(files.read_committed(inode, end - bytes..end).await?);
        }
    }
    Ok(sk_manifest::hash(&samples))
}

/// Unlike the fingerprint, it covers every byte. It leaves out a span that would take too long to read.
pub async fn digest(files: &JobFiles, mark: &OutputMark) -> anyhow::Result<u64> {
    let mut hashes = Vec::new();
    for span in Vec::from_iter(mark.files().filter(|it| it.end <= it.start + DIGESTED_BYTES_MAX)) {
        for start in (span.start..span.end).step_by(PIECE_BYTES as usize) {
            let piece = files.read_committed(span.inode, start..span.end.min(start + PIECE_BYTES)).await?;
            hashes.extend(sk_manifest::hash(&piece).to_le_bytes());
        }
    }
    Ok(sk_manifest::hash(&hashes))
}

/// Call it once pid 1 has opened the files again.
pub async fn is_rewritten(files: &JobFiles, job: &Job) -> anyhow::Result<bool> {
    let Some(mark) = earlier_mark(job)? else { return Ok(false) };
    let Some(earlier) = mark.fingerprint else { return Ok(false) };
    Ok(fingerprint(files, &mark).await? != earlier
        || mark.digest.is_some() && Some(digest(files, &mark).await?) != mark.digest)
}

pub const CANNOT_BE_CUT: &str = "its node failed, and its output file has grown since a checkpoint that is from before \
    protocol version 14; going on would repeat lines, and emptying the file could erase other jobs', so submit it again";

/// Whether the job can neither go on nor begin again. Call it once pid 1 has opened the files again.
pub async fn cannot_be_cut(files: &JobFiles, job: &Job) -> anyhow::Result<bool> {
    let Some((mark, batch)) = earlier_mark(job)?.zip(job.spec.batch.as_ref()) else { return Ok(false) };
    let has_byte_at =
        |inode, at| async move { Ok(!files.read_committed(inode, at..at + 1).await?.is_empty()) };
    has_tail_of_unknown_writers(mark, batch.open_mode, has_byte_at).await
}

/// The other open modes keep the file, and add one whole run to it.
async fn has_tail_of_unknown_writers<F: Future<Output = anyhow::Result<bool>>>(
    mark: OutputMark,
    mode: OpenMode,
    has_byte_at: impl Fn(u64, u64) -> F,
) -> anyhow::Result<bool> {
    if mode == OpenMode::Truncate && mark.predates_tails() {
        for span in Vec::from_iter(mark.files()) {
            if has_byte_at(span.inode, span.end).await? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_truncating_job_fails_if_its_output_has_grown_since_a_checkpoint_from_before_version_14() {
        for (fingerprint, digest, mode, length, fails) in [
            (Some(1), None, OpenMode::Truncate, 11, true),
            (Some(1), None, OpenMode::Truncate, 10, false),
            (Some(1), None, OpenMode::Append, 11, false),
            (Some(1), None, OpenMode::TruncateOwn, 11, false),
            (Some(1), Some(1), OpenMode::Truncate, 11, false),
            // A suspended job's mark has neither.
            (None, None, OpenMode::Truncate, 11, false),
        ] {
            let spans = vec![Some(OutputSpan { inode: 7, start: 0, end: 10, own_bytes: 10 })];
            let stored = codec::encode(&OutputMark { spans, fingerprint, digest, ..Default::default() });
            let has_byte_at = |_, at| async move { Ok(at < length) };
            let found = has_tail_of_unknown_writers(codec::decode(&stored).unwrap(), mode, has_byte_at).await;
            assert_eq!(found.unwrap(), fails, "{fingerprint:?} {digest:?} {mode:?} {length}");
        }
    }
}
