//! What the monitor's parts share.

use std::os::fd::OwnedFd;
use std::sync::Arc;

use parking_lot::Mutex;
use sk_file_client::{FileClient, Mounts};
use sk_membership::Membership;
use sk_memory_client::MemoryClient;
use sk_protocol::manager::{OrderNumber, Request};
use sk_transport::{Counter, NodeContext, Turns};

use crate::attach::Attachments;
use crate::bounds::Bounds;
use crate::cache::NodeCache;
use crate::cpus::CpuPool;
use crate::jobs::Jobs;
use crate::machine_files::MachineFiles;
use crate::node_names::NodeNames;
use crate::shim::Spares;

pub struct Monitor {
    pub context: NodeContext,
    pub membership: Membership,
    /// Sends no pages. It frees what the shims have sent.
    pub memory: MemoryClient,
    pub cache: Mutex<NodeCache>,
    pub bounds: Bounds,
    pub spares: Spares,
    pub files: FileClient,
    pub mounts: Mounts,
    /// A mount of the folder of logs alone, for pid 1s.
    pub logs: OwnedFd,
    pub log_reads: Turns,
    pub machine_files: MachineFiles,
    pub node_names: NodeNames,
    pub cpus: Mutex<CpuPool>,
    pub jobs: Arc<Jobs>,
    pub attachments: Arc<Attachments>,
    /// The manager's last that has been carried out.
    pub last_order: Mutex<OrderNumber>,
    pub jobs_started: Counter,
    pub jobs_ended: Counter,
}

impl Monitor {
    /// See [`sk_protocol::manager::Request::NoteProgress`].
    pub async fn note_progress(&self, job: &crate::jobs::Job, report: sk_protocol::job::JobReport) {
        self.membership.manager().note_progress(&job.node, report).await
    }

    /// Tells the manager how an order went, in the background.
    pub fn report(&self, report: Request) {
        let manager = self.membership.manager().clone();
        tokio::spawn(async move { manager.report(report).await });
    }

    /// Returns once every file that was closed is visible to other nodes. On a fenced node it never does.
    pub async fn publish_files(&self) {
        if let Err(error) = self.files.publish().await {
            tracing::warn!(%error, "a job's exit is held back, since its files cannot be published");
            std::future::pending().await
        }
    }
}
