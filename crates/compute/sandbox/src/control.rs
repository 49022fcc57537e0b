//! What the monitor and a job's pid 1 tell each other.
//!
//! ```text
//! monitor                       pid 1                       first process
//!    |-- streams, Launch -------->| mounts, fork --------------->|
//!    |<------------------ Forked -|                              | waits
//!    |-- the folder of logs ----->|                              |
//!    |   (the shim traces it)     |                              |
//!    |-- Go --------------------->|----------------------------->| drops privileges, exec
//!    |-- Signal, Terminate, Kill >|                              |
//!    |<----------------- Exiting -|<-----------------------------| exit
//!    |<------------------- Ended -| (all others are gone)
//! ```

use std::collections::BTreeMap;
use std::io::{self, IoSlice, IoSliceMut, Read, Write};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::path::PathBuf;
use std::sync::Arc;

use bytes::Bytes;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer, SendAncillaryMessage,
    SendFlags,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use sk_protocol::codec;
use sk_protocol::compute::{Relayed, WindowSize};
use sk_protocol::ids::{AttemptId, NodeName};
use sk_protocol::job::{Exit, Program, Recipients, Timestamp, User};
use sk_protocol::size::ByteSize;
use sk_protocol::steps::Root;
use tokio::io::{AsyncRead, AsyncReadExt};

use crate::bounds::Bounds;
use crate::node_names::NodeAddresses;

#[derive(Debug, Serialize, Deserialize)]
pub struct Launch {
    pub attempt: AttemptId,
    /// It becomes the job's host name.
    pub node: NodeName,
    pub node_addresses: NodeAddresses,
    pub user: User,
    pub program: Program,
    /// For a sandbox, or a step outside its job's nodes: the root of that job, which this one gets too.
    pub shared_root: Option<Root>,
    pub cpus: Vec<usize>,
    pub bounds: Bounds,
    /// The folders that become `/rack`, `/tmp` and `/dev/shm`.
    pub files: PathBuf,
    pub scratch: PathBuf,
    pub shared_memory: PathBuf,
    /// The folder of files that describe its machine.
    pub machine_files: PathBuf,
    /// The folder with the rack's credentials, which the image shows as empty.
    pub rack_dir: PathBuf,
    /// Rack folders, by the path at which the job also sees them.
    pub mounts: BTreeMap<PathBuf, PathBuf>,
    /// The machine's own folders to which the job may write.
    pub site_folders: Vec<PathBuf>,
    /// Without this, the monitor has sent the three standard streams.
    pub batch: Option<BatchOutput>,
    /// Pid 1 keeps those streams, and gives the job a terminal that leads to them.
    pub terminal: Option<WindowSize>,
    pub script: Option<Bytes>,
    /// The job goes on from a checkpoint. Its shim tells pid 1 the rest.
    pub resumes: bool,
    /// How far its output had got at that checkpoint. A node of protocol version 12 saves no mark.
    pub output_mark: Option<OutputMark>,
    /// By inode, a path on the node for each of the mark's files, whatever has become of its own name.
    pub output_paths: BTreeMap<u64, PathBuf>,
    /// It may get checkpoints that are kept while it runs on, so the supervisor must watch its peers.
    pub has_standbys: bool,
    pub has_private_network: bool,
    pub submitted: Option<Timestamp>,
}

/// What the monitor sends to a `job-visit`, after the three standard streams. The answer is the visitor's pid in the job.
/// Then come [`ToInit::Go`] and any [`ToInit::Resize`], and a second answer says how the visitor has ended.
#[derive(Serialize, Deserialize)]
pub struct Visit {
    pub pid_namespace: u64,
    pub job: Arc<Launch>,
    pub program: Program,
    pub terminal: Option<WindowSize>,
    /// It is a part of one of the job's own steps, and runs as this user. It gets a `sk-step` for its parent.
    pub step_user: Option<User>,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct BatchOutput {
    /// Below the folder of logs.
    pub log: PathBuf,
    pub log_limit: Option<ByteSize>,
    /// As the job sees them.
    #[serde(with = "sk_protocol::path_bytes::optional")]
    pub output: Option<PathBuf>,
    #[serde(with = "sk_protocol::path_bytes::optional")]
    pub error: Option<PathBuf>,
    #[serde(with = "sk_protocol::path_bytes::optional")]
    pub input: Option<PathBuf>,
    /// Keep what is in the output files, such as what earlier attempts wrote.
    /// For the output file, and for the error file.
    pub append: [bool; 2],
    /// For a later attempt of a job with the default open mode: the line that comes before its output in a file that also
    /// keeps an earlier attempt's.
    pub notice: Option<String>,
}

/// Where all that a job had printed at a checkpoint is to be found. It is stored with the checkpoint.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct OutputMark {
    /// As in [`BatchOutput`].
    pub log: PathBuf,
    /// For standard output, and then for standard error if that has a file of its own. A device or a FIFO has none.
    pub spans: Vec<Option<OutputSpan>>,
    /// Of a standby checkpoint's output files. It shows whether somebody has rewritten one since.
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub fingerprint: Option<u64>,
    /// Since version 14. It also shows a change in the middle.
    #[serde(default, skip_serializing_if = "codec::is_default")]
    pub digest: Option<u64>,
}

