//! Puts a replica on the rack's transport.

use std::collections::BTreeMap;
use std::io::{Write, stderr};
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{NodeName, Role};
use sk_sys::shortage;
use sk_transport::{Client, Endpoint, NodeContext, Peer, Rpc};

use crate::disk::Folder;
use crate::group::Group;
use crate::identity::Identity;
use crate::machine::StateMachine;
use crate::messages::{Call, Request, Response};
use crate::network::{Connection, Network};
use crate::replica::Replica;
use crate::{Addresses, MemberId};

const TWIN_TIMEOUT: Duration = Duration::from_secs(3);
const TRY_AN_ADDRESS_FOR: Duration = Duration::from_secs(3);

pub struct ConsensusRpc;

impl Rpc for ConsensusRpc {
    const SERVICE: &'static str = "consensus";
    type Request = Call;
    type Response = Response;
}

#[derive(Clone)]
struct Sockets {
    endpoint: Endpoint,
    config: Arc<RackConfig>,
    role: Role,
    roster: Arc<Mutex<Option<Addresses>>>,
    routes: Arc<Mutex<BTreeMap<NodeName, Route>>>,
}

/// The way to a member that has given the managers another address than the one that is listed here. It may have moved
/// while this node ran, or either may be outdated. So they take turns until one answers.
///
/// All connections share this, and it goes by time, since Raft drops late calls and many connections before they fail.
#[derive(Default)]
struct Route {
    has_moved: bool,
    unanswered_since: Option<Instant>,
}

impl Sockets {
    fn address_for_a_call(&self, name: NodeName, listed: &str) -> String {
        let given = self.roster.lock().as_ref().and_then(|nodes| nodes.get(&name.index.into()).cloned());
        let Some(given) = given.filter(|given| given != listed) else { return listed.into() };
        let mut routes = self.routes.lock();
        let route = routes.entry(name).or_default();
        if route.unanswered_since.get_or_insert_with(Instant::now).elapsed() > TRY_AN_ADDRESS_FOR {
            *route = Route { has_moved: !route.has_moved, unanswered_since: Some(Instant::now()) };
        }
        if route.has_moved { given } else { listed.into() }
    }
}

struct Member {
    sockets: Sockets,
    listed_address: String,
    client: Mutex<Arc<Client<ConsensusRpc>>>,
}

impl Member {
    fn client(&self) -> Arc<Client<ConsensusRpc>> {
        self.client.lock().clone()
    }
}

impl Connection for Member {
    fn call(&self, call: Call, timeout: Duration) -> BoxFuture<'_, Option<Response>> {
        let name = self.client().name();
        let address = self.sockets.address_for_a_call(name, &self.listed_address);
        if address != self.client().address() {
            *self.client.lock() = Arc::new(self.sockets.endpoint.client(name, &address));
        }
        Box::pin(async move {
            let response = Client::call(&self.client(), call, timeout).await.ok()?;
            self.sockets.routes.lock().entry(name).and_modify(|route| route.unanswered_since = None);
            Some(response)
        })
    }

    fn report_trouble(&self) {
        self.client().report_trouble();
    }

    fn ping(&self) -> BoxFuture<'_, bool> {
        let client = self.client();
        let address = self.sockets.endpoint.latest_address(client.name(), client.address());
        async move { sk_transport::ping(&address).await }.boxed()
    }
}

impl Network for Sockets {
    /// The rack's file wins over the log, so that members can move to other addresses.
    fn connect(&self, member: MemberId, logged_address: &str) -> Box<dyn Connection> {
        let name = NodeName::new(self.role, member as u16);
        let address = self.config.nodes.get(&name).map_or(logged_address, |node| &node.address);
        let client = Mutex::new(Arc::new(self.endpoint.client(name, address)));
        Box::new(Member { sockets: self.clone(), listed_address: address.into(), client })
    }

    fn witnesses(&self) -> Vec<Box<dyn Connection>> {
        let nodes = self.config.nodes_of(Role::Manager).filter(|_| self.role == Role::Storage);
        nodes
            .map(|(name, node)| Box::new(self.endpoint.client::<ConsensusRpc>(name, &node.address)) as _)
            .collect()
    }
}

impl Connection for Client<ConsensusRpc> {
    fn call(&self, call: Call, timeout: Duration) -> BoxFuture<'_, Option<Response>> {
        Client::call(self, call, timeout).map(Result::ok).boxed()
    }
}

impl<S: StateMachine> Group<S> {
    /// Starts this node's replica, and returns before it has caught up. If its disk fails, the process ends.
    /// If that is only full, the replica waits for room.
    ///
    /// Every node of the role must do this. When all of them prove empty, the first three form the group, and the
    /// others are spares for [`Group::set_voters`].
    pub async fn start(context: &NodeContext, folder: &Path, state: S) -> anyhow::Result<Self> {
        Self::begin_loading(context, folder, state).await?.await
    }

