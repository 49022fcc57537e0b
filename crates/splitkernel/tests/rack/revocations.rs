//! Revocations hold, and other users are served, while the managers or the storage nodes cannot be asked.

use sk_protocol::compute::ATTACH_SERVICE;
use sk_protocol::job::Timestamp;
use sk_protocol::manager::ManagerRpc;
use sk_protocol::storage::NamesRequest;
use sk_storage_client::StorageClient;
use sk_testkit::{Account, Rack, procfs, wait_until};
use sk_transport::{Peer, Service};

use crate::manager_loss::MANAGERS;
use crate::storage_histories::FOUNDERS;

#[test]
fn users_can_list_and_cancel_jobs_when_the_managers_restart_in_turn_while_the_storage_nodes_are_down() {
    let rack = Rack::up("--compute 1 --memory 2");
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let job = bob.cli("submit --parsable --hold -- true").succeeded();
    rack.cli("credentials --revoke 1001").succeeded();
    FOUNDERS[..2].iter().for_each(|node| rack.kill(node));
    let (runtime, config) = (tokio::runtime::Runtime::new().unwrap(), rack.config());
    let _inside = runtime.enter();
    for node in MANAGERS {
        rack.kill(node);
        rack.start(node);
        let (name, service) = (node.parse().unwrap(), Service::of::<ManagerRpc>());
        let connect =
            || runtime.block_on(bob.endpoint().connect(name, &config.nodes[&name].address, service));
        wait_until("it serves users", || connect().is_ok());
    }
    assert_eq!(bob.cli("squeue -h -o %i").succeeded(), job);
    bob.cli(&format!("scancel {job}")).succeeded();
    assert!(alice.cli("jobs").refusal().contains("revoked"));
}

#[test]
fn managers_with_old_disks_learn_of_a_revocation_from_storage_nodes_that_can_elect_no_leader() {
    let rack = Rack::up("--compute 1 --memory 2");
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    rack.cli("down").succeeded();
    MANAGERS.iter().for_each(|node| rack.back_up(node));
    rack.cli("up").succeeded();
    rack.cli("credentials --revoke 1001").succeeded();
    rack.wait_until_replicated();
    rack.cli("down").succeeded();
    MANAGERS.iter().for_each(|node| rack.restore(node));
    [&FOUNDERS[..2], &MANAGERS].concat().iter().for_each(|node| rack.start(node));
    wait_until("another user is served", || bob.cli("squeue").status.success());
    assert!(alice.cli("jobs").refusal().contains("revoked"));
}

#[test]
fn a_compute_node_that_hears_no_manager_learns_of_a_revocation_from_the_storage_nodes() {
    let rack = Rack::up("--compute 1 --memory 2");
    let (alice, name) = (rack.account(1001).endpoint(), "compute-0".parse().unwrap());
    let (runtime, config) = (tokio::runtime::Runtime::new().unwrap(), rack.config());
    let _inside = runtime.enter();
    let connect = || runtime.block_on(alice.connect(name, &config.nodes[&name].address, ATTACH_SERVICE));
    MANAGERS.iter().for_each(|node| rack.kill(node));
    connect().unwrap();

    // This is what managers on the other side of a cut would send.
    let revoke = NamesRequest::Revoke { revoked: [(1001, Timestamp::now())].into() };
    runtime.block_on(StorageClient::new(rack.endpoint(&Peer::Admin), &config).ask(revoke)).unwrap();
    wait_until("the node refuses her", || connect().is_err_and(|refusal| refusal.is_revocation()));
}

#[test]
fn a_revocation_ends_the_shells_that_visit_a_job_and_leaves_the_job() {
    let rack = Rack::up("--compute 1 --memory 2");
    let alice = rack.account(1001);
    let job = alice.cli("submit --parsable -- sleep 1000").succeeded();
    let is_running = || rack.json(&format!("jobs {job}"))[0]["state"] == "RUNNING";
    wait_until("it takes visitors", || {
        alice.cli(&format!("srun --jobid {job} --overlap true")).status.success()
    });
    let mut shell = sk_testkit::start(&mut alice.command(&format!("srun --jobid {job} --overlap sh")));
    shell.write_line("trap '' TERM; echo ready; exec tail -f /dev/null");
    assert_eq!(shell.read_line(), "ready");
    let monitor = rack.pid("compute-0");
    let has_visitor = || procfs::descendants(monitor).into_iter().any(|pid| procfs::name_of(pid) == "tail");
    wait_until("the visitor runs", has_visitor);
    // A hostile client would not give up by itself.
    shell.signal(procfs::Signal::STOP);
    rack.cli("credentials --revoke 1001").succeeded();
    wait_until("the visitor has ended", || !has_visitor());
    assert!(is_running());
}

