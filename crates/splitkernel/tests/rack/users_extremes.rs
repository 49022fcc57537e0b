//! A user who speaks the protocol by hand, with extreme sizes and numbers, makes no monitor keep much or crash.

use std::time::Duration;

use sk_membership::ManagerClient;
use sk_protocol::compute::{ATTACH_SERVICE, Attach, Flow, FromJob, STREAM_WINDOW_BYTES, ToJob};
use sk_protocol::job::{JobInfo, JobSpec, Program, Resources, User};
use sk_protocol::size::ByteSize;
use sk_testkit::{Rack, binary, finish};
use sk_transport::{AsyncLink, Authority, Credential, Endpoint, Packet, Peer};

const ALICE: u32 = 61_001;
const MALLORY: u32 = 61_002;

/// Does what `run` does, as far as it likes.
struct Caller {
    endpoint: Endpoint,
    manager: ManagerClient,
    spec: JobSpec,
}

impl Caller {
    fn on(rack: &Rack) -> Self {
        let (account, resources) = (
            rack.account(MALLORY),
            Resources { cpus: 1, memory: ByteSize(64 << 20), ..Resources::default() },
        );
        let endpoint = account.endpoint();
        let manager = ManagerClient::new(&endpoint, &rack.config());
        Self { endpoint, manager, spec: JobSpec::new("by-hand".into(), account.user, resources) }
    }

    async fn connect(&self) -> (JobInfo, AsyncLink) {
        let mut job = self.manager.submit(self.spec.clone()).await.unwrap();
        while job.compute.is_none() {
            job = self.manager.watch(&job).await.unwrap();
        }
        let (node, address) = job.compute.as_ref().unwrap();
        let link = self.endpoint.connect(node.name, address, ATTACH_SERVICE).await.unwrap();
        (job, link.into_async().unwrap())
    }

    async fn start(&self, program: Program) -> (JobInfo, AsyncLink) {
        let (job, mut link) = self.connect().await;
        attach(&job, &mut link, program).await;
        (job, link)
    }

    async fn await_end(&self, mut job: JobInfo) -> JobInfo {
        while !job.state.has_ended() {
            job = self.manager.watch(&job).await.unwrap();
        }
        job
    }
}

async fn attach(job: &JobInfo, link: &mut AsyncLink, program: Program) {
    let (attempt, incarnation) = (job.attempt, job.compute.as_ref().unwrap().0.incarnation);
    link.send(&Attach { attempt, incarnation, program, merge_output: false, terminal: None }).await.unwrap();
}

fn program(command: &str) -> Program {
    Program {
        arguments: command.split(' ').map(Into::into).collect(),
        directory: "/".into(),
        ..Program::default()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_huge_path_in_a_jobs_failure_fills_no_log() {
    let rack = Rack::up("");
    let caller = Caller::on(&rack);
    let directory = "\u{1}".repeat(4 << 20).into();
    let (job, _link) =
        caller.start(Program { directory, directory_is_required: true, ..program("true") }).await;
    let reason = caller.await_end(job).await.reason.unwrap();
    let logged = rack.log("compute-0").len();
    assert!(logged < 1 << 20, "the node's log has {logged} bytes");
    assert!(reason.contains("cannot enter") && reason.contains("too long"), "{reason:?}");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn output_that_gets_no_receipt_is_not_kept_beyond_its_window() {
    let rack = Rack::up("");
    let (_, mut link) = Caller::on(&rack).start(program("cat /dev/zero")).await;
    let mut kept = 0;
    while let Ok(Some(packet)) = link.receive::<Packet<FromJob>>().await {
        if let Packet::Message(FromJob::Stream(stream, Flow::Data(data))) = packet {
            kept += data.len();
            assert!(kept <= 4 * STREAM_WINDOW_BYTES, "the monitor keeps {kept} bytes");
            _ = link.send(&Packet::Message(ToJob::Stream(stream, Flow::Consumed(data.len() as u32)))).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_cannot_leave_the_output_of_any_number_of_ended_jobs_on_a_node() {
    let rack = Rack::up("");
    let caller = Caller::on(&rack);
    let mut unread = Vec::new();
    for _ in 0..128 {
        let (job, link) = caller.start(program("true")).await;
        assert_eq!(caller.await_end(job).await.reason, None);
        unread.push(link);
    }
    let refused = rack.stranger(MALLORY).shell("true");
    assert!(refused.refusal().contains("output is still unread"), "{refused:?}");
    rack.account(ALICE).shell("true").succeeded();
    unread.clear();
    rack.stranger(MALLORY).shell("true").succeeded();
}

/// The deadline must fall in the last millisecond that the clock can name, so the jobs begin close to a full second.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_time_limit_at_the_end_of_time_crashes_no_monitor() {
    let rack = Rack::up("");
    let (mut caller, monitor) = (Caller::on(&rack), rack.pid("compute-0"));
    let now = || Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::Monotonic)).unwrap();
    for round in 0..8 {
        let second = (now() + Duration::from_millis(300)).as_secs();
        caller.spec.time_limit_seconds = Some(i64::MAX as u64 - second);
        let (job, mut link) = caller.connect().await;
        let early = Duration::from_micros(800 + 400 * round);
        std::thread::sleep((Duration::from_secs(second + 1) - early).saturating_sub(now()));
        attach(&job, &mut link, program("true")).await;
        assert_eq!(caller.await_end(job).await.reason, None);
    }
    assert_eq!(rack.pid("compute-0"), monitor);
}

#[test]
fn a_user_in_many_groups_starts_jobs_from_a_job_and_keeps_those_groups() {
    let rack = Rack::up("");
    let alice = rack.account(ALICE);
    let peer = Peer::User(User {
        groups: (0..1500).map(|index| 4_000_000_000 + index).collect(),
        ..alice.user.clone()
    });
    let path = Credential::path(rack.dir(), &peer);
    Authority::load(&Authority::path(rack.dir())).unwrap().issue(&peer).unwrap().save(&path).unwrap();
    std::os::unix::fs::chown(path, Some(ALICE), None).unwrap();
    let child = format!("timeout 30 {} run --mem 64M -- id -G | wc -w", rack.install(binary()));
    assert_eq!(finish(alice.command("run -- sh -c").arg(child)).succeeded(), "1501\n");
}

#[test]
fn a_user_in_more_groups_than_a_handshake_takes_is_refused_a_credential() {
    let rack = Rack::up("");
    let id = rack.dir().join("id");
    std::fs::write(&id, format!("#!/bin/sh\n[ $1 = -G ] && exec /usr/bin/seq $COUNT\necho {ALICE}\n"))
        .unwrap();
    std::fs::set_permissions(id, std::os::unix::fs::PermissionsExt::from_mode(0o755)).unwrap();
    let issue = |groups| {
        finish(rack.command("credentials --user alice").env("PATH", rack.dir()).env("COUNT", groups))
    };
    let refused = issue("1501");
    assert!(!refused.status.success() && refused.stderr.contains("more than 1500 groups"), "{refused:?}");
    assert!(!Credential::path(rack.dir(), &Peer::User(rack.stranger(ALICE).user)).exists());
    issue("1500").succeeded();
    rack.stranger(ALICE).cli("jobs").succeeded();
}
