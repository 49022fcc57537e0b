//! What an operator does when a machine or a user leaves.

use sk_membership::ManagerClient;
use sk_protocol::manager::JobFilter;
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
    assert_eq!(rack.shell("-w compute-1", "hostname").trim(), "compute-1");
    assert!(is_listed());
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
