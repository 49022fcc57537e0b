//! What `--json` prints. Each field has the name and the shape that Slurm's data parser gives it. Those for which the rack has
//! no value are left out.

use anyhow::Result;
use serde_json::{Value, json};
use sk_protocol::job::{CLUSTER_NAME, Exit, JobInfo, JobState, TaskUsage, Timestamp};

use super::SLURM_VERSION;
use super::fields::{Row, priority, reason, state_name};
use crate::job::paths::output_paths;
use crate::job::syntax::NodeList;
use crate::{output, users};

/// Slurm's ids for its kinds of resources.
const CPU: (&str, u32) = ("cpu", 1);
const MEMORY: (&str, u32) = ("mem", 2);
const NODE: (&str, u32) = ("node", 4);

pub fn print(key: &str, items: Vec<Value>) -> Result<()> {
    let meta = json!({ "slurm": { "release": SLURM_VERSION, "cluster": CLUSTER_NAME } });
    output::print_json(&json!({ key: items, "meta": meta, "errors": [], "warnings": [] }))
}

pub fn number(value: Option<u64>) -> Value {
    json!({ "set": value.is_some(), "infinite": false, "number": value.unwrap_or(0) })
}

pub fn print_queue(rows: &[Row]) -> Result<()> {
    print("jobs", rows.iter().map(queued_job).collect())
}

/// The rows of each job's steps follow its own.
pub fn print_accounts(rows: &[Row]) -> Result<()> {
    let jobs = rows.chunk_by(|_, next| next.step.is_some());
    print("jobs", jobs.map(|rows| recorded_job(&rows[0], &rows[1..])).collect())
}

fn queued_job(row: &Row) -> Value {
    let (job, tasks) = (&row.job, row.tasks());
    let [output, error] = output_paths(job).map(|path| path.map(|it| it.display().to_string()));
    let moment = |at| number(Some(seconds(at)));
    let waiting_tasks = row.id.split_once("_[").map(|(_, indexes)| indexes.trim_end_matches(']'));
    json!({
        "job_id": job.attempt.job,
        "name": job.name,
        "user_id": job.uid,
        "user_name": users::name_of(job.uid),
        "account": job.labels.account.as_deref().unwrap_or_default(),
        "partition": job.labels.partition(),
        "qos": job.queueing.qos.to_string(),
        "cluster": CLUSTER_NAME,
        "comment": job.labels.comment.as_deref().unwrap_or_default(),
        "job_state": [state_name(job)],
        "state_reason": reason(job),
        "state_description": job.reason.as_deref().unwrap_or_default(),
        "exit_code": exit_code(job),
        "array_job_id": number(Some(job.array_task.map_or(0, |task| task.array.0))),
        "array_task_id": number(job.array_task.filter(|_| waiting_tasks.is_none()).map(|task| task.index.into())),
        "array_task_string": waiting_tasks.unwrap_or_default(),
        "batch_flag": job.output.is_some(),
        "batch_host": job.nodes().next().map(|node| node.to_string()).unwrap_or_default(),
        "nodes": node_list(job),
        "node_count": number(Some(tasks.nodes.into())),
        "tasks": number(Some(tasks.count.into())),
        "cpus": number(Some(row.cpus())),
        "cpus_per_task": number(Some(tasks.cpus_each.into())),
        "memory_per_node": number(Some(job.resources.memory.0 >> 20)),
        "tres_req_str": row.resources(),
        "tres_alloc_str": job.started.map(|_| row.resources()).unwrap_or_default(),
        "priority": number(priority(job.queueing).try_into().ok()),
        "nice": job.queueing.nice,
        "hold": job.queueing.held_by.is_some(),
        "restart_cnt": job.attempt.attempt,
        "time_limit": time_limit(job),
        "submit_time": moment(Some(job.submitted)),
        "eligible_time": moment(row.eligible()),
        "start_time": moment(job.started),
        "end_time": moment(row.end_or_deadline()),
        "current_working_directory": directory(job),
        "standard_error": error.or(output.clone()).unwrap_or_default(),
        "standard_output": output.unwrap_or_default(),
    })
}

