//! The commands of `scontrol` that change jobs.

use anyhow::{Context, Result, bail, ensure};
use sk_membership::ManagerError;
use sk_protocol::job::{JobInfo, MemoryRule, Resources, Timestamp};
use sk_protocol::manager::Rerun;
use sk_protocol::sharing::{HeldBy, JobChange, TaskUpdate};
use sk_protocol::size::ByteSize;

use super::selection::{Selection, split_ids};
use crate::interruptions::Interruptions;
use crate::job::syntax::{self, JobName};
use crate::job::{Queue, is_callers, moments};
use crate::rack::Rack;

#[derive(clap::Args)]
pub struct JobList {
    /// An array's id stands for all its tasks, 40_3 or 40_[1-5] for some, and JobName=NAME for the jobs of that name
    #[arg(required = true, value_name = "ID")]
    jobs: Vec<String>,
}

pub fn own_hold() -> HeldBy {
    if rustix::process::getuid().is_root() { HeldBy::Root } else { HeldBy::Owner }
}

pub async fn hold(rack: &Rack, list: &JobList, by: Option<HeldBy>) -> Result<()> {
    change_each(rack, split_ids(&list.jobs), |_| Ok(vec![JobChange::Hold(by)])).await
}

pub async fn top(rack: &Rack, list: &JobList) -> Result<()> {
    change_each(rack, split_ids(&list.jobs).into_iter().rev().collect(), |_| Ok(vec![JobChange::Top])).await
}

pub async fn requeue(rack: &Rack, list: &JobList, hold: Option<HeldBy>) -> Result<()> {
    // A job that requeues itself gets `SIGTERM`, perhaps before we hear that all went well.
    let _survived = rack.is_seen_from_a_job().then(Interruptions::catch).transpose()?;
    let queue = Queue::connect(rack)?.with_timeout();
    let (mut tasks, mut result) = (Vec::new(), Ok(()));
    for id in split_ids(&list.jobs) {
        // An array's id alone never runs again what has ended.
        let is_by_index = id.contains('_');
        let found = find(&queue, &id).await;
        result =
            result.and(found.map(|found| tasks.extend(found.into_iter().map(|task| (task, is_by_index)))));
    }
    tasks.sort_by_cached_key(|(task, _)| is_callers(task));
    for (task, is_by_index) in tasks {
        let requeued = async {
            if is_by_index && task.state.has_ended() {
                return queue.manager.requeue(task.attempt, Some(Rerun { is_held: hold.is_some() })).await;
            }
            if hold.is_some() {
                queue.manager.update(task.attempt.job, true, vec![JobChange::Hold(hold)]).await?;
            }
            let outcome = queue.manager.requeue(task.attempt, None).await;
            if hold.is_some() && matches!(outcome, Err(ManagerError::Refused(_))) {
                _ = queue
                    .manager
                    .update(task.attempt.job, true, vec![JobChange::Hold(task.queueing.held_by)])
                    .await;
            }
            outcome
        };
        result = result.and(requeued.await.with_context(|| format!("job {}", JobName::of(&task))));
    }
    result
}

pub async fn update(rack: &Rack, words: &[String]) -> Result<()> {
    let mut update = Update::default();
    // Slurm also takes `update job 40`.
    let words = match words {
        [kind, id, rest @ ..] if ["job", "jobid"].contains(&&*kind.to_lowercase()) => {
            update.jobs.push(id.clone());
            rest
        }
        all => all,
    };
    for word in words {
        update.read(word).with_context(|| format!("cannot set `{word}`"))?;
    }
    let Update { jobs, changes, extension_seconds, memory } = update;
    ensure!(!jobs.is_empty(), "name the job, as in JobId=40");
    ensure!(
        !changes.is_empty() || extension_seconds.is_some() || memory.is_some(),
        "name something to change, as in TimeLimit=30"
    );
    if memory.is_some() {
        Queue::connect(rack)?
            .with_timeout()
            .require_version(Resources::GROWTH_SINCE, "changing a job's memory")
            .await?;
    }
    let changes_for = |job: &JobInfo| {
        let extended = extension_seconds.map(|seconds| {
            let limit = job.time_limit_seconds.context("the job has no time limit to add to or take from")?;
            limit.checked_add_signed(seconds).filter(|&it| it > 0).context("that would leave the job no time")
        });
        let extended = extended.transpose()?.map(|limit| JobChange::TimeLimitSeconds(Some(limit)));
        let resized = memory.map(|(size, is_per_cpu)| {
            let cpus = job.resources.other_cpus.iter().copied().fold(job.resources.cpus, u32::max);
            JobChange::Memory(MemoryRule::PerCpu(size).size(cpus, 0).filter(|_| is_per_cpu).unwrap_or(size))
        });
        Ok(changes.iter().cloned().chain(extended).chain(resized).collect())
    };
    change_each(rack, split_ids(&jobs), changes_for).await
}

