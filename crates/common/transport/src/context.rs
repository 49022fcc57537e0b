//! What every monitor is started with.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use sk_protocol::config::{NodeConfig, RackConfig};
use sk_protocol::ids::NodeName;

use crate::{Credential, Endpoint, Listener, Metrics};

/// A monitor's whole run. It is boxed because the body of an `async fn` is compiled in the crate that polls it, with
/// every generic and async function that it reaches. Unboxed, all four monitors would be compiled in one crate.
pub type MonitorFuture<E> = futures::future::LocalBoxFuture<'static, Result<(), E>>;

#[derive(Clone)]
pub struct NodeContext {
    /// Always one of `config.nodes`.
    pub name: NodeName,
    pub config: Arc<RackConfig>,
    /// Holds the rack's file and credentials. Jobs must not see it.
    pub rack_dir: PathBuf,
    pub credential: Credential,
    pub endpoint: Endpoint,
    pub listener: Listener,
    pub metrics: Metrics,
}

impl NodeContext {
    pub fn node(&self) -> &NodeConfig {
        &self.config.nodes[&self.name]
    }

    /// It exists, and this process holds its lock.
    pub fn data_dir(&self) -> &Path {
        &self.node().data_dir
    }
}
