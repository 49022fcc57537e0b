//! The monitor's conversation with a shim, which may die or fall silent at any moment.

use std::collections::HashMap;
use std::convert::Infallible;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use parking_lot::Mutex;
use sk_manifest::Refusal;
use sk_protocol::compute::LiveStep;
use sk_protocol::placement::GroupId;
use sk_protocol::storage::CodeFile;
use sk_protocol::view::RackView;
use sk_protocol::view_change::ViewChange;
use tokio::io::AsyncWriteExt;
use tokio::net::UnixStream;
use tokio::sync::{mpsc, oneshot, watch};

use super::messages::{Admission, Answer, FreezerOrder, FromShim, Notice, Question, Saved, Status, ToShim};
use crate::control;

const OUTBOX_MESSAGES: usize = 16;
/// For those who would like a fresh status, and can do with the last one.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const ASKING_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const DIED: &str =
    "the process that served it on the compute node crashed or was killed; see that node's log";

type Reply = oneshot::Sender<Result<Answer, String>>;

enum Outgoing {
    Ask(Question, Reply),
    Tell(ToShim),
}

/// Calls fail once the shim is dead, and wait for as long as it is stuck.
#[derive(Clone)]
pub struct Shim {
    outbox: mpsc::Sender<Outgoing>,
    last_status: Arc<Mutex<Status>>,
}

impl Shim {
    /// Gives the shim its job, which it must have before any other message. The future gives the folder that is to be
    /// the job's `/dev/shm`.
    ///
    /// `hear` gets each notice before anybody gets a later answer.
    pub fn admit(
        socket: UnixStream,
        admission: Admission,
        hear: impl Fn(Notice) + Send + Sync + 'static,
    ) -> (Self, impl Future<Output = anyhow::Result<PathBuf>>) {
        let ((outbox, to_send), (reply, answer)) = (mpsc::channel(OUTBOX_MESSAGES), oneshot::channel());
        assert!(outbox.try_send(Outgoing::Ask(Question::Admit(admission.into()), reply)).is_ok());
        tokio::spawn(converse(socket, to_send, hear));
        let admitted = async {
            match answer.await {
                Ok(Ok(Answer::Admitted { shared_memory })) => Ok(shared_memory),
                Ok(Err(reason)) => bail!(reason),
                _ => bail!(DIED),
            }
        };
        (Self { outbox, last_status: Arc::default() }, admitted)
    }

    /// Returns the job's pid namespace.
    pub async fn trace(&self) -> anyhow::Result<u64> {
        match self.ask(Question::Trace).await? {
            Answer::Tracing { pid_namespace } => Ok(pid_namespace),
            _ => bail!(DIED),
        }
    }

    pub async fn admit_visitor(&self, pid: i32, patience: Duration) -> anyhow::Result<()> {
        self.ask(Question::Visit { pid, patience }).await.map(drop)
    }

    pub async fn steps(&self) -> anyhow::Result<Vec<LiveStep>> {
        match self.ask(Question::Steps).await? {
            Answer::Steps(steps) => Ok(steps),
            _ => bail!(DIED),
        }
    }

    pub async fn root(&self) -> anyhow::Result<sk_protocol::steps::Root> {
        match self.ask(Question::Root).await? {
            Answer::Root(root) => Ok(root),
            _ => bail!(DIED),
        }
    }

    /// Gives the number of the job's threads. Later statuses have its CPU time as of now.
    pub async fn count(&self) -> Option<u64> {
        if let Ok(Answer::Tasks(tasks)) = self.ask(Question::Count).await { Some(tasks) } else { None }
    }

    /// Any later status has it.
    pub async fn note_step(&self, note: sk_protocol::job::StepNote) {
        _ = self.outbox.send(Outgoing::Tell(ToShim::Step(note))).await;
    }

    pub async fn flush(&self) -> anyhow::Result<()> {
        self.ask(Question::Flush { is_for_saving: false }).await.map(drop)
    }

    pub async fn flush_before_saving(&self) -> anyhow::Result<()> {
        self.ask(Question::Flush { is_for_saving: true }).await.map(drop)
    }

    pub async fn order(&self, order: FreezerOrder) -> anyhow::Result<()> {
        self.ask(Question::Freezer(order)).await.map(drop)
    }

    /// Gives the rack's files whose code the job runs, if it could be saved.
    pub async fn describe(&self) -> anyhow::Result<Vec<CodeFile>> {
        match self.ask(Question::Freezer(FreezerOrder::Describe)).await? {
            Answer::Described(code) => Ok(code),
            _ => bail!(DIED),
        }
    }

    /// `path` is in the sandbox. The job's output and files are the caller's to settle afterwards.
    pub async fn save(
        &self,
        path: PathBuf,
        with_spare_files: bool,
        room_bytes: u64,
    ) -> anyhow::Result<Result<Saved, Refusal>> {
        match self.ask(Question::Freezer(FreezerOrder::Save { path, with_spare_files, room_bytes })).await? {
            Answer::Saved(outcome) => Ok(outcome),
            _ => bail!(DIED),
        }
    }

    pub async fn status(&self) -> anyhow::Result<Status> {
        let Answer::Status(status) = self.ask(Question::Status).await? else { bail!(DIED) };
        self.last_status.lock().clone_from(&status);
        Ok(*status)
    }

