//! One sick machine costs the rest of the rack a few seconds, and is named.

use super::timeline::{Episode, Timeline};
use super::{Findings, Promise};
use crate::record::{Kind, LOGIN, Record, Time, role};
use crate::worker::files::Operation;

/// A compute node outlives any number of these.
pub const OUTAGE_SECONDS: f64 = 2.5;
pub const FILE_OPERATION: &str = "a file operation";
const STALL_SECONDS: f64 = 3.0;
const START_SECONDS: f64 = 5.0;

pub fn check(record: &Record, timeline: &Timeline, slack: f64, found: &mut Findings) {
    for episode in timeline.episodes.iter().filter(|episode| episode.fault.kind.is_sickness()) {
        let is_alone = |began, ended| timeline.during(began, ended).count() == 1;
        for Wait { what, began, ended, limit } in waits(record, episode) {
            if ended - began > limit + slack && is_alone(began, ended) {
                found.add(Promise::OneSickMachine, began, format!("{what} took {:.1} s", ended - began));
            }
        }
        let samples = record
            .samples
            .iter()
            .filter(|sample| (episode.fault.struck..episode.fault.ended).contains(&sample.began));
        let mut problems = samples.flat_map(|sample| &sample.problems);
        if must_show(episode)
            && !problems.any(|problem| episode.fault.nodes.iter().any(|node| problem.contains(node)))
        {
            found.add(Promise::OneSickMachine, episode.fault.ended, "`status` never named it".into());
        }
    }
}

/// Other faults may be on links that nobody uses, or that have little to carry.
fn must_show(episode: &Episode) -> bool {
    let cuts_heartbeats =
        episode.nodes_of("manager").next().is_some() && episode.fault.peers.iter().any(|peer| peer != LOGIN);
    let storage_peers = episode.fault.peers.iter().filter(|peer| role(peer) == "storage").count();
    let cuts_a_session = episode.nodes_of("compute").next().is_some() && storage_peers > 2;
    episode.seconds() > START_SECONDS
        && (matches!(episode.fault.kind, Kind::Delay | Kind::Flap) || cuts_heartbeats || cuts_a_session)
}

pub struct Wait<'a> {
    pub what: &'a str,
    pub began: Time,
    pub ended: Time,
    pub limit: f64,
}

impl Wait<'_> {
    pub fn is_a_start(&self) -> bool {
        self.limit == START_SECONDS
    }
}

/// What the clients on all other machines waited for.
pub fn waits<'a>(record: &'a Record, episode: &'a Episode) -> impl Iterator<Item = Wait<'a>> {
    let has_jobs = episode.fault.nodes.iter().any(|node| role(node) == "compute");
    let is_its = |name: &String| record.jobs.iter().any(|job| job.name == *name && episode.hits(&job.nodes));
    let rounds = record
        .memory
        .iter()
        .filter(move |round| episode.overlaps(round.began, round.ended) && !is_its(&round.job));
    let rounds = rounds.map(|round| Wait {
        what: &round.job,
        began: round.began,
        ended: round.ended,
        limit: STALL_SECONDS,
    });

    // A lock is held for as long as the program that has it takes.
    let files = record.files.iter().filter(move |request| {
        !episode.hits(&request.nodes) && (!has_jobs || request.operation != Operation::Count)
    });
    let files = files.map(|request| Wait {
        what: FILE_OPERATION,
        began: request.began,
        ended: request.ended,
        limit: STALL_SECONDS,
    });

    let jobs = record.jobs.iter().filter(|job| !episode.hits(&job.nodes));
    let starts = jobs.map(|job| (&job.name, job.submitted, job.started.unwrap_or(job.ended)));
    // Batch jobs are brief. They go to any node, and may find a free CPU only on the sick one.
    let batch = record
        .submissions
        .iter()
        .map(move |job| (&job.name, job.began, if has_jobs { job.answered } else { job.ended }));
    let starts =
        starts.chain(batch).map(|(what, began, ended)| Wait { what, began, ended, limit: START_SECONDS });
    rounds.chain(files).chain(starts).filter(|wait| episode.overlaps(wait.began, wait.ended))
}
