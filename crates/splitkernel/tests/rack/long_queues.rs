//! A rack whose queue is long, or full, serves the jobs that can run as if it were empty.

use std::fs;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use sk_membership::ManagerClient;
use sk_protocol::job::{Batch, JobSpec, Program, Resources};
use sk_protocol::size::{ByteSize, MIB};
use sk_testkit::{Rack, wait_until};

const WAITING_JOBS: usize = 100_000;

/// Single jobs, each with as much environment as a login shell has. A process for each would take minutes.
fn queue_for(rack: &Rack, node: &str) {
    let account = rack.account(61_001);
    let environment = (0..40).map(|number| (format!("VARIABLE_{number}").into(), "x".repeat(50).into()));
    let program = Program { environment: environment.collect(), directory: "/".into(), ..Program::default() };
    let resources =
        Resources { cpus: 1, memory: ByteSize(32 * MIB), node: node.parse().ok(), ..Resources::default() };
    let spec = |number: usize| {
        let program =
            Program { arguments: vec!["echo".into(), number.to_string().into()], ..program.clone() };
        let batch = Some(Batch { program, ..Batch::default() });
        JobSpec { batch, ..JobSpec::new("waiting".into(), account.user.clone(), resources.clone()) }
    };
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let manager = ManagerClient::new(&account.endpoint(), &rack.config());
        let submit = async |number| _ = manager.submit(spec(number)).await.unwrap();
        stream::iter(0..WAITING_JOBS).for_each_concurrent(64, submit).await;
    });
}

fn time(work: impl FnOnce()) -> Duration {
    let began = Instant::now();
    work();
    began.elapsed()
}

#[test]
fn a_running_job_starts_its_steps_and_children_though_the_queue_is_full() {
    let rack = Rack::up("--compute 2");
    fs::write(
        rack.files().join("job.sh"),
        "#!/bin/sh -e\ntouch began; until [ -e go ]; do sleep 0.1; done\n\
         srun echo step; splitkernel run --mem 32M -- echo child\n",
    )
    .unwrap();
    let submit =
        format!("submit --parsable -N 2 --mem 64M -D /rack -o out {}/job.sh", rack.files().display());
    let job = rack.cli(&submit).succeeded().trim().to_owned();
    wait_until("it has begun", || rack.files().join("began").exists());
    for tasks in [10_000, 1000, 100, 10, 1] {
        let fill = format!("submit --mem 32M -d afterany:{job} --array 1-{tasks}%1 -- sleep 1000");
        let mut answers = std::iter::repeat_with(|| rack.cli(&fill));
        let refusal = answers.find(|answer| !answer.status.success()).unwrap();
        assert!(refusal.stderr.contains("the queue is full"), "{}", refusal.stderr);
    }
    fs::write(rack.files().join("go"), "").unwrap();
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(fs::read_to_string(rack.files().join("out")).unwrap(), "step\nstep\nchild\n");
}

mod alone {
    use super::*;

    #[test]
    fn a_hundred_thousand_jobs_that_cannot_start_delay_no_job_no_report_of_a_death_and_no_restart() {
        let rack = Rack::up("--compute 4");
        rack.cli("drain compute-3").succeeded();
        let run_jobs = || {
            let array = || _ = rack.cli("submit --wait --mem 32M --array 1-100 -- true").succeeded();
            (0..3).map(|_| time(array)).min().unwrap()
        };
        let alone = run_jobs();
        queue_for(&rack, "compute-3");
        let beside = run_jobs();
        assert!(beside < 2 * alone, "{beside:?} beside the queue, and {alone:?} alone");

        let mut victim = rack.spawn("-w compute-1 --mem 32M", &["sh", "-c", "echo; sleep 1000"]);
        victim.read_line();
        let death = time(|| {
            rack.kill("compute-1");
            assert!(victim.finish().stderr.contains("compute-1"));
        });
        assert!(death < Duration::from_secs(5), "{death:?}");

        let restart = time(|| {
            // A restart ends a drain, so the jobs' node must go for them to stay.
            rack.reconfigure(|config| config.nodes.retain(|name, _| name.to_string() != "compute-3"));
            rack.shell("--mem 32M", "true");
        });
        assert!(restart < Duration::from_secs(10), "{restart:?}");
        assert_eq!(rack.json("status")["pending_jobs"], WAITING_JOBS);
        println!(
            "100 jobs: {alone:?} alone, {beside:?} beside the queue; death {death:?}; restart {restart:?}"
        );
    }
}
