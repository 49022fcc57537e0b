//! What an operator does when a machine or a user leaves.

use std::io::Write;

use sk_membership::ManagerClient;
use sk_protocol::manager::{JobFilter, ManagerRpc};
use sk_protocol::rpc::Service;
use sk_testkit::{Rack, finish, wait_until};

use crate::sharing::assert_refused;

#[test]
fn a_forgotten_node_is_not_listed_or_waited_for_until_it_comes_back() {
    let rack = Rack::up("--compute 2 --memory 2");
    let is_listed = || rack.cli("nodes").succeeded().contains("compute-1");
    assert_refused(rack.cli("forget compute-1"), "compute-1 is running");
    assert_refused(rack.cli("forget compute-9"), "compute-9 has never joined");
    assert_refused(rack.cli("forget storage-0"), "needs 3 storage nodes besides storage-0");
    rack.kill("compute-1");
    assert_refused(rack.account(1001).cli("forget compute-1"), "administrator");
    assert!(is_listed());
    wait_until("it is forgotten", || rack.cli("forget compute-1").status.success());
    rack.kill(&rack.leader());
    assert_refused(rack.cli("submit -w compute-1 -- true"), "compute-1");
    assert!(!is_listed());
    rack.start("compute-1");
    wait_until("it has joined", is_listed);
    assert_eq!(rack.shell("-w compute-1", "hostname").trim(), "compute-1");
}

#[test]
fn a_revoked_credential_is_refused_at_once_and_other_users_jobs_and_new_credentials_are_not() {
    let rack = Rack::up("--compute 1 --memory 2");
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let script = "until [ -e /rack/go ]; do sleep 0.1; done; /run/splitkernel-bin/squeue";
    let job = finish(alice.command("submit --parsable --mem 64M --wrap").arg(script)).succeeded();
    assert_refused(bob.cli("credentials --revoke 1001"), "administrator");
    assert_refused(rack.cli("credentials --revoke nobody-at-all"), "no user nobody-at-all");

    let (runtime, old) = (tokio::runtime::Runtime::new().unwrap(), alice.endpoint());
    let _inside = runtime.enter();
    let manager = ManagerClient::new(&old, &rack.config());
    let list = || runtime.block_on(manager.jobs(JobFilter::default()));
    assert_eq!(list().unwrap().len(), 1);
    rack.cli("credentials --revoke 1001").succeeded();
    wait_until("its open connection is refused", || {
        list().is_err_and(|it| it.to_string().contains("revoked"))
    });
    assert_refused(alice.cli("jobs"), "revoked");
    bob.cli("jobs").succeeded();
    std::fs::write(rack.files().join("go"), "").unwrap();
    rack.account(1001).cli(&format!("wait {job}")).succeeded();

    rack.reconfigure(|_| ());
    for (name, node) in rack.config().nodes {
        wait_until(&format!("{name} refuses it"), || {
            let link =
                runtime.block_on(old.connect(name, &node.address, sk_protocol::compute::ATTACH_SERVICE));
            link.is_err_and(|refusal| refusal.to_string().contains("revoked"))
        });
    }
}