#[test]
fn a_revoked_users_open_shell_takes_no_more_commands_and_her_other_jobs_stay() {
    let rack = Rack::up("--compute 2 --memory 2");
    let alice = rack.account(1001);
    let start = |script: &str| {
        let mut job = sk_testkit::start(alice.command("run --mem 64M -w compute-0 -- sh -c").arg(script));
        assert_eq!(job.read_line(), "ready");
        job
    };
    let mut shell = start("echo ready; sh; echo input has ended");
    let mut quiet = start("echo ready; until [ -e /rack/go ]; do sleep 0.1; done; echo done");
    rack.cli("credentials --revoke 1001").succeeded();
    let (runtime, name) = (tokio::runtime::Runtime::new().unwrap(), "compute-0".parse().unwrap());
    let (_inside, address) = (runtime.enter(), rack.config().nodes[&name].address.clone());
    wait_until("the node has heard", || {
        runtime.block_on(alice.endpoint().connect(name, &address, ATTACH_SERVICE)).is_err()
    });
    shell.write_line("echo served");
    let outcome = shell.finish();
    assert!(outcome.stdout.is_empty() && outcome.stderr.contains("revoked"), "{outcome:?}");
    std::fs::write(rack.files().join("go"), "").unwrap();
    assert_eq!(quiet.read_line(), "done");
    quiet.finish().succeeded();
}

#[test]
fn a_nested_step_of_a_once_revoked_user_needs_no_manager() {
    let rack = Rack::up("--compute 2 --memory 2");
    rack.shell("", "mkdir -m 777 /rack/all");
    rack.cli("credentials --revoke 1001").succeeded();
    let script = "srun true; touch began; until [ -e go ]; do sleep 0.1; done
        srun -N1 -n1 -w compute-1 srun -N1 -n1 -w compute-0 touch ran";
    // Jobs of the next five seconds count as revoked too.
    std::thread::sleep(std::time::Duration::from_millis(5100));
    let mut sbatch = rack.account(1001).command("sbatch -N 2 -w compute-0 --mem 128M -D /rack/all --wrap");
    sk_testkit::finish(sbatch.arg(script)).succeeded();
    let path = |name| rack.files().join("all").join(name);
    wait_until("the job has begun", || path("began").exists());
    MANAGERS[..2].iter().for_each(|node| rack.kill(node));
    std::fs::write(path("go"), "").unwrap();
    wait_until("the step has run", || path("ran").exists());
}

#[test]
fn a_revoked_user_is_told_so_and_not_that_nodes_are_down() {
    let rack = Rack::up("--compute 1 --memory 2");
    let alice = rack.account(1001);
    rack.cli("credentials --revoke 1001").succeeded();
    wait_until("every node has heard", || {
        ["sacct", "logs --usage", "nodes"].map(|line| alice.cli(line)).iter().all(|it| !it.status.success())
    });
    for line in ["sacct", "logs --usage", "nodes"] {
        let outcome = alice.cli(line);
        assert!(outcome.stderr.contains("revoked") && !outcome.stderr.contains("answer"), "{outcome:?}");
    }
}

#[test]
fn a_job_of_a_revoked_credential_visits_only_jobs_that_are_as_old() {
    let rack = Rack::up("--compute 3 --memory 2");
    let start_host = |user: &Account| {
        let job = user.cli("submit --parsable --mem 64M -- sleep 1000").succeeded();
        wait_until("it takes visitors", || {
            user.cli(&format!("srun --jobid {job} --overlap true")).status.success()
        });
        job
    };
    let alice = rack.account(1001);
    let script = "echo ready; for turn in 0 1; do until host=$(cat /rack/host$turn) && [ $host ]; do sleep 0.1; done 2> /dev/null
        for through in '' '/run/splitkernel-bin/splitkernel run --mem 64M --'; do
        $through /run/splitkernel-bin/srun --jobid $host --overlap echo visited < /dev/null || echo refused; done; done";
    let mut old = sk_testkit::start(alice.command("run --mem 64M -- sh -c").arg(script));
    assert_eq!(old.read_line(), "ready");
    let early = start_host(&alice);
    rack.cli("credentials --revoke 1001").succeeded();
    // Jobs of the next five seconds count as revoked too.
    std::thread::sleep(std::time::Duration::from_millis(5100));
    for (turn, host, answer) in [(0, early, "visited"), (1, start_host(&rack.account(1001)), "refused")] {
        std::fs::write(rack.files().join(format!("host{turn}")), host).unwrap();
        assert_eq!([old.read_line(), old.read_line()], [answer; 2]);
    }
}
