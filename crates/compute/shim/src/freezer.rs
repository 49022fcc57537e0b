//! Freezes, suspends and thaws a shim's job, in the order in which the monitor asks.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use sk_manifest::Refusal;
use sk_protocol::view::RackView;
use sk_supervisor::{Hold, PagingScope, Supervisor};
use sk_sys::ptrace::Tracee;
use tokio::sync::{mpsc, oneshot, watch};

use super::messages::{Answer, FreezerOrder, FromShim, Saved};
use super::saving::{self, Belongings, FREEZE_TIMEOUT};
use crate::sampler::Sampler;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(60);
const ADOPTION_TIMEOUT: Duration = Duration::from_secs(10);
const CORE_PIECE_TIMEOUT: Duration = Duration::from_secs(60);
const ORDERS_MAX: usize = 8;

/// It works beside the shim's main loop, which must go on hearing that the job may run.
pub struct Freezer(mpsc::Sender<(u64, FreezerOrder)>);

struct State {
    init: Tracee,
    supervisor: Arc<Supervisor>,
    job: Belongings,
    sampler: Arc<Sampler>,
    views: watch::Receiver<Arc<RackView>>,
    /// The job is frozen for as long as this is kept.
    hold: Option<Hold>,
    is_suspended: bool,
}

impl Freezer {
    pub fn start(
        init: i32,
        supervisor: Arc<Supervisor>,
        job: Belongings,
        sampler: Arc<Sampler>,
        views: watch::Receiver<Arc<RackView>>,
        outbox: mpsc::Sender<FromShim>,
    ) -> Self {
        let (orders, mut received) = mpsc::channel(ORDERS_MAX);
        let mut state =
            State { init: Tracee(init), supervisor, job, sampler, views, hold: None, is_suspended: false };
        tokio::spawn(async move {
            while let Some((number, order)) = received.recv().await {
                let is_saving = matches!(order, FreezerOrder::Describe | FreezerOrder::Save { .. });
                if is_saving {
                    state.sampler.own_work.begin();
                }
                let answer = state.obey(order).await.map_err(|it| format!("{it:#}"));
                if is_saving {
                    state.sampler.own_work.end();
                }
                _ = outbox.send(FromShim::Answer(number, answer)).await;
            }
        });
        Self(orders)
    }

    /// The answer goes to the outbox, with this `number`.
    pub fn order(&self, number: u64, order: FreezerOrder) -> anyhow::Result<()> {
        // Users can ask for these, and must leave room for the manager's orders, which come one at a time.
        let kept_free = usize::from(matches!(
            order,
            FreezerOrder::Freeze | FreezerOrder::Thaw | FreezerOrder::DumpCore(_)
        ));
        let is_queued = self.0.capacity() > kept_free && self.0.try_send((number, order)).is_ok();
        ensure!(is_queued, "too many such orders are waiting; try again");
        Ok(())
    }
}

impl State {
    async fn obey(&mut self, order: FreezerOrder) -> anyhow::Result<Answer> {
        let supervisor = self.supervisor.clone();
        match order {
            FreezerOrder::Freeze => self.hold = Some(self.freeze().await?),
            FreezerOrder::Thaw => {
                ensure!(!self.is_suspended, "it is suspended; use `splitkernel resume`");
                self.hold = None;
            }
            FreezerOrder::Suspend => {
                // A first process that is frozen before it has installed its filter could never be paged.
                let page = move || supervisor.page_processes(PagingScope::ToFreeTheNode, ADOPTION_TIMEOUT);
                _ = tokio::task::spawn_blocking(page).await?;
                let hold = self.freeze().await?;
                self.write_out().await?;
                (self.hold, self.is_suspended) = (Some(hold), true);
            }
            FreezerOrder::Resume => (self.hold, self.is_suspended) = (None, false),
            FreezerOrder::Describe => {
                let (is_frozen, scope) =
                    (self.hold.is_some(), saving::paging_scope(self.views.borrow().version));
                let describe = move || {
                    let description = if is_frozen {
                        supervisor.describe(scope, saving::DESCRIPTION_TIMEOUT)?
                    } else {
                        saving::describe(&supervisor, scope, None)?.1
                    };
                    Ok::<_, Refusal>(super::holdings::code_files(&description.manifest))
                };
                return Ok(Answer::Described(self.on_its_cpus(describe).await??));
            }
            FreezerOrder::Save { path, with_spare_files, room_bytes } => {
                return self.save(path, with_spare_files, room_bytes).await.map(Answer::Saved);
            }
            FreezerOrder::DumpCore(pid) => self.dump_core(pid).await?,
            FreezerOrder::Keep(generation) => {
                self.job.memory.pages().keep(generation);
                self.await_memory().await?
            }
            FreezerOrder::Forget { except } => self.job.memory.pages().forget_checkpoints(except),
            FreezerOrder::Abandon => {
                tokio::task::spawn_blocking(super::holdings::reset_connections_on_close).await?
            }
            FreezerOrder::AwaitMemory => self.await_memory().await?,
            FreezerOrder::AwaitRebuilding => {
                tokio::task::spawn_blocking(move || supervisor.await_rebuilding())
                    .await?
                    .map_err(anyhow::Error::msg)?
            }
            FreezerOrder::Release => {
                self.sampler.set_rebuilding(false);
                let is_released =
                    tokio::task::spawn_blocking(move || supervisor.release(RELEASE_TIMEOUT)).await?;
                ensure!(is_released, "its supervisor did not answer");
            }
        }
        Ok(Answer::Obeyed)
    }

