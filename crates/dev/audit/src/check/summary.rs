//! How much a record covers, and what each kind of fault cost.

use std::collections::BTreeMap;

use super::timeline::Timeline;
use super::{copies, deaths, progress, sickness};
use crate::record::movable::{MovableJob, Verb};
use crate::record::{Exit, Record, role};
use crate::worker::files::Answer;

/// The worst of each, in seconds.
#[derive(Default)]
struct Cost {
    faults: usize,
    memory_stall: Option<f64>,
    file_stall: Option<f64>,
    death_report: Option<f64>,
    admission: Option<f64>,
    recovery: Option<f64>,
}

pub fn print(records: &[Record]) {
    let mut costs = BTreeMap::<_, Cost>::new();
    for record in records {
        let timeline = Timeline::of(record);
        for episode in &timeline.episodes {
            let fault = episode.fault;
            let mut roles: Vec<_> = fault.nodes.iter().map(|node| role(node)).collect();
            roles.sort_unstable();
            if fault.is_domain {
                roles = vec!["domain"];
            }
            let cost = costs
                .entry((if roles.len() > 4 { "all".into() } else { roles.join("+") }, fault.kind))
                .or_default();
            let stall =
                |began, ended| (began <= episode.whole && fault.began <= ended).then_some(ended - began);
            let memory = record.memory.iter().filter(|request| request.answer.is_some());
            let files = record.files.iter().filter(|request| request.answer.is_some());
            let dead =
                deaths::doomed(record, &timeline).filter(|(_, other)| std::ptr::eq(other.fault, fault));
            cost.faults += 1;
            if fault.kind.is_sickness() {
                // Only the other machines' clients count here, and for a new job, the time until it runs.
                for wait in sickness::waits(record, episode) {
                    let worst = match wait.what {
                        _ if wait.is_a_start() => &mut cost.admission,
                        sickness::FILE_OPERATION => &mut cost.file_stall,
                        _ => &mut cost.memory_stall,
                    };
                    raise(worst, [wait.ended - wait.began]);
                }
            } else {
                raise(
                    &mut cost.memory_stall,
                    memory.filter_map(|request| stall(request.began, request.ended)),
                );
                raise(&mut cost.file_stall, files.filter_map(|request| stall(request.began, request.ended)));
            }
            raise(&mut cost.death_report, dead.map(|(job, _)| job.ended - fault.struck));
            raise(&mut cost.admission, progress::admission_seconds(record, &timeline, episode));
            raise(&mut cost.recovery, [episode.whole - fault.ended]);
        }
    }
    println!(
        "| Nodes | Fault | Times | Memory round | File operation | Death reported | Job accepted | Whole again |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    for ((roles, kind), cost) in costs {
        let worst = [cost.memory_stall, cost.file_stall, cost.death_report, cost.admission, cost.recovery];
        let worst = worst.map(|seconds| seconds.map_or(String::new(), |seconds| format!("{seconds:.1}")));
        println!("| {roles} | {kind:?} | {} | {} |", cost.faults, worst.join(" | "));
    }
    let total = |count: fn(&Record) -> usize| records.iter().map(count).sum::<usize>();
    println!(
        "{} faults; {} rounds of loads and stores; {} file operations, {} of them syncs; {} workers, {} of them \
         killed or refused; {} batch jobs accepted; copies of {} files counted on disks, and of {} jobs' pages in RAM; {} visits by a second user; {} snapshots read",
        total(|record| record.faults.len()),
        total(|record| record.memory.len()),
        total(|record| record.files.len()),
        total(|record| record.files.iter().filter(|request| request.answer == Some(Answer::Saved)).count()),
        total(|record| record.jobs.len()),
        total(|record| record.jobs.iter().filter(|job| job.exit != Exit::Done).count()),
        total(|record| record.submissions.iter().filter(|submission| submission.id.is_ok()).count()),
        total(|record| copies::due(record).len()),
        total(|record| copies::pages_due(record).len()),
        total(|record| record.visits.len()),
        total(|record| record.file_snapshots.iter().filter(|it| !it.reads.is_empty()).count()),
    );
    print_movable_jobs(records.iter().flat_map(|record| &record.movable_jobs).collect());
}

fn print_movable_jobs(mut jobs: Vec<&MovableJob>) {
    if jobs.is_empty() {
        return;
    }
    println!(
        "| Program | Jobs | Moves | Suspensions | Checkpoints asked for | Reads by others | Resumed | Began again |"
    );
    println!("|---|---|---|---|---|---|---|---|");
    jobs.sort_by_key(|job| job.program);
    let programs = jobs.chunk_by(|one, other| one.program == other.program);
    for (name, jobs) in
        programs.map(|jobs| (format!("{:?}", jobs[0].program), jobs)).chain([("All".into(), &jobs[..])])
    {
        let obeyed = [Verb::Move, Verb::Suspend, Verb::Checkpoint].map(|verb| {
            let orders = || jobs.iter().flat_map(|job| &job.orders).filter(|order| order.verb == verb);
            format!("{} of {}", orders().filter(|order| order.refusal.is_none()).count(), orders().count())
        });
        let readings: usize = jobs.iter().map(|job| job.readings.len()).sum();
        let [resumed, began_again] = [true, false].map(|wanted| {
            jobs.iter()
                .flat_map(|job| job.restarts())
                .filter(|(_, has_resumed)| *has_resumed == wanted)
                .count()
        });
        println!(
            "| {name} | {} | {} | {readings} | {resumed} | {began_again} |",
            jobs.len(),
            obeyed.join(" | ")
        );
    }
}

fn raise(worst: &mut Option<f64>, seconds: impl IntoIterator<Item = f64>) {
    *worst = seconds.into_iter().chain(*worst).reduce(f64::max);
}