fn recorded_job(row: &Row, steps: &[Row]) -> Value {
    let job = &row.job;
    let asked =
        [(CPU, row.cpus()), (MEMORY, row.memory().0 >> 20), (NODE, row.tasks().nodes.into())].map(resource);
    let mut time = times(row);
    time["submission"] = seconds(Some(job.submitted)).into();
    time["eligible"] = seconds(row.eligible()).into();
    (time["start"], time["end"], time["limit"]) =
        (seconds(job.started).into(), seconds(job.ended).into(), time_limit(job));
    json!({
        "job_id": job.attempt.job,
        "name": job.name,
        "user": users::name_of(job.uid),
        "account": job.labels.account.as_deref().unwrap_or_default(),
        "partition": job.labels.partition(),
        "qos": job.queueing.qos.to_string(),
        "cluster": CLUSTER_NAME,
        "comment": { "job": job.labels.comment.as_deref().unwrap_or_default() },
        "state": { "current": [state_name(job)], "reason": reason(job) },
        "exit_code": exit_code(job),
        "array": {
            "job_id": job.array_task.map_or(0, |task| task.array.0),
            "task_id": number(job.array_task.map(|task| task.index.into())),
        },
        "nodes": job.compute.as_ref().map_or("None assigned".into(), |_| node_list(job)),
        "allocation_nodes": job.started.map_or(0, |_| row.tasks().nodes),
        "required": { "CPUs": row.cpus(), "memory_per_node": number(Some(job.resources.memory.0 >> 20)) },
        "tres": { "allocated": job.started.map_or(&[][..], |_| &asked[..]), "requested": asked },
        "restart_cnt": job.attempt.attempt,
        "time": time,
        "submit_line": job.labels.submit_line.as_deref().unwrap_or_default(),
        "working_directory": directory(job),
        "steps": Vec::from_iter(steps.iter().map(recorded_step)),
    })
}

fn recorded_step(row: &Row) -> Value {
    let (step, tasks, mut time) = (&row.job, row.tasks(), times(row));
    [time["start"], time["end"]] = [step.started, step.ended].map(|at| number(Some(seconds(at))));
    // Slurm gives what tasks have used under `requested`, with memory in bytes.
    let memory = |bytes_of: &dyn Fn(TaskUsage) -> u64| {
        Vec::from_iter(row.task_usage().map(|usage| resource((MEMORY, bytes_of(usage)))))
    };
    json!({
        "step": { "id": row.raw_id(), "name": step.name },
        "state": [state_name(step)],
        "exit_code": exit_code(step),
        "nodes": { "count": tasks.nodes, "range": node_list(step), "list": Vec::from_iter(step.nodes()) },
        "tasks": { "count": tasks.count },
        "time": time,
        "tres": {
            "allocated": [resource((CPU, row.cpus())), resource((NODE, tasks.nodes.into()))],
            "requested": {
                "max": memory(&|usage| usage.largest_bytes),
                "average": memory(&|usage| usage.total_bytes / u64::from(tasks.count.max(1))),
                "total": memory(&|usage| usage.total_bytes),
            },
        },
    })
}

fn times(row: &Row) -> Value {
    let cpu = |ms: u64| json!({ "seconds": ms / 1000, "microseconds": ms % 1000 * 1000 });
    let TaskUsage { user_ms, system_ms, .. } = row.task_usage().unwrap_or_default();
    json!({
        "elapsed": row.elapsed(),
        "suspended": row.suspended_ms() / 1000,
        "user": cpu(user_ms),
        "system": cpu(system_ms),
        "total": cpu(user_ms.saturating_add(system_ms)),
    })
}

fn exit_code(job: &JobInfo) -> Value {
    let (status, code, signal) = match job.exit_of_process() {
        None if job.state == JobState::Pending => ("PENDING", None, None),
        None | Some(Exit::Code(0)) => ("SUCCESS", Some(0), None),
        Some(Exit::Code(code)) => ("ERROR", Some(code as u64), None),
        Some(Exit::Signal(signal)) => ("SIGNALED", None, Some(signal)),
    };
    let name = signal.and_then(|it| nix::sys::signal::Signal::try_from(it).ok()).map(|it| &it.as_str()[3..]);
    let signal = json!({ "id": number(signal.map(|it| it as u64)), "name": name.unwrap_or_default() });
    json!({ "status": [status], "return_code": number(code), "signal": signal })
}

/// In minutes.
fn time_limit(job: &JobInfo) -> Value {
    let mut limit = number(job.time_limit_seconds.map(|seconds| seconds.div_ceil(60)));
    limit["infinite"] = job.time_limit_seconds.is_none().into();
    limit
}

fn resource(((kind, id), count): ((&str, u32), u64)) -> Value {
    json!({ "type": kind, "name": "", "id": id, "count": count })
}

fn seconds(at: Option<Timestamp>) -> u64 {
    at.map_or(0, |at| at.0 / 1000)
}

fn node_list(job: &JobInfo) -> String {
    NodeList(job.nodes().collect()).to_string()
}

fn directory(job: &JobInfo) -> String {
    job.output.as_ref().map(|files| files.directory.display().to_string()).unwrap_or_default()
}
