//! Others can empty and rewrite a job's output file without voiding its checkpoint. Their bytes must not be replayed as the job's.

use anyhow::ensure;
use sk_file_client::JobFiles;
use sk_protocol::codec;
use sk_protocol::job::Progress;

use crate::control::{OutputMark, OutputSpan};

/// So much is read at each end of what the job has printed.
const SAMPLE_BYTES: u64 = 64 << 10;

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

/// Call it once pid 1 has opened the files again.
pub async fn check(files: &JobFiles, progress: Option<&Progress>) -> anyhow::Result<()> {
    let Some(encoded) = progress.and_then(|it| it.output_mark.as_ref()) else { return Ok(()) };
    let mark: OutputMark = codec::decode(encoded)?;
    let Some(earlier) = mark.fingerprint else { return Ok(()) };
    ensure!(
        fingerprint(files, &mark).await? == earlier,
        "its output file has been rewritten since its checkpoint"
    );
    Ok(())
}