#[derive(Default)]
struct Update {
    jobs: Vec<String>,
    changes: Vec<JobChange>,
    extension_seconds: Option<i64>,
    /// With whether it is for each CPU, and not for each node.
    memory: Option<(ByteSize, bool)>,
}

impl Update {
    fn read(&mut self, word: &str) -> Result<()> {
        let (name, value) = word.split_once('=').context("write NAME=VALUE")?;
        let change = match &*name.to_lowercase() {
            "jobid" | "job" => {
                self.jobs.push(value.into());
                return Ok(());
            }
            "timelimit+" | "timelimit-" => return self.extend(name.ends_with('+'), value),
            "timelimit" if value.starts_with(['+', '-']) => {
                return self.extend(value.starts_with('+'), &value[1..]);
            }
            "timelimit" => JobChange::TimeLimitSeconds(Some(syntax::seconds(value)?).filter(|&it| it > 0)),
            key @ ("minmemorynode" | "minmemorycpu") => {
                ensure!(self.memory.is_none(), "give either MinMemoryNode or MinMemoryCPU, and only once");
                self.memory = Some((syntax::slurms_size(value)?, key == "minmemorycpu"));
                return Ok(());
            }
            "starttime" | "eligibletime" => {
                JobChange::Begin(Some(moments::future(value)?).filter(|&at| at > Timestamp::now()))
            }
            "qos" => JobChange::Qos(value.parse().map_err(anyhow::Error::msg)?),
            "nice" => JobChange::Nice(value.parse().ok().context("write a whole number")?),
            "arraytaskthrottle" => {
                let most = value.parse().ok().context("write a number of tasks, or 0 for no limit")?;
                JobChange::ArrayLimit(Some(most).filter(|&most| most > 0))
            }
            "jobname" | "name" => JobChange::Name(value.into()),
            "comment" => JobChange::Comment(Some(value.to_owned()).filter(|it| !it.is_empty())),
            "nodename" => bail!("nodes are changed with `splitkernel drain`"),
            _ => bail!(
                "only a job's TimeLimit, MinMemoryNode, MinMemoryCPU, StartTime, QOS, Nice, ArrayTaskThrottle, JobName and Comment can be changed"
            ),
        };
        self.changes.push(change);
        Ok(())
    }

    fn extend(&mut self, adds: bool, time: &str) -> Result<()> {
        self.extension_seconds = Some(syntax::seconds(time)? as i64 * if adds { 1 } else { -1 });
        Ok(())
    }
}

/// One bad id does not spare the other jobs.
async fn change_each(
    rack: &Rack,
    ids: Vec<String>,
    changes_for: impl Fn(&JobInfo) -> Result<Vec<JobChange>>,
) -> Result<()> {
    let queue = Queue::connect(rack)?.with_timeout();
    let change = async |id: &str| {
        let mut tasks = find(&queue, id).await?;
        tasks.retain(|task| !task.state.has_ended());
        let changes = tasks.iter().map(&changes_for).collect::<Result<Vec<_>>>()?;
        let first = changes.first().with_context(|| format!("job {id} has ended"))?;
        // Only a request about a whole array may change its name or comment.
        if let Ok(JobName { id: whole, array_index: None }) = id.parse()
            && changes.iter().all(|it| it == first)
        {
            return Ok(queue.manager.update(whole, false, first.clone()).await?);
        }
        let mut updates = Vec::<TaskUpdate>::new();
        for (task, changes) in tasks.iter().zip(changes) {
            match updates.iter_mut().find(|update| update.changes == changes) {
                Some(update) => update.jobs.push(task.attempt.job),
                None => updates.push(TaskUpdate { jobs: vec![task.attempt.job], changes }),
            }
        }
        anyhow::Ok(queue.manager.update_tasks(updates).await?)
    };
    let mut result = Ok(());
    for id in ids {
        result = result.and(change(&id).await);
    }
    result
}

/// At least one job.
async fn find(queue: &Queue, id: &str) -> Result<Vec<JobInfo>> {
    let selection = match id.split_once('=') {
        Some((key, name)) if ["jobname", "name"].contains(&&*key.to_lowercase()) => {
            Selection { names: vec![name.into()], active_only: true, ..Selection::default() }
        }
        _ => Selection { jobs: vec![id.into()], ..Selection::default() },
    };
    let jobs = selection.find(queue).await?.jobs;
    ensure!(!jobs.is_empty(), "you have no job {id}; `splitkernel jobs` lists yours");
    Ok(jobs)
}