#[test]
fn a_revoked_user_gets_in_neither_by_a_cancelled_job_nor_by_a_restart_nor_by_recover() {
    let rack = Rack::up("--compute 2 --memory 2");
    let alice = rack.account(1001);
    let script =
        "trap 'sbatch --wrap true; echo $? > /rack/ended; exit' TERM; touch /rack/begun; sleep 1000 & wait";
    finish(alice.command("sbatch --mem 64M -o /dev/null --wrap").arg(script)).succeeded();
    wait_until("it has begun", || rack.files().join("begun").exists());
    let idle = rack
        .nodes()
        .into_iter()
        .find(|node| node.role == "compute" && rack.json("jobs")[0]["node"] != *node.name);
    let idle = idle.unwrap().name;
    rack.cli(&format!("drain {idle}")).succeeded();
    rack.wait_until_replicated();
    rack.kill("manager-2");
    rack.cli("credentials --revoke 1001").succeeded();
    rack.cli("scancel --user 1001").succeeded();
    let status = || std::fs::read_to_string(rack.files().join("ended")).ok().filter(|it| !it.is_empty());
    assert_ne!(sk_testkit::wait_for("it has tried to submit", status), "0\n");

    ["manager-0", "manager-1", "storage-0"].iter().for_each(|node| rack.kill(node));
    rack.start("storage-0");
    let (runtime, address) = (
        tokio::runtime::Runtime::new().unwrap(),
        rack.config().nodes[&"storage-0".parse().unwrap()].address.clone(),
    );
    let _inside = runtime.enter();
    wait_until("the storage node says that it cannot judge users", || {
        let (endpoint, service) = (alice.endpoint(), sk_protocol::compute::ATTACH_SERVICE);
        let link = runtime.block_on(endpoint.connect("storage-0".parse().unwrap(), &address, service));
        link.is_err_and(|refusal| refusal.to_string().contains("serves no user"))
    });

    rack.wipe("manager-1");
    ["manager-1", "manager-2"].iter().for_each(|node| rack.start(node));
    wait_until("the managers go on", || {
        rack.cli("recover --without manager-0");
        rack.json("status")["admitting"] == true
    });
    rack.shell("", "true");
    rack.wait_for_state(&idle, "drained");
    assert_refused(alice.cli("submit --mem 64M -- true"), "revoked");
}

#[test]
fn a_revoked_user_gets_no_answer_from_managers_that_restart_or_have_lost_their_disks() {
    let rack = Rack::up("--compute 1 --memory 2");
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    rack.cli("credentials --revoke 1001").succeeded();
    let (runtime, managers) =
        (tokio::runtime::Runtime::new().unwrap(), ["manager-0", "manager-1", "manager-2"]);
    let _inside = runtime.enter();
    let intrusions = managers.map(|name| {
        let (endpoint, name) = (alice.endpoint(), name.parse().unwrap());
        let address = rack.config().nodes[&name].address.clone();
        runtime.spawn(async move {
            while endpoint.connect(name, &address, Service::of::<ManagerRpc>()).await.is_err() {
                tokio::time::sleep(std::time::Duration::from_millis(2)).await;
            }
        })
    });
    rack.kill("manager-2");
    rack.start("manager-2");
    rack.wait_until_replicated();
    managers.iter().for_each(|node| rack.kill(node));
    managers.iter().for_each(|node| rack.wipe(node));
    managers.iter().for_each(|node| rack.start(node));
    wait_until("others' jobs run", || bob.shell("true").status.success());
    assert!(!intrusions.iter().any(|intrusion| intrusion.is_finished()));
    assert_refused(alice.cli("jobs"), "revoked");

    rack.kill("compute-0");
    rack.start("compute-0");
    let (endpoint, name) = (alice.endpoint(), "compute-0".parse().unwrap());
    let address = rack.config().nodes[&name].address.clone();
    wait_until("a node that has only the new managers' word refuses it", || {
        let link = runtime.block_on(endpoint.connect(name, &address, sk_protocol::compute::ATTACH_SERVICE));
        link.is_err_and(|refusal| refusal.is_revocation())
    });
}

#[test]
fn a_new_rack_writes_behind_and_has_its_features_as_soon_as_it_is_up() {
    let rack = Rack::up("--compute 1 --memory 2");
    let mut file = std::fs::File::create(rack.files().join("file")).unwrap();
    rustix::fs::fsetxattr(&file, "user.note", b"x", rustix::fs::XattrFlags::empty()).unwrap();
    let storage = ["storage-0", "storage-1", "storage-2"];
    file.write_all(b"x").unwrap();
    storage.iter().for_each(|node| rack.freeze(node));
    let (sender, written) = std::sync::mpsc::channel();
    std::thread::spawn(move || sender.send(file.write_all(b"x").map(|()| file)));
    let outcome = written.recv_timeout(std::time::Duration::from_secs(10));
    storage.iter().for_each(|node| rack.resume(node));
    outcome.expect("the write waits for the storage nodes").unwrap();
}

