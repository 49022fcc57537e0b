//! The steps of running jobs, for `squeue -s` and `scancel ID.STEP`. Only their compute nodes know of them.

use std::collections::BTreeMap;

use anyhow::{Context, Result, anyhow, ensure};
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use sk_protocol::compute::{LiveStep, Request, STEP_RELAY_NAME};
use sk_protocol::ids::NodeName;
use sk_protocol::job::{JobInfo, Recipients};

use super::columns::{Field, field};
use super::fields::duration;
use super::selection::Selection;
use crate::job::Queue;
use crate::job::live::{NODE_TIMEOUT, is_on_a_node};
use crate::job::syntax::{JobName, NodeList};
use crate::{output, users};

pub const USUAL_FORMAT: &str = "%.15i %.8j %.9P %.8u %.9M %N";
const QUESTIONS_AT_ONCE: usize = 16;

pub struct Row {
    job: JobInfo,
    /// `None` for the job's script.
    step: Option<LiveStep>,
    nodes: NodeList,
    /// The job or sandbox that has the step's `srun`.
    origin: JobInfo,
}

pub const FIELDS: &[Field<Row>] = &[
    field('i', &["StepID"], "STEPID", |row| format!("{}.{}", JobName::of(&row.job), row.number())),
    field(' ', &["JobID"], "JOBID", |row| row.job.attempt.job.to_string()),
    field('j', &["StepName"], "NAME", |row| row.step.as_ref().map_or("batch", |step| &step.name).into()),
    field(' ', &["StepState"], "STATE", |row| row.job.state.to_string()),
    field('P', &["Partition"], "PARTITION", |row| row.job.labels.partition().into()),
    field('u', &["UserName"], "USER", |row| users::name_of(row.job.uid)),
    field('U', &["UserID"], "UID", |row| row.job.uid.to_string()),
    field('M', &["TimeUsed"], "TIME", |row| {
        duration(row.step.as_ref().map_or(row.job.seconds_run(), |step| step.seconds_run), false)
    }),
    field('N', &["Nodes"], "NODELIST", |row| row.nodes.to_string()),
];

impl Row {
    fn of_script(job: &JobInfo) -> Self {
        Self {
            job: job.clone(),
            step: None,
            nodes: NodeList(node_of(job).into_iter().collect()),
            origin: job.clone(),
        }
    }

    /// `parts` has at least one: the step as each of the job's nodes knows it, beginning with the first node.
    fn of_step(job: &JobInfo, parts: &[(&JobInfo, LiveStep)]) -> Self {
        // The first child of an `srun` stands for another node only if it has no task on its own.
        let has_tasks =
            |step: &LiveStep| ![b"splitkernel", STEP_RELAY_NAME.to_bytes()].contains(&step.name.as_bytes());
        let mut working: Vec<_> = parts.iter().filter(|(_, step)| has_tasks(step)).collect();
        if working.is_empty() {
            working.extend(parts.last());
        }
        let origin = parts.iter().find(|(_, step)| !step.is_relayed).unwrap_or(&parts[0]);
        Self {
            job: job.clone(),
            step: Some(LiveStep { name: working[0].1.name.clone(), ..origin.1.clone() }),
            nodes: NodeList(working.iter().filter_map(|(place, _)| node_of(place)).collect()),
            origin: origin.0.clone(),
        }
    }

    fn number(&self) -> String {
        self.step.as_ref().map_or("batch".into(), |step| step.number.to_string())
    }

    fn is_called(&self, id: &str) -> bool {
        let (job, number) = id.split_once('.').map_or((id, None), |(job, number)| (job, Some(number)));
        let name = JobName::of(&self.job);
        // With a step's number, an array's id names only the task that has it.
        let is_in_array = number.is_none() && name.id.to_string() == job;
        (is_in_array || name.to_string() == job || self.job.attempt.job.to_string() == job)
            && number.is_none_or(|number| number == self.number())
    }
}

fn node_of(job: &JobInfo) -> Option<NodeName> {
    job.compute.as_ref().map(|(node, _)| node.name)
}

/// With `ids` such as `40.2` or `40.batch`, only those steps.
pub async fn find(queue: &Queue, mut selection: Selection, ids: &[String]) -> Result<Vec<Row>> {
    for id in ids {
        let (job, number) = id.split_once('.').unwrap_or((id, "batch"));
        ensure!(number == "batch" || number.parse::<u32>().is_ok(), "`{id}` is no step");
        selection.jobs.push(job.into());
    }
    let all = Selection { active_only: true, with_sandboxes: true, ..Selection::default() };
    let (is_wanted, mut jobs) = (selection.filter()?, all.find(queue).await?.jobs);
    jobs.retain(is_on_a_node);
    let rows_of = async |job: &JobInfo| {
        let elsewhere = jobs.iter().filter(|it| it.step_of == Some(job.attempt.job));
        let places: Vec<_> = [job].into_iter().chain(elsewhere).collect();
        let found = join_all(places.iter().map(|place| queue.steps_of(place))).await;
        let mut parts = BTreeMap::<_, Vec<_>>::new();
        for (place, steps) in places.into_iter().zip(found) {
            let steps = match steps {
                // A step can be found and cancelled without its other nodes.
                Err(error) if place.step_of.is_some() => {
                    output::notice(format_args!("steps may be missing: {error:#}"));
                    continue;
                }
                steps => steps?,
            };
            steps.into_iter().for_each(|step| parts.entry(step.number).or_default().push((place, step)));
        }
        let script = job.output.as_ref().map(|_| Row::of_script(job));
        anyhow::Ok(
            script
                .into_iter()
                .chain(parts.values().map(|parts| Row::of_step(job, parts)))
                .collect::<Vec<_>>(),
        )
    };
    let wanted = jobs.iter().filter(|job| job.step_of.is_none() && is_wanted(job));
    let mut rows = stream::iter(wanted).map(rows_of).buffered(QUESTIONS_AT_ONCE).try_concat().await?;
    rows.retain(|row| ids.is_empty() || ids.iter().any(|id| row.is_called(id)));
    Ok(rows)
}

/// Gives the ids of the steps that do not run.
pub async fn signal(queue: &Queue, selection: Selection, ids: &[String], signal: i32) -> Result<Vec<String>> {
    let rows = find(queue, selection, ids).await?;
    for Row { origin: job, step, .. } in &rows {
        let request = match step {
            Some(step) => Request::SignalStep { attempt: job.attempt, step: step.number, signal },
            None => Request::Signal { attempt: job.attempt, signal, recipients: Recipients::FirstProcess },
        };
        let answer = queue.ask_node(job, request, NODE_TIMEOUT).await?;
        answer.map_err(|why| anyhow!(why)).context("a step could not be signalled")?;
    }
    Ok(ids.iter().filter(|id| !rows.iter().any(|row| row.is_called(id))).cloned().collect())
}
