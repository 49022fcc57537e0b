//! `splitkernel mount`

use std::convert::Infallible;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use sd_notify::NotifyState;
use sk_file_client::{FileClient, detach_dead_mounts};
use sk_membership::{ManagerClient, ManagerError};
use sk_protocol::ids::Role;
use sk_protocol::storage::{Disk, SessionHolder};
use sk_storage_client::StorageClient;

use crate::interruptions::Interruptions;
use crate::rack::Rack;

const WORKERS: usize = 4;
const UNMOUNT_POLL: Duration = Duration::from_millis(250);
const CONFIG_POLL: Duration = Duration::from_secs(2);
/// How long to try to save what open files have not yet saved, before leaving anyway.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(2);
const LOSS: &str =
    "the last files of a copy through this mount may not have been saved; make that copy again";

#[derive(clap::Args)]
pub struct Arguments {
    /// Where the files appear, until this command is interrupted or the directory is unmounted
    directory: PathBuf,
}

pub fn execute(rack: &Rack, Arguments { directory }: Arguments) -> Result<()> {
    sk_fuse::free_killed_servers();
    crate::trust::make_mount_point(&directory).with_context(|| {
        format!("cannot mount on {}; it takes root and a folder of root's", directory.display())
    })?;
    crate::logging::start();
    let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(WORKERS).enable_all().build()?;
    let outcome = runtime.block_on(serve(rack, &directory));
    runtime.shutdown_background();
    // After a failure the dead mount stays until the next start, so that nothing is written to the disk below.
    outcome.inspect(|()| detach_dead_mounts(&directory))
}

async fn serve(rack: &Rack, directory: &Path) -> Result<()> {
    let (mut config, endpoint) = rack.connect()?;
    let host = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let holder = SessionHolder::Visitor { description: format!("{host}:{}", directory.display()) };
    let mut interruptions = Interruptions::catch()?;
    let mut may_have_lost_changes = false;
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
        if may_have_lost_changes {
            client.inherit_loss();
        }
        let mut mount = client.mount_files(directory).with_context(|| {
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
                tracing::warn!("the rack gave this mount up for dead, so its open files fail; mounting again");
                _ = tokio::time::timeout(CLOSE_TIMEOUT, client.drop_cached_pages()).await;
                may_have_lost_changes = client.may_have_lost_changes();
                if may_have_lost_changes {
                    tracing::error!("{LOSS}");
                }
                continue;
            }
            never = following => match never {},
            () = unmounted => {}
            _ = interruptions.next() => {}
        }
        let grace =
            Duration::from_secs(if client.may_have_lost_changes() { config.grace_seconds } else { 0 });
        _ = tokio::time::timeout(CLOSE_TIMEOUT + grace, client.close()).await;
        ensure!(!client.may_have_lost_changes(), LOSS);
        return Ok(());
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