    /// The first half of [`Self::start`]. It returns once the disk is known to be this node's own, and not another rack's
    /// or a copy that could reach its original. The future is the rest, which takes as long as the state is large.
    pub async fn begin_loading(
        context: &NodeContext,
        folder: &Path,
        state: S,
    ) -> anyhow::Result<BoxFuture<'static, anyhow::Result<Self>>> {
        let refusal = format!("cannot use {}", folder.display());
        let loading = begin_loading(context, folder, state).await.context(refusal.clone())?;
        let context = context.clone();
        Ok(async move { Ok(Self::serve(&context, loading.await.context(refusal)?)) }.boxed())
    }

    fn serve(context: &NodeContext, replica: Replica<S>) -> Self {
        let (name, replica) = (context.name, Arc::new(replica));
        let served = replica.clone();
        context.listener.serve::<ConsensusRpc, _>(move |peer, call| {
            let replica = served.clone();
            async move {
                let allowed = match call.request {
                    Request::ProceedWithout(_) | Request::AcceptLoss | Request::KeepPosition(_) => {
                        peer == Peer::Admin
                    }
                    Request::Testify => peer.node().is_some_and(|peer| peer.role == Role::Storage),
                    _ => peer.node().is_some_and(|peer| peer.role == name.role),
                };
                if allowed { replica.receive(call).await } else { Response::Abstained }
            }
        });

        let nodes = context.config.nodes_of(name.role);
        let configured = nodes.map(|(name, node)| (name.index.into(), node.address.clone())).collect();
        let sockets = Sockets {
            endpoint: context.endpoint.clone(),
            config: context.config.clone(),
            role: name.role,
            roster: replica.roster.clone(),
            routes: Arc::default(),
        };
        let running = replica.clone();
        tokio::spawn(async move {
            // All that the monitor has derived from an obsolete state must go with it.
            let error = match running.run(Arc::new(sockets), configured).await {
                Ok(()) => sk_sys::restart::replace_this_process().into(),
                Err(error) => error,
            };
            // The log may be on the same disk, and `eprintln!` would panic.
            _ = writeln!(stderr(), "splitkernel: {name} stops, because its replica cannot go on: {error:#}");
            std::process::exit(1);
        });
        let group = Self(replica);
        if name.role == Role::Manager {
            // None can be added, so the rack's file lists them all.
            group.set_roster([]);
        }
        group
    }
}

/// Refuses another rack's disk, and one that may be a copy which could reach its original.
async fn begin_loading<S: StateMachine>(
    context: &NodeContext,
    folder: &Path,
    state: S,
) -> anyhow::Result<BoxFuture<'static, anyhow::Result<Replica<S>>>> {
    let disk = Arc::new(shortage::outlast(|| Folder::open(folder), |advice| tracing::error!("{advice}"))?);
    let (name, node, authority) = (context.name, context.node(), context.credential.authority_key()?);
    let stored = Identity::read(&*disk)?;
    let identity = Identity {
        rack: context.config.id.clone(),
        address: node.address.clone(),
        folder: Identity::describe_folder(folder)?,
        copied_at: None,
    };
    identity.check_rack(&stored, context.config.copy_of.as_ref())?;
    let (own_identity, own_authority) = (identity.clone(), authority.clone());
    let loading =
        tokio::task::spawn_blocking(move || Replica::open(name, own_identity, own_authority, disk, state));
    let loading = async { Ok(loading.await??) };
    if stored.address.is_empty() || stored.address == node.address {
        return Ok(loading.boxed());
    }
    let replica = loading.await?;
    // With other credentials, a copy can reach nothing of its original's.
    if replica.log.has_served_under(&authority) {
        check_for_a_twin(context, &stored.address).await?;
        identity.check_move(&stored, name, node.moved_from.as_deref())?;
    }
    Ok(async { Ok(replica) }.boxed())
}

/// Fails if a node of this name answers at the disk's last address, whatever the operator has said.
async fn check_for_a_twin(context: &NodeContext, last: &str) -> anyhow::Result<()> {
    let name = context.name;
    if last != context.listener.local_address().to_string() {
        let twin = context.endpoint.client::<ConsensusRpc>(name, last);
        ensure!(
            Client::call(&twin, Call { group: None, request: Request::Census }, TWIN_TIMEOUT).await.is_err(),
            "it is a copy of the disk of {name} at {last}, which still runs; stop that, or if this is a copy of the \
             rack, run `splitkernel credentials --copy`"
        );
    }
    Ok(())
}
