//! The monitor's end of the link to a `run` command.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use sk_protocol::compute::{
    ALIVE_INTERVAL, ATTACH_BACKOFF_MAX, ATTACH_SERVICE, Attach, Flow, FromJob, REATTACH_SERVICE, Reattach,
    Relayed, STREAM_PIECE_BYTES, STREAM_WINDOW_BYTES, Stream, ToJob,
};
use sk_protocol::ids::AttemptId;
use sk_protocol::job::{JobState, Outcome, Program, Recipients, User};
use sk_transport::{AsyncLink, Link, LinkCredential, NodeContext, Packet, Peer, Resumable};
use tokio::net::unix::pipe;
use tokio::sync::{mpsc, oneshot};

use crate::control::ToInit;
use crate::jobs::{Job, Jobs, Links, may_see};
use crate::streams::Streams;

/// How long a job and its `run` command wait for each other.
pub const ATTACH_TIMEOUT: Duration = Duration::from_secs(15);

/// Linux starts no program with more: see execve(2).
const PROGRAM_BYTES_MAX: usize = 6 << 20;

/// An ended job keeps up to three threads and about 2 MiB here until its `run` has taken its output. A user who has
/// this many such jobs on the node gets no other, once `run` has had some time to catch up.
const UNREAD_JOBS_MAX: usize = 128;
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
const CATCH_UP_POLL_PERIOD: Duration = Duration::from_millis(50);

type Conversation = Resumable<FromJob, ToJob>;

/// The jobs whose `run` commands are attached. Their output may still be on its way after they have ended.
#[derive(Default)]
pub struct Attachments {
    /// By the job, and the number of the link of a step that has entered it.
    all: Mutex<BTreeMap<(AttemptId, Option<u64>), Attachment>>,
    steps: AtomicU64,
}

struct Attachment {
    uid: u32,
    /// Of the latest link.
    number: u64,
    links: mpsc::Sender<AsyncLink>,
}

pub fn offer(context: &NodeContext, jobs: Arc<Jobs>, attachments: Arc<Attachments>) {
    let (listener, endpoint) = (&context.listener, context.endpoint.clone());
    let (mut first, mut later) = (listener.accept(ATTACH_SERVICE), listener.accept(REATTACH_SERVICE));
    tokio::spawn(async move {
        loop {
            tokio::select! {
                Some((peer, link)) = first.recv() => {
                    let credential = endpoint.credential_of(&peer, &link);
                    tokio::spawn(attachments.clone().attach(jobs.clone(), peer, link, credential))
                }
                Some((peer, link)) = later.recv() => tokio::spawn(attachments.clone().reattach(peer, link)),
                else => return,
            };
        }
    });
}

impl Attachments {
    pub fn is_empty(&self) -> bool {
        self.all.lock().is_empty()
    }

    pub fn next_step(&self) -> u64 {
        self.steps.fetch_add(1, Ordering::Relaxed)
    }

    /// Gives a queue with this link, to which those that replace it are added. The future ends once the queue is dropped.
    pub fn register(
        &self,
        attempt: AttemptId,
        step: Option<u64>,
        uid: u32,
        link: AsyncLink,
    ) -> (mpsc::Receiver<AsyncLink>, impl Future<Output = ()>) {
        let (links, queue) = mpsc::channel(1);
        links.try_send(link).expect("it is empty");
        self.all.lock().insert((attempt, step), Attachment { uid, number: 0, links: links.clone() });
        (queue, async move {
            links.closed().await;
            self.all.lock().remove(&(attempt, step));
        })
    }

