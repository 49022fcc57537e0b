//! `splitkernel mount`

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use sd_notify::NotifyState;
use sk_file_client::{Access, FileClient, detach_dead_mounts};
use sk_membership::{ManagerClient, ManagerError};
use sk_protocol::ids::Role;
use sk_protocol::storage::{Disk, FileError, SessionHolder};
use sk_storage_client::StorageClient;

use crate::host::{self, Machine};
use crate::interruptions::Interruptions;
use crate::rack::Rack;

const WORKERS: usize = 4;
const UNMOUNT_POLL: Duration = Duration::from_millis(250);
const CONFIG_POLL: Duration = Duration::from_secs(2);
/// Nothing is lost after this: a session that we fail to end runs out, and a drop of pages goes on once the mount is gone.
const LEAVING_TIMEOUT: Duration = Duration::from_secs(2);
const LOSS: &str = "this mount has lost the rack, so its last changes may not have been saved; unmount it, mount again, and repeat the copy";

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the files appear, until this command is interrupted or the directory is unmounted
    directory: PathBuf,
    /// Refuse every change. Such a mount needs neither Linux 6.18 nor a loop device
    #[arg(long)]
    read_only: bool,
}

pub fn execute(rack: &Rack, Arguments { directory, read_only }: Arguments) -> Result<()> {
    // Only `/proc` shows whether a program's write appends, and FUSE numbers its threads as our namespace does.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    ensure!(
        sk_sys::procfs::field(&status, "NSpid:").is_some_and(|pids| pids.split_whitespace().count() == 1),
        "/proc is missing or belongs to another pid namespace, so appends could be misplaced; mount this namespace's own"
    );
    sk_fuse::free_killed_servers();
    crate::trust::make_mount_point(&directory).with_context(|| {
        format!("cannot mount on {}; it takes root and a folder of root's", directory.display())
    })?;
    let access = if read_only { Access::ReadOnly } else { Access::ReadWrite };
    if !read_only {
        host::require_fitness_for(Machine::Login)
            .map_err(|error| anyhow!("{error}, or mount with --read-only"))?;
    }
    crate::logging::start();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(WORKERS).enable_all().build()?;
    let outcome = runtime.block_on(serve(rack, &directory, access));
    runtime.shutdown_background();
    // After a failure the dead mount stays until the next start, so that nothing is written to the disk below.
    outcome.inspect(|()| detach_dead_mounts(&directory))
}

async fn serve(rack: &Rack, directory: &Path, access: Access) -> Result<()> {
    let (mut config, endpoint) = rack.connect()?;
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let holder = SessionHolder::Visitor { description: format!("{host}:{}", directory.display()) };
    let mut interruptions = Interruptions::catch()?;
    loop {
        tracing::info!("waiting for the storage nodes");
        // Any addresses that the last session learnt are lost with it, so those in the file must be current.
        config = rack.config().unwrap_or(config);
        let storage = StorageClient::new(endpoint.clone(), &config);
        let mut following = pin!(follow_addresses(rack, &storage));
        let manager = ManagerClient::new(&endpoint, &config).on_wait(|_| {});
        let client = tokio::select! {
            client = FileClient::start(&storage, &config, holder.clone()) => client?,
            never = &mut following => match never {},
            // The storage client would wait for ever for nodes that refuse this build.
            Err(refusal @ ManagerError::Refused(_)) = manager.view() => return Err(refusal.into()),
            _ = interruptions.next() => return Ok(()),
        };
        let mut mount = client.mount_files(directory, access).with_context(|| {
            format!("cannot mount on {}; it takes root and /dev/fuse", directory.display())
        })?;
        mount.restore_binds();
        tracing::info!(directory = %directory.display(), "mounted");
        sd_notify::notify(&[NotifyState::Ready]).context("cannot tell systemd that the files are mounted")?;
        let unmounted = async {
            while mount.is_attached() {
                tokio::time::sleep(UNMOUNT_POLL).await;
            }
        };
        tokio::select! {
            () = client.fenced() => {
                _ = tokio::time::timeout(LEAVING_TIMEOUT, client.drop_cached_pages()).await;
                tracing::warn!("the rack gave this mount up for dead, so its open files fail; mounting again");
                continue;
            }
            never = &mut following => match never {},
            never = client.stop_reads_when_cut_off(Duration::from_secs(config.grace_seconds)) => match never {},
            () = unmounted => {}
            _ = interruptions.next() => {}
        }
        let saving = async {
            // Only a mount that is still there can collect the stores to its mappings.
            let collected = client.save().await;
            // No call may succeed after the last save.
            drop(mount);
            client.save().await.and(collected)
        };
        let saved = tokio::select! {
            saved = tokio::time::timeout(Duration::from_secs(config.grace_seconds), saving) => match saved {
                Ok(Err(FileError::SessionEnded)) | Err(_) => Err(anyhow!(LOSS)),
                Ok(saved) => saved.context("some writes to this mount's files were lost, and no program has been told"),
            },
            never = following => match never {},
        };
        _ = tokio::time::timeout(LEAVING_TIMEOUT, client.close()).await;
        return saved;
    }
}

/// All the storage nodes that we know may have been replaced while we were silent, and then only `rack.toml` names others.
async fn follow_addresses(rack: &Rack, storage: &StorageClient) -> Infallible {
    loop {
        tokio::time::sleep(CONFIG_POLL).await;
        // It may be in the middle of an edit.
        let Ok(config) = rack.config() else { continue };
        for (name, node) in config.nodes_of(Role::Storage) {
            storage.learn_address(Disk(name.index), &node.address);
        }
    }
}
