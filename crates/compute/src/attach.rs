//! The monitor's end of the link to a `run` command.

use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use sk_protocol::compute::{Attach, Flow, FromJob, STREAM_PIECE_BYTES, Stream, ToJob};
use sk_protocol::job::{JobState, Outcome, User};
use sk_transport::{AsyncLink, AsyncReader, AsyncWriter, Link, Peer};
use tokio::net::unix::pipe;
use tokio::sync::{mpsc, oneshot};

use crate::control::ToInit;
use crate::jobs::{Job, Jobs};
use crate::service::may_see;
use crate::streams::Streams;

/// How long a job and its `run` command wait for each other.
pub const ATTACH_PATIENCE: Duration = Duration::from_secs(15);
const ALIVE_INTERVAL: Duration = Duration::from_secs(1);

/// Hands a new link to the job that it names, if that is the caller's own.
pub async fn accept(jobs: Arc<Jobs>, peer: Peer, link: Link) -> Option<()> {
    _ = sk_sys::socket::limit_backoff(&link, sk_protocol::compute::ATTACH_BACKOFF_MAX);
    let mut link = link.into_async().ok()?;
    let find = async {
        let attach: Attach = link.receive().await.ok()??;
        Some((jobs.wait_for(attach.attempt).await, attach))
    };
    let (job, attach) = tokio::time::timeout(ATTACH_PATIENCE, find).await.ok()??;
    if !may_see(&peer, job.node.user.uid) {
        tracing::warn!(%peer, job = %attach.attempt.job, "refused to attach another user's job");
        return None;
    }
    job.attach.lock().take()?.send((attach, link)).ok()
}

/// The monitor's ends of an attached job's pipes.
pub struct Pipes {
    input: pipe::Sender,
    output: pipe::Receiver,
    error: Option<pipe::Receiver>,
}

impl Pipes {
    /// Also returns the job's ends.
    pub fn new(user: &User, merge_output: bool) -> io::Result<(Self, [OwnedFd; 3])> {
        let (job_input, input) = crate::pipe_for(user)?;
        let (output, job_output) = crate::pipe_for(user)?;
        let (error, job_error) = match merge_output {
            true => (None, job_output.try_clone()?),
            false => crate::pipe_for(user).map(|(reader, writer)| (Some(reader), writer))?,
        };
        let pipes = Self {
            input: pipe::Sender::from_owned_fd(input.into())?,
            output: pipe::Receiver::from_owned_fd(output.into())?,
            error: error.map(|error| pipe::Receiver::from_owned_fd(error.into())).transpose()?,
        };
        Ok((pipes, [job_input.into(), job_output.into(), job_error.into()]))
    }
}

/// Carries streams, signals and the outcome until `run` closes the link. That cancels a job which still runs.
pub async fn serve(
    job: Arc<Job>,
    link: AsyncLink,
    Pipes { input, output, error }: Pipes,
    outcome: oneshot::Receiver<Outcome>,
) {
    let (streams, outbox) = Streams::new();
    let (reader, writer) = link.split();
    let threads = [
        own_thread("job input", receive_input(streams.clone(), input)),
        own_thread("job output", send_output(streams.clone(), Stream::Output, Some(output))),
        own_thread("job errors", send_output(streams.clone(), Stream::Error, error)),
    ];
    if let Some(error) = threads.iter().find_map(|thread| thread.as_ref().err()) {
        job.stop(JobState::Failed, format!("its streams got no thread: {error}"));
    }
    tokio::select! {
        _ = listen_to_run(reader, &streams, &job) => {}
        _ = talk_to_run(writer, outbox, outcome) => {}
    }
    job.stop(JobState::Cancelled, "its `run` command went away".into());
}

/// Does the work until it is done or the result is dropped.
///
/// A job can hold the lock of its pipe for as long as it likes, as in a `splice` from a silent socket. Every read,
/// write and close then waits, whatever `O_NONBLOCK` says. So no thread that others need may make them.
fn own_thread(
    name: &str,
    work: impl Future<Output = ()> + Send + 'static,
) -> io::Result<oneshot::Sender<()>> {
    let (wanted, unwanted) = oneshot::channel();
    let runtime = tokio::runtime::Handle::current();
    let until_unwanted = async {
        tokio::select! {
            () = work => {}
            _ = unwanted => {}
        }
    };
    std::thread::Builder::new().name(name.into()).spawn(move || runtime.block_on(until_unwanted))?;
    Ok(wanted)
}

async fn listen_to_run(mut link: AsyncReader, streams: &Streams, job: &Job) -> io::Result<()> {
    while let Some(message) = link.receive().await? {
        match message {
            ToJob::Stream(Stream::Output | Stream::Error, Flow::Data(_)) => break,
            ToJob::Stream(stream, flow) => streams.handle(stream, flow)?,
            ToJob::Signal(signal) => job.tell_init(ToInit::Signal(signal)),
            ToJob::Resize(size) => job.tell_init(ToInit::Resize(size)),
        }
    }
    Ok(())
}

async fn talk_to_run(
    mut link: AsyncWriter,
    mut outbox: mpsc::Receiver<(Stream, Flow)>,
    mut outcome: oneshot::Receiver<Outcome>,
) -> io::Result<()> {
    let mut alive = tokio::time::interval_at(tokio::time::Instant::now() + ALIVE_INTERVAL, ALIVE_INTERVAL);
    loop {
        let message = tokio::select! {
            Some((stream, flow)) = outbox.recv() => FromJob::Stream(stream, flow),
            Ok(outcome) = &mut outcome, if !outcome.is_terminated() => FromJob::Ended(outcome),
            _ = alive.tick() => FromJob::Alive,
        };
        link.send(&message).await?;
    }
}

/// Takes the pipe, so that the job gets `SIGPIPE` as soon as nobody reads.
async fn send_output(streams: Arc<Streams>, stream: Stream, pipe: Option<pipe::Receiver>) {
    streams.send(stream, || read_piece(pipe.as_ref())).await;
}

async fn read_piece(pipe: Option<&pipe::Receiver>) -> Bytes {
    while let Some(pipe) = pipe
        && pipe.readable().await.is_ok()
    {
        let mut piece = BytesMut::with_capacity(STREAM_PIECE_BYTES);
        match pipe.try_read_buf(&mut piece) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            _ => return piece.freeze(),
        }
    }
    Bytes::new()
}

async fn receive_input(streams: Arc<Streams>, pipe: pipe::Sender) {
    // A job that closes its input has done nothing wrong.
    _ = streams.receive(Stream::Input, |data| write_all(&pipe, data)).await;
}

async fn write_all(pipe: &pipe::Sender, mut data: Bytes) -> io::Result<()> {
    while !data.is_empty() {
        pipe.writable().await?;
        match pipe.try_write(&data) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {}
            written => _ = data.split_to(written?),
        }
    }
    Ok(())
}