    /// Hands a new link to the job that it names, if that is the caller's own.
    async fn attach(
        self: Arc<Self>,
        jobs: Arc<Jobs>,
        peer: Peer,
        link: Link,
        credential: LinkCredential,
    ) -> Option<()> {
        let mut link = prepare(link)?;
        let find = async {
            let (attach, charge) = link.receive_charged::<Attach>().await.ok()??;
            Some((jobs.wait_for(attach.attempt).await, attach, charge))
        };
        let (job, attach, charge) = tokio::time::timeout(ATTACH_TIMEOUT, find).await.ok()??;
        let (attempt, uid) = (attach.attempt, job.node.user.uid);
        if !may_see(&peer, uid) {
            tracing::warn!(%peer, job = %attempt.job, "refused to attach another user's job");
            return None;
        }
        if attach.incarnation != job.node.compute.incarnation {
            return None;
        }
        if !can_be_executed(&attach.program) {
            // Decoded, it may be many times its size, and from here on nobody is charged for it.
            job.stop(JobState::Failed, "its arguments and environment are too long".into());
            return None;
        }
        if tokio::time::timeout(CATCH_UP_TIMEOUT, self.await_readers(&jobs, uid)).await.is_err() {
            let reason = format!(
                "{UNREAD_JOBS_MAX} of your jobs on its node have ended, and their output is still unread; read it, or end \
                 their `run` commands"
            );
            job.stop(JobState::Failed, reason);
            return None;
        }
        let for_job = job.attach.lock().take()?;
        drop(job);
        let (queue, attachment) = self.register(attempt, None, uid, link);
        _ = for_job.send((attach, Links { queue, credential }));
        drop(charge);
        attachment.await;
        Some(())
    }

    async fn await_readers(&self, jobs: &Jobs, uid: u32) {
        let is_unread = |&(&(attempt, step), it): &(&(AttemptId, Option<u64>), &Attachment)| {
            // The links of steps have a bound of their own.
            step.is_none() && it.uid == uid && jobs.get(attempt).is_none()
        };
        while self.all.lock().iter().filter(is_unread).count() >= UNREAD_JOBS_MAX {
            tokio::time::sleep(CATCH_UP_POLL_PERIOD).await;
        }
    }

    async fn reattach(self: Arc<Self>, peer: Peer, link: Link) -> Option<()> {
        let mut link = prepare(link)?;
        let Reattach { attempt, number, step } =
            tokio::time::timeout(ATTACH_TIMEOUT, link.receive()).await.ok()?.ok()??;
        let links = self.all.lock().get(&(attempt, step)).filter(|it| may_see(&peer, it.uid))?.links.clone();
        let room = links.reserve().await.ok()?;
        self.all.lock().get_mut(&(attempt, step)).filter(|it| it.number < number)?.number = number;
        room.send(link);
        Some(())
    }
}

/// Each string takes a pointer and a zero besides.
pub fn can_be_executed(Program { arguments, environment, limits, .. }: &Program) -> bool {
    let variables = environment.iter().map(|(key, value)| key.len() + 1 + value.len());
    let strings = arguments.iter().map(|argument| argument.len()).chain(variables);
    strings.map(|length| length + 9).sum::<usize>() + size_of_val(&limits[..]) <= PROGRAM_BYTES_MAX
}

