//! Saves a shim's job as a checkpoint, or finds out whether it could be saved.

use std::collections::BTreeSet;
use std::ffi::CString;
use std::fs::{self, File};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use sk_manifest::{LIGHT_PROCESSES_SINCE, Manifest, Refusal, Volume, Writer};
use sk_pager::JobMemory;
use sk_protocol::codec;
use sk_protocol::compute::SCRIPT_PATH;
use sk_protocol::size::ByteSize;
use sk_protocol::version::Version;
use sk_sandbox::checkpoint_files::inheritance_path;
use sk_shared_memory::JobFolder;
use sk_supervisor::{Description, Hold, PagingScope, Supervisor};

use super::messages::{Saved, Source};
use super::{holdings, spare_files};
use crate::sandbox::in_image;

pub const FREEZE_TIMEOUT: Duration = Duration::from_secs(2);
pub const DESCRIPTION_TIMEOUT: Duration = Duration::from_secs(30);
/// How long a job runs between tries, in all, before we give up on a state that should have passed.
const PATIENCE: Duration = Duration::from_secs(1);

/// What is saved of a job besides its processes.
#[derive(Clone)]
pub struct Belongings {
    pub memory: JobMemory,
    pub shared_memory: JobFolder,
    pub mount_points: BTreeSet<PathBuf>,
}

/// A node of version 14 cannot rebuild a light process.
pub fn paging_scope(rack: Version) -> PagingScope {
    if rack >= LIGHT_PROCESSES_SINCE { PagingScope::ToSave } else { PagingScope::EveryProcess }
}

/// Freezes the job and describes it. After a refusal it runs on, even if it was frozen by `hold`.
pub fn describe(
    supervisor: &Supervisor,
    scope: PagingScope,
    mut hold: Option<Hold>,
) -> Result<(Hold, Description), Refusal> {
    let mut waited = Duration::ZERO;
    loop {
        let not_frozen =
            || Refusal::NotNow(format!("one of its threads did not pause within {FREEZE_TIMEOUT:?}"));
        let frozen = hold.take().or_else(|| supervisor.freeze(FREEZE_TIMEOUT)).ok_or_else(not_frozen)?;
        let began = Instant::now();
        match supervisor.describe(scope, DESCRIPTION_TIMEOUT) {
            Err(Refusal::NotNow(reason)) if waited < PATIENCE => {
                tracing::debug!(reason, "a job is not described yet")
            }
            described => {
                tracing::debug!(took = ?began.elapsed(), "a job was described");
                return described.map(|description| (frozen, description));
            }
        }
        drop(frozen);
        // The job gets at least as long to run as the try has held it.
        let pause = began.elapsed().max(waited / 8);
        std::thread::sleep(pause);
        waited += pause;
    }
}

/// Refuses if the memory that is copied to the checkpoint's file would take more than `room_bytes`.
pub fn check_room(manifest: &Manifest, room_bytes: u64) -> Result<(), Refusal> {
    let copied = manifest.live_processes().flat_map(|it| &it.space.unpaged).map(|it| it.end - it.start).sum();
    match copied <= room_bytes {
        true => Ok(()),
        false => Err(Refusal::NotNow(format!(
            "the storage nodes have too little room for a copy of its small processes, which take {}",
            ByteSize(copied)
        ))),
    }
}

/// The job must have been frozen since it was described.
pub fn write(
    mut description: Description,
    Belongings { memory, shared_memory, mount_points }: &Belongings,
    path: &Path,
    version: Version,
    with_spare_files: bool,
) -> Result<Saved, Refusal> {
    let began = Instant::now();
    super::container_image::describe(&mut description.manifest)?;
    let script_time = fs::metadata(in_image(SCRIPT_PATH)).and_then(|script| script.modified());
    description.manifest.script_time = script_time.ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    description.manifest.mount_points =
        mount_points.iter().map(|it| CString::new(it.as_os_str().as_bytes()).ok()).collect();
    description.manifest.reduce_for(version);
    description.manifest.check_readable_by(version)?;
    let tie_to_node = holdings::tie_to_node(&description.manifest).or(description.tie_to_node.take());
    let work = || {
        if with_spare_files && tie_to_node.is_none() {
            spare_files::save(&description, path)?;
        }
        shared_memory.flush();
        memory.flush_frozen()?;
        let flushed = began.elapsed();
        // It has the digest key, which the job must not learn.
        let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        description.write(memory, &shared_memory.files().save(), Writer::new(file.try_clone()?)?)?;
        file.sync_all()?;
        let inheritance = memory.pages().inheritance().context("it has lost its memory")?;
        fs::write(inheritance_path(path), codec::encode(&inheritance))?;
        tracing::debug!(?flushed, took = ?began.elapsed(), bytes = file.metadata()?.len(), "a job was saved");
        anyhow::Ok(())
    };
    work().map_err(|error| Refusal::NotNow(format!("it could not be saved: {error:#}")))?;
    let [in_rack, in_tmp] =
        [Volume::Rack, Volume::Tmp].map(|it| description.manifest.held_inodes(it).collect());
    let standby_obstacle =
        description.manifest.has_datagram_socket().then(|| "it has a datagram socket".into());
    let code = holdings::code_files(&description.manifest);
    let inputs = holdings::input_files(&description.manifest);
    Ok(Saved { in_rack, in_tmp, inputs, code, standby_obstacle, tie_to_node })
}

/// Asks the memory nodes for the pages of a saved job.
pub fn inherit(memory: &JobMemory, Source { path, generation, .. }: &Source) -> anyhow::Result<()> {
    memory.pages().inherit(codec::decode(&fs::read(inheritance_path(path))?)?, *generation);
    Ok(())
}
