//! The monitor's part in keeping a job's output files across a checkpoint. It knows them by their inodes.

use std::collections::BTreeMap;

use anyhow::Context;
use sk_file_client::{JobFiles, PrintedFile, Printing, ShownOrphan};
use sk_protocol::codec;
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