    async fn await_memory(&self) -> anyhow::Result<()> {
        let pages = self.job.memory.pages().clone();
        Ok(tokio::task::spawn_blocking(move || pages.flush()).await??)
    }

    /// After a refusal the job runs on, unless it was suspended.
    async fn save(
        &mut self,
        path: PathBuf,
        with_spare_files: bool,
        room_bytes: u64,
    ) -> anyhow::Result<Result<Saved, Refusal>> {
        let (supervisor, job) = (self.supervisor.clone(), self.job.clone());
        let (is_suspended, sampler) = (self.is_suspended, self.sampler.clone());
        let hold = self.hold.take_if(|_| !is_suspended);
        let version = self.views.borrow().version;
        let scope = saving::paging_scope(version);
        let work = move || {
            let (hold, description) = match is_suspended {
                true => (None, supervisor.describe(scope, saving::DESCRIPTION_TIMEOUT)?),
                false => saving::describe(&supervisor, scope, hold)
                    .map(|(hold, description)| (Some(hold), description))?,
            };
            saving::check_room(&description.manifest, room_bytes)?;
            // The next node's count begins at zero.
            sampler.measure_cpu_time();
            saving::write(description, &job, &path, version, with_spare_files).map(|saved| (hold, saved))
        };
        Ok(self.on_its_cpus(work).await?.map(|(hold, saved)| {
            (self.hold, self.is_suspended) = (self.hold.take().or(hold), true);
            saved
        }))
    }

    async fn dump_core(&mut self, pid: i32) -> anyhow::Result<()> {
        ensure!(!self.is_suspended, "its job is suspended");
        let process = Tracee(self.init.resolve(pid).ok().context("the job has no such process")?);
        let (supervisor, was_frozen) = (self.supervisor.clone(), self.hold.is_some());
        let hold = self.freeze().await?;
        let work = move || {
            supervisor
                .page_processes(PagingScope::EveryProcess, ADOPTION_TIMEOUT)
                .map_err(anyhow::Error::msg)?;
            Ok(supervisor.dump_core(process, CORE_PIECE_TIMEOUT)?)
        };
        let written = self.on_its_cpus(work).await;
        self.hold = was_frozen.then_some(hold);
        written?
    }

    async fn freeze(&mut self) -> anyhow::Result<Hold> {
        let (hold, supervisor) = (self.hold.take(), self.supervisor.clone());
        let hold =
            tokio::task::spawn_blocking(move || hold.or_else(|| supervisor.freeze(FREEZE_TIMEOUT))).await?;
        hold.with_context(|| {
            format!("one of its threads did not pause within {FREEZE_TIMEOUT:?}, so it runs on")
        })
    }

    /// Eviction comes first, so that most pages are read and hashed only once. The flush then sees to the rest.
    async fn write_out(&self) -> anyhow::Result<()> {
        let (supervisor, Belongings { memory, shared_memory, .. }) =
            (self.supervisor.clone(), self.job.clone());
        let work = move || {
            supervisor
                .page_processes(PagingScope::ToFreeTheNode, ADOPTION_TIMEOUT)
                .map_err(anyhow::Error::msg)?;
            memory.empty_cache();
            shared_memory.flush();
            Ok(memory.flush_frozen()?)
        };
        self.on_its_cpus(work).await?
    }

    /// A flush moves agents to its own CPU, so that must be one of the job's.
    async fn on_its_cpus<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (report, outcome) = oneshot::channel();
        self.job.memory.spawn_thread("suspend", move || _ = report.send(work()))?;
        Ok(outcome.await?)
    }
}
