//! Takes a stopped compute node's place, to talk to real memory nodes with no pager in between.

use std::path::Path;
use std::sync::{Arc, mpsc};

use sk_membership::Membership;
use sk_memory_client::{JobPages, MemoryClient, MemoryLost, PageSource, Reader, WriteBatch};
use sk_protocol::config::RackConfig;
use sk_protocol::ids::{AttemptId, JobId};
use sk_protocol::page::{Digest, DigestKey, PAGE_BYTES, PageNumber, PageVersion, SpaceId};
use sk_transport::{Credential, Endpoint, Listener, Metrics, NodeContext, Peer};
use tokio::runtime::Runtime;

pub const DIGEST_KEY: DigestKey = DigestKey([0x5e; 16]);

/// It never reports that it is ready, so the manager gives it no jobs.
pub struct StandIn {
    pub client: MemoryClient,
    pub membership: Membership,
    pub endpoint: Endpoint,
    pub listener: Listener,
    pub runtime: Runtime,
}

impl StandIn {
    pub fn join(rack_dir: &Path, name: &str) -> Self {
        let config = std::fs::read_to_string(rack_dir.join("rack.toml")).unwrap();
        let (config, name): (Arc<RackConfig>, _) = (toml::from_str(&config).unwrap(), name.parse().unwrap());
        let credential = Credential::load(&Credential::path(rack_dir, &Peer::Node(name))).unwrap();
        let endpoint = Endpoint::new(&credential, config.trusted_network).unwrap();
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        let (membership, listener) = runtime.block_on(async {
            let listener = crate::wait_for("its port is free", || {
                Listener::bind(&endpoint, &config.nodes[&name].address).ok()
            });
            let (config, endpoint, metrics) = (config.clone(), endpoint.clone(), Metrics::default());
            let context = NodeContext {
                name,
                config,
                rack_dir: rack_dir.into(),
                credential,
                endpoint,
                listener,
                metrics,
            };
            (Membership::join(&context, 0, 0).await.unwrap(), context.listener)
        });
        let client = MemoryClient::start(endpoint.clone(), membership.clone(), &config);
        Self { client, membership, endpoint, listener, runtime }
    }

    pub fn open_job(&self, job: u64, reservation_bytes: u64) -> JobPages {
        self.client.open_job(AttemptId { job: JobId(job), attempt: 0 }, DIGEST_KEY, reservation_bytes)
    }
}

/// Pages with known contents.
pub struct Pages {
    pub versions: Vec<PageVersion>,
    pub contents: Vec<u8>,
}

impl Pages {
    /// Each page is noise that depends on its number and on `generation`.
    pub fn new(numbers: impl IntoIterator<Item = u64>, generation: u64) -> Arc<Self> {
        let numbers: Vec<u64> = numbers.into_iter().collect();
        let mut contents = vec![0; numbers.len() * PAGE_BYTES];
        for (number, page) in numbers.iter().zip(contents.chunks_mut(PAGE_BYTES)) {
            let mut state = (number << 20) ^ generation;
            for word in page.chunks_exact_mut(8) {
                state = state.wrapping_mul(6364136223846793005).wrapping_add(1442695040888963407);
                word.copy_from_slice(&(state ^ (state >> 32)).to_le_bytes());
            }
        }
        Self::of(numbers, contents)
    }

    pub fn of(numbers: impl IntoIterator<Item = u64>, contents: Vec<u8>) -> Arc<Self> {
        let version = |(number, page)| PageVersion { number, digest: Digest::of(DIGEST_KEY, number, page) };
        let versions =
            numbers.into_iter().map(PageNumber).zip(contents.chunks(PAGE_BYTES)).map(version).collect();
        Arc::new(Self { versions, contents })
    }

    /// The receiver hears when the write is done.
    pub fn write(self: &Arc<Self>, job: &JobPages, space: SpaceId) -> mpsc::Receiver<Result<(), MemoryLost>> {
        let (done, outcome) = mpsc::channel();
        let batch = WriteBatch { spaces: vec![space], pages: self.versions.clone(), data: self.clone() };
        job.write(batch, Box::new(move |result| drop(done.send(result))));
        outcome
    }

    /// Panics if a read succeeds with other contents.
    pub fn read_back(&self, reader: &mut Reader, job: &JobPages) -> Result<(), MemoryLost> {
        let mut contents = vec![0; self.contents.len()];
        reader.read(job, &self.versions, &mut contents)?;
        assert!(contents == self.contents, "a read gave wrong contents");
        Ok(())
    }
}

impl PageSource for Pages {
    fn page(&self, index: usize) -> &[u8] {
        self.run(index, 1)
    }

    fn run(&self, first: usize, limit: usize) -> &[u8] {
        &self.contents[first * PAGE_BYTES..][..limit * PAGE_BYTES]
    }
}
