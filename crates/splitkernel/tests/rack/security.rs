//! Attacks by unprivileged users, through credentials and through the nodes' ports.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use sk_membership::ManagerClient;
use sk_protocol::compute::{self, ATTACH_SERVICE, Attach, ComputeRpc, REATTACH_SERVICE, Reattach};
use sk_protocol::ids::{AttemptId, Incarnation, JobId, NodeName, Role};
use sk_protocol::job::{JobSpec, Resources, User};
use sk_protocol::manager::JobFilter;
use sk_protocol::size::ByteSize;
use sk_testkit::{Fuzzer, Rack, TIMEOUT, finish, network, start};
use sk_transport::{AsyncLink, CallError, Credential, Endpoint, Peer};
use tokio::io::AsyncReadExt;

use crate::garbage::services_of;

const ALICE: u32 = 61_001;
const MALLORY: u32 = 61_002;
const COMPUTE: NodeName = NodeName::new(Role::Compute, 0);

/// A job that waits for its `run` command to attach.
fn attached_job_of(user: User) -> JobSpec {
    let resources = Resources { cpus: 1, memory: ByteSize(64 << 20), ..Resources::default() };
    JobSpec::new("claim".into(), user, resources)
}

fn root() -> User {
    User { uid: 0, gid: 0, groups: vec![0] }
}