pub fn prepare(link: Link) -> Option<AsyncLink> {
    _ = sk_sys::socket::limit_backoff(&link, ATTACH_BACKOFF_MAX);
    link.into_async().ok()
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

/// What a command is attached to: a job, or a visitor in one.
pub trait Attached {
    fn stop(&self, state: JobState, reason: String);
    fn tell(&self, message: ToInit);
    fn relay(&self, relayed: Relayed);
}

impl Attached for Job {
    fn stop(&self, state: JobState, reason: String) {
        Job::stop(self, state, reason);
    }

    fn tell(&self, message: ToInit) {
        self.tell_init(message);
    }

    fn relay(&self, relayed: Relayed) {
        self.tell_init(match relayed {
            Relayed::Termination => ToInit::Terminate("the step's job is ending".into()),
            Relayed::ToTasks { signal } => ToInit::SignalTo(Recipients::Steps, signal.into()),
            Relayed::ToAll { signal } => ToInit::SignalTo(Recipients::All, signal.into()),
            Relayed::ToStep { step, signal } => ToInit::SignalStep { step, signal: signal.into() },
        });
    }
}

/// Carries streams, signals and the outcome until `run` closes the link. That cancels a job which still runs.
pub async fn serve(
    job: Arc<impl Attached>,
    Links { queue, credential }: Links,
    Pipes { input, output, error }: Pipes,
    mut outcome: oneshot::Receiver<Outcome>,
) {
    let (streams, outbox) = Streams::new();
    let conversation = Conversation::default();
    let threads = [
        own_thread("job input", receive_input(streams.clone(), input)),
        own_thread("job output", send_output(streams.clone(), Stream::Output, Some(output))),
        own_thread("job errors", send_output(streams.clone(), Stream::Error, error)),
    ];
    if let Some(error) = threads.iter().find_map(|thread| thread.as_ref().err()) {
        job.stop(JobState::Failed, format!("its streams got no thread: {error}"));
    }
    tokio::select! {
        _ = use_links(&conversation, queue) => {}
        _ = listen_to_run(&conversation, &streams, &*job, &credential) => {}
        never = talk_to_run(&conversation, outbox, &mut outcome) => match never {},
    }
    job.stop(JobState::Cancelled, "its `run` command went away".into());
    // Closing its input now would let the job take a part of that for the whole.
    let [_input, outputs @ ..] = threads;
    drop(outputs);
    if !outcome.is_terminated() {
        _ = outcome.await;
    }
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

/// Returns when the latest link has ended.
async fn use_links(conversation: &Conversation, mut links: mpsc::Receiver<AsyncLink>) -> Option<()> {
    let mut first = links.recv().await?;
    // Only now does `run` read its input, which it could not give to another node.
    first.send(&Packet::<FromJob>::Receipt(0)).await.ok()?;
    let mut link = first.split();
    loop {
        link = tokio::select! {
            biased;
            next = links.recv() => next?.split(),
            _ = conversation.carry(&mut link) => return None,
        };
    }
}

async fn listen_to_run(
    conversation: &Conversation,
    streams: &Streams,
    job: &impl Attached,
    credential: &LinkCredential,
) -> io::Result<()> {
    let mut has_refused_input = false;
    while let Some(message) = conversation.receive().await {
        match message {
            ToJob::Stream(Stream::Output | Stream::Error, Flow::Data(_)) => break,
            // A receipt comes before the news that its bytes were consumed. Otherwise we would keep them and read on.
            ToJob::Stream(_, Flow::Consumed(_))
                if conversation.weigh_unconfirmed(data_bytes) > 2 * STREAM_WINDOW_BYTES =>
            {
                break;
            }
            // The job would take a part of its input for the whole.
            ToJob::Stream(Stream::Input, Flow::End) if has_refused_input => {}
            // A revoked user's job stays, but only as long as it is sent no new commands.
            ToJob::Stream(Stream::Input, Flow::Data(_)) if credential.is_revoked() => {
                has_refused_input = true;
                job.stop(
                    JobState::Cancelled,
                    "its input came from a credential that has been revoked".into(),
                );
            }
            ToJob::Stream(stream, flow) => streams.handle(stream, flow)?,
            ToJob::Signal(signal) => job.tell(ToInit::Signal(signal)),
            ToJob::Relayed(relayed) => job.relay(relayed),
            ToJob::Resize(size) => job.tell(ToInit::Resize(size)),
        }
    }
    Ok(())
}

fn data_bytes(message: &FromJob) -> usize {
    if let FromJob::Stream(_, Flow::Data(data)) = message { data.len() } else { 0 }
}

async fn talk_to_run(
    conversation: &Conversation,
    mut outbox: mpsc::Receiver<(Stream, Flow)>,
    outcome: &mut oneshot::Receiver<Outcome>,
) -> Infallible {
    let mut alive = tokio::time::interval(ALIVE_INTERVAL);
    alive.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        let message = tokio::select! {
            Some((stream, flow)) = outbox.recv() => FromJob::Stream(stream, flow),
            Ok(outcome) = &mut *outcome, if !outcome.is_terminated() => FromJob::Ended(outcome.into()),
            _ = alive.tick() => FromJob::Alive,
        };
        conversation.send(message).await;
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

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use sk_protocol::ids::JobId;

    use super::*;

    #[tokio::test]
    async fn only_ended_jobs_and_not_their_steps_links_keep_a_users_next_job_waiting() {
        for are_steps in [false, true] {
            let attachments = Attachments::default();
            for number in 0..UNREAD_JOBS_MAX as u64 {
                let key = (AttemptId { job: JobId(number), attempt: 0 }, are_steps.then_some(number));
                attachments
                    .all
                    .lock()
                    .insert(key, Attachment { uid: 7, number: 0, links: mpsc::channel(1).0 });
            }
            assert_eq!(attachments.await_readers(&Jobs::default(), 7).now_or_never().is_some(), are_steps);
        }
    }
}