/// The part of a log or an output file that has been added since the program began.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OutputSpan {
    /// Zero for a log, for a file in a site folder, and for a file that is gone.
    pub inode: u64,
    pub start: u64,
    pub end: u64,
    /// How much the job has written. The rest is from others.
    pub own_bytes: u64,
}

impl OutputMark {
    /// Whether it is of a standby checkpoint from before version 14. Nothing has recorded who has written to the files since.
    pub fn predates_tails(&self) -> bool {
        self.fingerprint.is_some() && self.digest.is_none()
    }

    /// The spans of the output files that still existed.
    pub fn files(&self) -> impl Iterator<Item = OutputSpan> {
        self.spans.iter().flatten().copied().filter(|span| span.inode != 0)
    }
}

impl OutputSpan {
    /// We cannot tell other writers' bytes from the job's, so such a span cannot be printed again.
    pub fn is_shared(&self) -> bool {
        self.start + self.own_bytes != self.end
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub enum ToInit {
    Go,
    /// One that `run` has caught.
    Signal(i32),
    SignalTo(Recipients, i32),
    SignalStep {
        step: u32,
        signal: i32,
    },
    /// One that the `srun` of this visitor has caught.
    SignalVisitor {
        pid: i32,
        signal: i32,
    },
    /// For the step of which this visitor is a part, and for no other process.
    RelayToVisitor {
        pid: i32,
        relayed: Relayed,
    },
    Resize(WindowSize),
    /// The job is frozen. Save all that it has printed, and answer `Drained`.
    Drain {
        /// By inode, how much the job has written to its output files on this node.
        printed_bytes: BTreeMap<u64, u64>,
    },
    /// If the job's checkpoint is from an earlier attempt, print again what it had printed then. Answer `OutputReady`.
    Replay,
    /// The job starts from its beginning in a later attempt. Add the notice to each output file that cannot be emptied, and
    /// answer `OutputReady`. With `may_empty`, the file client refuses to empty one that others have written.
    BeginAgain {
        may_empty: bool,
    },
    /// Send every process `SIGTERM`, and wait for all of them. The reason is as for `Kill`.
    Terminate(String),
    /// Kill every process, and give a batch job's standard error the reason.
    Kill(String),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum FromInit {
    /// With the inodes of the job's output files in `/rack`.
    Forked(Vec<u64>),
    Drained(OutputMark),
    OutputReady,
    /// A process was killed for this reason, as the job was out of memory.
    OomKill(String),
    /// The first process has ended by itself, and the others are about to be killed.
    Exiting,
    /// The first process was killed, perhaps by the shim. The answer is `Kill` if there is a reason, or else `Go`.
    Killed,
    /// It comes just before `Ended`, if the job's output went to its log and there was none.
    LogIsEmpty,
    Ended(Exit),
    /// Pid 1 could not go on, and the job dies with it.
    Failed(String),
}

/// Both ends are one binary, but a positional encoding would not do: the protocol's types may leave fields out.
pub fn encode(message: &impl Serialize) -> Vec<u8> {
    let body = codec::encode(message);
    [&(body.len() as u32).to_le_bytes()[..], &body].concat()
}

pub fn send(mut socket: impl Write, message: &impl Serialize) -> io::Result<()> {
    socket.write_all(&encode(message))
}

pub fn receive<T: DeserializeOwned>(mut socket: impl Read) -> io::Result<T> {
    let mut length = [0; 4];
    socket.read_exact(&mut length)?;
    let mut body = vec![0; u32::from_le_bytes(length) as usize];
    socket.read_exact(&mut body)?;
    Ok(codec::decode(&body)?)
}

pub async fn receive_async<T: DeserializeOwned>(socket: &mut (impl AsyncRead + Unpin)) -> io::Result<T> {
    let mut body = vec![0; socket.read_u32_le().await? as usize];
    socket.read_exact(&mut body).await?;
    Ok(codec::decode(&body)?)
}

/// Sends one byte that carries up to three. Pid 1 gets the job's standard streams so, first of all, if it is attached.
pub fn send_descriptors(socket: impl AsFd, streams: &[BorrowedFd<'_>]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut rights = SendAncillaryBuffer::new(&mut space);
    assert!(streams.is_empty() || rights.push(SendAncillaryMessage::ScmRights(streams)));
    rustix::net::sendmsg(socket, &[IoSlice::new(&[0])], &mut rights, SendFlags::NOSIGNAL)?;
    Ok(())
}

pub fn receive_descriptors<const COUNT: usize>(socket: impl AsFd) -> io::Result<Option<[OwnedFd; COUNT]>> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(3))];
    let mut rights = RecvAncillaryBuffer::new(&mut space);
    rustix::net::recvmsg(socket, &mut [IoSliceMut::new(&mut [0])], &mut rights, RecvFlags::CMSG_CLOEXEC)?;
    Ok(rights.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmRights(streams) => streams.collect::<Vec<_>>().try_into().ok(),
        _ => None,
    }))
}