#[test]
fn a_stranger_on_the_host_can_read_no_secret_and_do_nothing() {
    let (rack, other) = (Rack::up(""), Rack::up(""));
    rack.account(ALICE);
    let stranger = rack.stranger(MALLORY);
    assert!(stranger.shell("true").refusal().contains("credentials --user 61002"));
    for command in
        ["credentials --user 61002:61002", "down", "drain memory-0", "start memory-0", "node memory-0"]
    {
        stranger.cli(command).refusal();
    }

    let mut search = std::process::Command::new("setpriv");
    search.args(["--reuid=61002", "--regid=61002", "--clear-groups", "find"]);
    for folder in ["credentials", "disks", "logs"] {
        search.args(fs::read_dir(rack.dir().join(folder)).unwrap().map(|entry| entry.unwrap().path()));
    }
    assert_eq!(finish(search.args(["-readable", "-o", "-writable"])).stdout, "");

    // Anyone can make a rack of their own, and be its administrator.
    let mut forged = rack.command("status");
    forged.env("SPLITKERNEL_CREDENTIAL", Credential::path(other.dir(), &Peer::Admin));
    assert!(finish(&mut forged).refusal().contains("credentials of the same rack"));
    assert!(rack.nodes().iter().all(|node| node.state == "up"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_node_admits_no_certificate_from_another_authority() {
    let (rack, scratch) = (Rack::up(""), tempfile::tempdir().unwrap());
    // The forger trusts the real rack, so only the node's own check stands in the way.
    let path = scratch.path().join("forged.pem");
    sk_transport::Authority::generate().unwrap().issue(&Peer::Admin).unwrap().save(&path).unwrap();
    let sections = |path: &std::path::Path| -> Vec<String> {
        fs::read_to_string(path)
            .unwrap()
            .split("-----BEGIN")
            .skip(1)
            .map(|part| format!("-----BEGIN{part}"))
            .collect()
    };
    let mut forged = sections(&path);
    forged[1] = sections(&Credential::path(rack.dir(), &Peer::Admin)).remove(1);
    fs::write(&path, forged.concat()).unwrap();

    let endpoint = Endpoint::new(&Credential::load(&path).unwrap(), true).unwrap();
    for (&name, node) in &rack.config().nodes {
        let outcome = endpoint.connect(name, &node.address, services_of(name.role)[0]).await.map(drop);
        assert!(matches!(outcome, Err(CallError::Rejected(_) | CallError::Reset)), "{name}: {outcome:?}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_users_credential_opens_no_port_to_pages_files_or_consensus() {
    let rack = Rack::up("");
    let (mallory, admin) = (rack.account(MALLORY).endpoint(), rack.endpoint(&Peer::Admin));
    for (&name, node) in &rack.config().nodes {
        for service in services_of(name.role) {
            assert!(admin.connect(name, &node.address, service).await.is_ok(), "{name} lacks {service:?}");
            let admitted = mallory.connect(name, &node.address, service).await.is_ok();
            assert_eq!(
                admitted,
                ["manager", "manager-relay", "compute", "attach", "reattach", "archive"]
                    .contains(&service.name),
                "{name} {service:?}"
            );
        }
    }
}

async fn is_closed_without_a_word(link: AsyncLink) -> bool {
    let (mut reader, _writer) = link.split();
    !matches!(reader.read(&mut [0]).await, Ok(1..))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_job_is_not_given_a_link_that_was_made_for_its_nodes_earlier_incarnation() {
    let rack = Rack::up("");
    let (endpoint, config) = (rack.endpoint(&Peer::Admin), rack.config());
    let admin = ManagerClient::new(&endpoint, &config);
    let mut job = admin.submit(attached_job_of(root())).await.unwrap();
    while job.compute.is_none() {
        job = admin.watch(&job).await.unwrap();
    }
    let (node, address) = job.compute.unwrap();
    let (incarnation, program) = (Incarnation(node.incarnation.0 - 1), Default::default());
    let mut link = endpoint.connect(node.name, &address, ATTACH_SERVICE).await.unwrap().into_async().unwrap();
    let attach = Attach { attempt: job.attempt, incarnation, program, merge_output: false, terminal: None };
    link.send(&attach).await.unwrap();
    assert!(is_closed_without_a_word(link).await, "the job took the link");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_cannot_pass_for_another_by_speaking_the_protocol() {
    let rack = Rack::up("");
    let (config, mallory) = (rack.config(), rack.account(MALLORY).endpoint());
    let as_root = ManagerClient::new(&mallory, &config).acting_as(0);
    let claimed = as_root.submit(attached_job_of(root())).await.unwrap();
    assert_eq!(claimed.uid, MALLORY);
    as_root.cancel(claimed.attempt.job).await.unwrap();
    assert!(as_root.drain(COMPUTE, true).await.is_err());

    let admin = ManagerClient::new(&rack.endpoint(&Peer::Admin), &config);
    let mut roots = admin.submit(attached_job_of(root())).await.unwrap();
    while roots.compute.is_none() {
        roots = admin.watch(&roots).await.unwrap();
    }
    assert!(
        as_root.job(roots.attempt.job).await.is_err() && as_root.cancel(roots.attempt.job).await.is_err()
    );
    assert!(as_root.jobs(JobFilter::default()).await.unwrap().iter().all(|job| job.uid == MALLORY));

    // Root's job is waiting for its program. Whoever attaches first would choose it.
    let incarnation = roots.compute.as_ref().unwrap().0.incarnation;
    let mut attach = Attach { attempt: roots.attempt, incarnation, ..Fuzzer::from_environment().value() };
    attach.program.arguments = vec!["touch".into(), "/rack/stolen".into()];
    (attach.program.directory, attach.program.environment) =
        ("/".into(), vec![("PATH".into(), "/bin".into())]);
    let link = mallory.connect(COMPUTE, &config.nodes[&COMPUTE].address, ATTACH_SERVICE).await.unwrap();
    let mut link = link.into_async().unwrap();
    link.send(&attach).await.unwrap();
    assert!(is_closed_without_a_word(link).await, "the node talks to her");
    assert!(!rack.files().join("stolen").exists());

    // Nor can she take over the streams of a job that is attached already.
    admin.cancel(roots.attempt.job).await.unwrap();
    let mut echo = rack.spawn("", &["sh", "-c", "echo $SLURM_JOB_ID; cat"]);
    let attempt = AttemptId { job: JobId(echo.read_line().trim().parse().unwrap()), attempt: 0 };
    let link = mallory.connect(COMPUTE, &config.nodes[&COMPUTE].address, REATTACH_SERVICE).await.unwrap();
    let mut link = link.into_async().unwrap();
    link.send(&Reattach { attempt, number: 9, step: None }).await.unwrap();
    assert!(is_closed_without_a_word(link).await, "the node talks to her");
    echo.write_line("still mine");
    assert_eq!(echo.finish().succeeded(), "still mine\n");
    // It was not her words that were wrong.
    let mut other = rack.spawn("", &["sh", "-c", "echo $SLURM_JOB_ID; cat"]);
    let attempt = AttemptId { job: JobId(other.read_line().trim().parse().unwrap()), attempt: 0 };
    let as_admin = rack.endpoint(&Peer::Admin);
    let link = as_admin.connect(COMPUTE, &config.nodes[&COMPUTE].address, REATTACH_SERVICE).await.unwrap();
    let mut link = link.into_async().unwrap();
    link.send(&Reattach { attempt, number: 9, step: None }).await.unwrap();
    assert!(!is_closed_without_a_word(link).await, "the node talks to nobody");

    let memory_node = rack.endpoint(&Peer::Node(NodeName::new(Role::Memory, 0)));
    let memory_node = ManagerClient::new(&memory_node, &config);
    assert!(memory_node.submit(attached_job_of(root())).await.is_err());
    assert!(memory_node.cancel_task(roots.attempt.job).await.is_err());
}

#[test]
fn a_users_words_cannot_command_roots_terminal() {
    let rack = Rack::up("");
    rack.account(MALLORY).cli("submit --wait -J \x1b[2J\u{9b}2J -o /nowhere/\x1b[2J -- true");
    for command in ["jobs", "jobs 1", "jobs --json", "wait 1", "logs 1"] {
        let shown = rack.cli(command);
        let text = shown.stdout + &shown.stderr;
        assert!(text.contains("[2J") && !text.contains(['\x1b', '\u{9b}']), "{command}: {text:?}");
    }
}

/// Takes the descriptors of its own agent, which has the same user, and lies to the pager through them.
const HIJACK_AGENT: &str = r#"
import ctypes, glob, mmap, os, random, sys, threading, time
memory = mmap.mmap(-1, 96 << 20, flags=mmap.MAP_PRIVATE)
def touch():
    for page in range(0, len(memory), 4096):
        memory[page] = 1
touch()
agent = next(int(path.split("/")[2]) for path in glob.glob("/proc/*/comm") if open(path).read() == "sk-agent\n")
socket = ctypes.CDLL(None).syscall(438, os.pidfd_open(agent), 0, 0)  # pidfd_getfd
print("hijacking", flush=True)
def lie():
    while socket >= 0:
        words = [random.choice([0, 1, 4096, 1 << 40, -1, -11, -17, -1 << 63]) for _ in range(random.randrange(1, 9))]
        os.write(socket, b"".join(word.to_bytes(8, "little", signed=True) for word in words))
def swallow():
    while socket >= 0:
        os.read(socket, 1 << 16)
threading.Thread(target=globals()[sys.argv[1]], daemon=True).start()
while True:
    touch()
"#;

#[test]
fn a_job_that_hijacks_its_agent_harms_only_itself() {
    let rack = Rack::up("--node-memory 4G");
    let (alice, mallory) = (rack.account(ALICE), rack.account(MALLORY));
    let sort = "seq 2000000 -1 1 | sort -n -S 200M | cksum; seq 2000000 | cksum";
    for attack in ["lie", "swallow"] {
        let mut command = mallory.command("run --mem 256M --cache 32M -- /usr/bin/python3 -c");
        let mut hijacker = start(command.args([HIJACK_AGENT, attack]));
        assert_eq!(hijacker.read_line().trim(), "hijacking");
        let sums = finish(alice.command("run --cache 32M -- sh -ec").arg(sort)).succeeded();
        assert_eq!(sums.lines().next(), sums.lines().nth(1));
        drop(hijacker);
        sk_testkit::wait_until("the hijacker is gone", || rack.json("status")["running_jobs"] == 0);
    }
    assert_eq!(rack.log("compute-0").matches("joined the rack").count(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_user_cannot_reach_anothers_jobs_logs_or_files() {
    let rack = Rack::up("--compute 2");
    let (alice, mallory) = (rack.account(ALICE), rack.account(MALLORY));
    fs::create_dir(rack.files().join("open")).unwrap();
    fs::set_permissions(rack.files().join("open"), fs::Permissions::from_mode(0o1777)).unwrap();
    let secrets = "umask 077; echo secret | tee /rack/open/diary /tmp/diary /dev/shm/diary; exec sleep 1000";
    let id = finish(alice.command("submit --parsable -w compute-0 -- sh -c").arg(secrets)).succeeded();
    let id = id.trim();
    sk_testkit::wait_until("the log is written", || alice.cli(&format!("logs {id}")).stdout == "secret\n");

    for command in ["logs", "cancel", "wait", "inspect"] {
        let attempt = mallory.cli(&format!("{command} {id}"));
        assert!(!attempt.status.success() && attempt.stdout.is_empty(), "{attempt:?}");
    }
    assert_eq!(mallory.cli("jobs --json").succeeded().trim(), "[]");
    let compute = mallory.endpoint().client::<ComputeRpc>(COMPUTE, &rack.config().nodes[&COMPUTE].address);
    let attempt = AttemptId { job: JobId(id.parse().unwrap()), attempt: 0 };
    for request in [compute::Request::ReadLog { attempt, offset: 0 }, compute::Request::Flush(attempt.job)] {
        assert!(compute.call(request, TIMEOUT).await.unwrap().is_err());
    }
    let live = compute.call(compute::Request::LiveJobs, TIMEOUT).await.unwrap();
    assert_eq!(live, Ok(compute::Response::LiveJobs(Vec::new())));

    let theft =
        "cat /rack/open/diary /tmp/diary /dev/shm/diary /rack/../logs/* /tmp/../*/diary || echo denied";
    assert_eq!(mallory.shell(theft).stdout, "denied\n");
    assert!(!mallory.shell("rm -f /rack/open/diary").status.success());
    assert_eq!(alice.shell("cat /rack/open/diary").succeeded(), "secret\n");
}

#[test]
fn a_job_has_its_users_identity_and_nothing_of_its_monitors() {
    let rack = Rack::up("");
    let mallory = rack.account(MALLORY);
    assert_eq!(mallory.shell("id -u; id -G").succeeded(), "61002\n61002\n");
    assert_eq!(
        mallory.shell("grep -E '^Cap(Prm|Eff|Amb)' /proc/self/status | cut -f2 | uniq").stdout,
        "0000000000000000\n"
    );

    let setuid = rack.install("/usr/bin/id");
    fs::set_permissions(rack.files().join("id"), fs::Permissions::from_mode(0o4755)).unwrap();
    assert_eq!(mallory.shell(&format!("{setuid} -u")).succeeded(), "61002\n");

    let nested = rack.install(sk_testkit::binary());
    assert_eq!(mallory.shell(&format!("{nested} run -- id -u")).succeeded(), "61002\n");
    let search =
        format!("cat {}/credentials/* /run/splitkernel-job/*.pem || echo denied", rack.dir().display());
    assert_eq!(mallory.shell(&search).stdout, "denied\n");
}

/// Runs with a small cache, so that the pager's task exists beside the program.
const LOOK_AROUND: &str = r#"
import glob, mmap, os
memory = mmap.mmap(-1, 128 << 20, flags=mmap.MAP_PRIVATE)
assert all(memory.read(1 << 20) == bytes(1 << 20) for _ in range(128)), "new memory is not zero"
memory[:] = os.urandom(len(memory))
for process in glob.glob("/proc/[0-9]*"):
    status = dict(line.split(":", 1) for line in open(process + "/status"))
    if process != "/proc/1":
        assert int(status["CapPrm"], 16) == 0 and set(status["Uid"].split()) == {str(os.getuid())}, status
for link in glob.glob("/proc/self/fd/*"):
    assert not os.path.exists(link) or int(os.path.basename(link)) <= 2, os.readlink(link)
for path in "/proc/1/mem", "/proc/1/environ", "/proc/1/root/etc/passwd", "/dev/userfaultfd", "/dev/fuse":
    assert not os.access(path, os.R_OK), path
print("contained")
"#;

#[test]
fn new_memory_is_zero_and_no_task_beside_a_job_is_privileged() {
    let rack = Rack::up("--node-memory 2G");
    let (alice, mallory) = (rack.account(ALICE), rack.account(MALLORY));
    // Alice leaves her bytes in the frames and buffers that Mallory gets next.
    for user in [alice, mallory] {
        let job = start(user.command("run --cache 32M -- /usr/bin/python3 -c").arg(LOOK_AROUND));
        assert_eq!(job.finish().succeeded(), "contained\n");
    }
}

#[test]
fn pages_and_files_are_encrypted_unless_the_network_is_declared_trusted() {
    const SECRET: &str = "top-secret";
    let was_seen = Arc::new(AtomicBool::new(false));
    let seen = was_seen.clone();
    network::enter_faulty(u16::MAX, move |packet| {
        if !seen.load(Relaxed) && packet.windows(SECRET.len()).any(|bytes| bytes == SECRET.as_bytes()) {
            seen.store(true, Relaxed);
        }
        1
    });
    for (options, encrypted) in [("--encrypt", true), ("", false)] {
        let rack = Rack::up(options);
        // This client would gladly go on in the clear.
        let admin = rack.endpoint(&Peer::Admin);
        for (&name, node) in &rack.config().nodes {
            for service in services_of(name.role) {
                let link = admin.connect_blocking(name, &node.address, service, TIMEOUT).unwrap();
                assert_eq!(link.is_encrypted(), encrypted || !service.bulk, "{name} {service:?}");
            }
        }
        let lines = format!("seq 1000000 | sed 's/$/ {SECRET}/'");
        let sort =
            format!("{lines} | shuf > /rack/lines; sort -n -S 200M /rack/lines | cksum; {lines} | cksum");
        let (job, report) = rack.run_with_report("--cache 32M", &["sh", "-c", &sort]);
        let sums = job.succeeded();
        assert_eq!(sums.lines().next(), sums.lines().nth(1));
        assert!(report["fetched_bytes"].as_u64().unwrap() > 32 << 20, "it hardly paged: {report}");
        assert_eq!(was_seen.load(Relaxed), !encrypted, "whether a packet showed the job's data");
    }
    assert!(!sk_protocol::config::RackConfig::default().trusted_network);
}
