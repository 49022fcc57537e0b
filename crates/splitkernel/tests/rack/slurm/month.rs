//! The accounts of a busy month. `--no-capture` prints how long each question takes.

use std::time::Instant;

use rand::prelude::*;
use sk_archive::ArchiveClient;
use sk_membership::ManagerClient;
use sk_protocol::archive::Record;
use sk_protocol::ids::JobId;
use sk_protocol::job::{JobInfo, Timestamp, Usage};
use sk_testkit::Rack;
use sk_transport::Peer;

const JOBS: u64 = 200_000;
const MONTH_MS: u64 = 30 * 86_400_000;

/// A real job's record with other figures. Every tenth is user 1002's, and it has written as many bytes as its number.
fn record(model: &JobInfo, number: u64, random: &mut StdRng) -> Record {
    let mut job = model.clone();
    job.attempt.job = JobId(1000 + number);
    (job.uid, job.name) =
        (if number.is_multiple_of(10) { 1002 } else { 1001 }, format!("sample-{}", random.random::<u16>()));
    let ended = model.submitted.0 - MONTH_MS + number * (MONTH_MS / JOBS);
    let started = ended - random.random_range(0..3_600_000);
    (job.submitted, job.started, job.ended) =
        (Timestamp(started - 900), Some(Timestamp(started)), Some(Timestamp(ended)));
    let report = job.report.as_mut().unwrap();
    (report.wall_seconds, report.stall_seconds, report.delay_seconds, report.file_wait_seconds) =
        random.random();
    [report.peak_memory_bytes, report.faults, report.fetched_bytes] =
        random.random::<[u32; 3]>().map(u64::from);
    let (user_cpu_seconds, system_cpu_seconds) = random.random();
    report.usage = Some(Usage {
        user_cpu_seconds,
        system_cpu_seconds,
        file_read_bytes: report.faults,
        file_written_bytes: number,
    });
    Record::new(&job, 1)
}

#[test]
fn sacct_gives_each_user_all_their_jobs_of_a_month_with_their_usage() {
    let rack = Rack::up("--compute 1 --memory 2");
    rack.cli("submit --wait -D /rack -o out -- true").succeeded();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let model =
            ManagerClient::new(&rack.endpoint(&Peer::Admin), &rack.config()).job(JobId(1)).await.unwrap();
        let manager = rack.endpoint(&Peer::Node("manager-0".parse().unwrap()));
        let (archive, mut random) =
            (ArchiveClient::new(&manager, &rack.config(), 0), StdRng::seed_from_u64(1));
        for first in (0..JOBS).step_by(500) {
            let records = (first..first + 500).map(|number| record(&model, number, &mut random)).collect();
            archive.append(records, Timestamp(0), None).await.unwrap();
        }
    });
    let question = "sacct -nPX --noconvert -S now-31days -o MaxDiskWrite,JobID,User,State,End,TotalCPU,MaxRSS,MaxDiskRead";
    let tally = |ask: &dyn Fn() -> sk_testkit::Finished| {
        let began = Instant::now();
        let lines = ask().succeeded();
        println!("{} lines in {:?}", lines.lines().count(), began.elapsed());
        (
            lines.lines().count() as u64,
            lines.lines().map(|line| line.split('|').next().unwrap().parse::<u64>().unwrap()).sum::<u64>(),
        )
    };
    let (bob, leaders_bytes) = (rack.account(1002), || rack.monitor_resident_bytes(&rack.leader()));
    let before = leaders_bytes();
    assert_eq!(tally(&|| rack.cli(question)), (JOBS + 1, (0..JOBS).sum()));
    assert_eq!(tally(&|| bob.cli(question)), (JOBS / 10, (0..JOBS).step_by(10).sum()));
    assert!(leaders_bytes() < before + (8 << 20));
}