    /// Returns the groups of memory nodes that the job has used.
    pub async fn finish(&self) -> anyhow::Result<Vec<GroupId>> {
        let Answer::Finished(status, used_groups) = self.ask(Question::Finish).await? else { bail!(DIED) };
        *self.last_status.lock() = *status;
        Ok(used_groups)
    }

    /// Never waits long. Fails only if the shim is dead.
    pub async fn refresh(&self) -> anyhow::Result<()> {
        tokio::time::timeout(STATUS_TIMEOUT, self.status()).await.map_or(Ok(()), |status| status.map(drop))
    }

    /// Asks for a status whenever nobody else has got one lately, and takes the answer however late it comes. So a shim whose
    /// status is old has really been silent.
    pub async fn keep_asking(&self) -> Infallible {
        loop {
            let last_number = self.last_status.lock().number;
            tokio::time::sleep(ASKING_INTERVAL).await;
            if self.last_status.lock().number == last_number {
                _ = self.status().await;
            }
        }
    }

    pub fn last_status(&self) -> Status {
        self.last_status.lock().clone()
    }

    /// `shown` is the view that the shim was admitted with.
    pub async fn keep_showing(
        &self,
        mut shown: Arc<RackView>,
        mut views: watch::Receiver<Arc<RackView>>,
    ) -> Infallible {
        while views.changed().await.is_ok() {
            let view = views.borrow_and_update().clone();
            let change = ViewChange::between(&shown, &view);
            _ = self.outbox.send(Outgoing::Tell(ToShim::View(change.into()))).await;
            shown = view;
        }
        std::future::pending().await
    }

    pub async fn set_cache_bytes(&self, bytes: u64) {
        _ = self.outbox.send(Outgoing::Tell(ToShim::CacheBytes(bytes))).await;
    }

    pub async fn raise_reservation(&self, bytes: u64, bounds: crate::bounds::Bounds) {
        _ = self.outbox.send(Outgoing::Tell(ToShim::Reservation(bytes, bounds))).await;
    }

    /// Answers a [`Notice::WantsMemory`].
    pub async fn grown(&self, answer: Result<(), String>) {
        _ = self.outbox.send(Outgoing::Tell(ToShim::Grown(answer))).await;
    }

    pub async fn run_for(&self, time: Duration) {
        _ = self.outbox.send(Outgoing::Tell(ToShim::RunFor(time))).await;
    }

    /// Answers a [`Notice::MustVoid`].
    pub async fn voided(&self, number: u64) {
        _ = self.outbox.send(Outgoing::Tell(ToShim::Voided(number))).await;
    }

    async fn ask(&self, question: Question) -> anyhow::Result<Answer> {
        let (reply, answer) = oneshot::channel();
        _ = self.outbox.send(Outgoing::Ask(question, reply)).await;
        answer.await.ok().context(DIED)?.map_err(|reason| anyhow!(reason))
    }
}

async fn converse(
    mut socket: UnixStream,
    mut to_send: mpsc::Receiver<Outgoing>,
    hear: impl Fn(Notice),
) -> io::Result<()> {
    let (mut reader, mut writer) = socket.split();
    // The socket's buffer bounds these.
    let unanswered = Mutex::new(HashMap::<u64, Reply>::new());
    let send = async {
        let mut number = 0;
        while let Some(outgoing) = to_send.recv().await {
            let message = match outgoing {
                Outgoing::Tell(message) => message,
                Outgoing::Ask(question, reply) => {
                    number += 1;
                    unanswered.lock().insert(number, reply);
                    ToShim::Ask(number, question)
                }
            };
            // What a dead shim said last may still be unread.
            _ = writer.write_all(&control::encode(&message)).await;
        }
        Ok(())
    };
    let receive = async {
        loop {
            match control::receive_async(&mut reader).await? {
                FromShim::Notice(notice) => hear(notice),
                FromShim::Answer(number, answer) => {
                    if let Some(reply) = unanswered.lock().remove(&number) {
                        _ = reply.send(answer);
                    }
                }
            }
        }
    };
    tokio::select! {
        ended = send => ended,
        ended = receive => ended,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::bounds::Bounds;
    use crate::jobs::tests::virtual_node;

    #[tokio::test]
    async fn a_shim_gets_its_job_before_a_view_that_is_sent_first() {
        let ((ours, mut theirs), views) = (UnixStream::pair().unwrap(), watch::Sender::default());
        let (node, bounds) = (virtual_node(), Bounds::of_node(0));
        let admission = Admission {
            recorded_steps: 0,
            earlier_steps: None,
            node,
            cpus: Vec::new(),
            cache_bytes: 0,
            bounds,
            view: Arc::default(),
            checkpoint: None,
            has_standbys: false,
        };
        let (shim, admitted) = Shim::admit(ours, admission, drop);
        let mut news = views.subscribe();
        news.mark_changed();
        let first = tokio::select! {
            biased;
            never = shim.keep_showing(Arc::default(), news) => match never {},
            _ = admitted => panic!("nobody has answered"),
            first = control::receive_async::<ToShim>(&mut theirs) => first.unwrap(),
        };
        assert!(matches!(first, ToShim::Ask(_, Question::Admit(_))));
    }
}
