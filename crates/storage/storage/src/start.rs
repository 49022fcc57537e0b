//! Starts the monitor's parts.

use std::sync::Arc;
use std::time::Duration;

use sk_archive::Archive;
use sk_consensus::Group;
use sk_protocol::archive::ArchiveRpc;
use sk_protocol::storage::{ChunksRpc, NamesRpc};
use sk_storage_client::StorageClient;
use sk_transport::{Endpoint, NodeContext, RevocationSource};
use tokio::sync::Notify;

use crate::leader::{self, Replica};
use crate::loading::Loading;
use crate::names::{Command, Names};
use crate::upkeep::{self, LocalDisk};
use crate::{service, status};

/// The view usually brings a new version or revocation first, so this need not wake for each entry of the log.
const LOG_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A group that can elect a leader has usually done so by then, which saves reading the log twice.
const READ_LOG_AFTER: Duration = Duration::from_secs(3);

pub async fn run(context: NodeContext) -> anyhow::Result<()> {
    context.endpoint.set_awaits_revocations(true);
    let (client, news) =
        (StorageClient::new(context.endpoint.clone(), &context.config), Arc::new(Notify::new()));
    let loading = Loading::new(&context, client.clone());
    let (opener, own_client, own_news) = (context.clone(), client.clone(), news.clone());
    let is_held_up = loading.is_held_up.clone();
    let chunks = tokio::task::spawn_blocking(move || {
        LocalDisk::open(&opener, own_client, own_news, || is_held_up.notify_one())
    });
    let folder = context.data_dir().join(crate::REPLICA_DIR);
    let mut names = Group::begin_loading(&context, &folder, Names::default()).await?;
    let local = Arc::new(loading.wait_for("listing its chunks", async { chunks.await? }).await?);
    loading.capacity_bytes.get_or_init(|| local.store.room().capacity_bytes);
    let quickly_loaded = tokio::select! {
        biased;
        group = &mut names => Some(group?),
        () = loading.is_slow() => None,
    };

    // Chunks need only the metadata service's leader, and not this node's own copy of the names.
    let (listener, served) = (&context.listener, local.clone());
    listener
        .serve::<ChunksRpc, _>(move |peer, request| service::chunks::answer(served.clone(), peer, request));
    let kept = local.clone();
    let mut upkeep = tokio::spawn(async move { upkeep::run(&kept).await });
    let group = match quickly_loaded {
        Some(group) => group,
        None => tokio::select! {
            failure = &mut upkeep => return failure?,
            group = loading.wait_for("loading the names of the files; it serves its chunks meanwhile", names) => group?,
        },
    };

    loading.note_end();

    let replica = Arc::new(Replica::new(&context, group, client, news));
    tokio::spawn(follow_own_log(replica.clone(), context.endpoint.clone()));
    tokio::spawn(read_unapplied_revocations(replica.clone(), context.endpoint.clone()));
    let served = replica.clone();
    listener.serve::<NamesRpc, _>(move |peer, call| service::names::answer(served.clone(), peer, call));
    let archive = Archive::new(context.name, replica.client.clone());
    listener.serve::<ArchiveRpc, _>(move |peer, request| archive.clone().answer(peer, request));
    tokio::spawn(leader::run(replica.clone()));
    tokio::spawn(leader::silences_copy::follow(replica.clone()));
    let report = async { status::report_to_manager(&context, &local, &replica, loading.join().await?).await };
    let membership = tokio::select! {
        failure = &mut upkeep => return failure?,
        replaced = report => replaced?,
    };
    // Two nodes of one name would void each other's lives, and both answer for one member.
    upkeep.abort();
    listener.close();
    membership.rejoin().await?;
    Err(sk_sys::restart::replace_this_process().into())
}

/// The log has the rack's version and the revocations, so that they hold here while no manager answers.
async fn follow_own_log(replica: Arc<Replica>, endpoint: Endpoint) {
    loop {
        endpoint.follow_rack_version(replica.group.read_local(Names::rack_version));
        replica.group.read_local(|names| endpoint.revoke(names.revoked(), RevocationSource::Views));
        tokio::time::sleep(LOG_CHECK_INTERVAL).await;
    }
}

/// Without a leader the log is not applied, but managers need its revocations before they serve users. Even an entry that
/// was never committed is true, since the managers had committed it first.
async fn read_unapplied_revocations(replica: Arc<Replica>, endpoint: Endpoint) {
    tokio::time::sleep(READ_LOG_AFTER).await;
    if endpoint.revocations().source == RevocationSource::MetadataService {
        return;
    }
    tokio::task::spawn_blocking(move || {
        let Some(commands) = replica.group.commands_logged_as_voter() else { return };
        for command in commands {
            if let Command::Revoke { revoked } = command {
                endpoint.revoke(&revoked, RevocationSource::Views);
            }
        }
        replica.group.read_local(|names| endpoint.revoke(names.revoked(), RevocationSource::OneReplica));
    });
}