#[test]
fn only_the_administrator_sees_what_keeps_a_node_from_draining_and_only_as_text() {
    let rack = Rack::up("--compute 2 --memory 2");
    let (alice, bob) = (rack.account(1001), rack.account(1002));
    let script = "cd /rack; mkfifo 'secret\x1b[2J'; exec 3<>'secret\x1b[2J'; touch begun; sleep 1000";
    finish(alice.command("submit --mem 64M --wrap").arg(script)).succeeded();
    wait_until("it has begun", || rack.files().join("begun").exists());
    rack.cli(&format!("drain --no-wait {}", rack.json("jobs")[0]["node"].as_str().unwrap())).succeeded();
    let shown = || Some(rack.cli("nodes").succeeded()).filter(|nodes| nodes.contains("secret"));
    assert!(!sk_testkit::wait_for("the move is refused", shown).contains('\x1b'));
    let seen = bob.cli("status --json").succeeded();
    assert!(seen.contains("1 jobs left") && !seen.contains("secret"), "{seen}");
}

/// The manual's script, which makes its backups in the working folder.
fn backup_recipe(rack: &Rack) -> String {
    let manual = include_str!("../../../../docs/snapshots.md");
    let recipe = manual.split("## Backups").nth(1).unwrap().split("```").nth(1).unwrap();
    recipe
        .trim_start_matches("sh")
        .replace(" /backup/", " ./")
        .replace("/mnt/rack", rack.files().to_str().unwrap())
        .replace(
            "splitkernel ",
            &format!("{} --rack {} ", sk_testkit::binary().display(), rack.dir().display()),
        )
}

#[test]
fn the_manuals_backup_keeps_all_that_it_could_copy_and_names_the_rest() {
    let (rack, backups) = (Rack::up(""), tempfile::tempdir().unwrap());
    let back_up = |rsync| {
        let recipe = backup_recipe(&rack).replace("rsync ", rsync);
        finish(std::process::Command::new("sh").args(["-ec", &recipe]).current_dir(&backups)).status.code()
    };
    let saved = |name| std::fs::read_to_string(backups.path().join(name)).ok();
    rack.shell("-D /rack", "echo old > closed; chown 1001 closed; chmod 600 closed");
    assert_eq!(back_up("rsync "), Some(0));
    for night in ["1\n", "2\n"] {
        std::fs::write(rack.files().join("work"), night).unwrap();
        assert_eq!(back_up("setpriv --bounding-set -dac_override,-dac_read_search rsync "), Some(23));
        assert_eq!(
            [saved("rack/work"), saved("rack.old/closed")],
            [Some(night.into()), Some("old\n".into())]
        );
        assert!(saved("rack.missing").unwrap().contains("closed"));
    }
    assert_eq!(back_up("rsync "), Some(0));
    assert_eq!([saved("rack/closed"), saved("rack.missing")], [Some("old\n".into()), None]);
}

#[test]
fn the_manuals_backup_is_exact_the_second_time_too() {
    let (rack, backups) = (Rack::up(""), tempfile::tempdir().unwrap());
    let recipe = backup_recipe(&rack);
    for change in ["echo 1 > one; ln one other", "rm other; echo 2 > one; echo 3 > other"] {
        rack.shell("-D /rack", &format!("{change}; touch -d 2020-01-01 one other"));
        finish(std::process::Command::new("sh").args(["-ec", &recipe]).current_dir(&backups)).succeeded();
    }
    let saved =
        ["one", "other"].map(|name| std::fs::read_to_string(backups.path().join("rack").join(name)).unwrap());
    assert_eq!(saved, ["2\n", "3\n"]);
}
