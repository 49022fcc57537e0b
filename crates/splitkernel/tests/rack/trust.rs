//! Root trusts nothing that another account could have prepared.

use std::process::Command;

use sk_testkit::{Rack, finish};

#[test]
fn root_refuses_a_rack_folder_that_a_stranger_could_have_prepared() {
    let host = Rack::empty();
    let shell = |script| finish(Command::new("sh").args(["-ec", script]).current_dir(host.dir())).succeeded();
    let preparations = [
        "mkdir public/rack; chown 61001 public/rack",
        "mkdir -m 777 public/rack",
        "mkdir -m 1777 public/rack",
        "chmod 777 public",
        "chown 61001 public",
        "mkdir ours; ln -s ../ours public/rack; chown -h 61001 public/rack",
        "mkdir -p public/rack/credentials; touch public/rack/credentials/authority.key; chown 61001 public/rack/*/*",
        "mkdir -p public/rack/run; chown 61001 public/rack/run",
    ];
    for preparation in preparations {
        shell("rm -rf public ours; mkdir -m 1777 public");
        shell(preparation);
        let on_it =
            |command| finish(host.command(command).env("SPLITKERNEL_RACK", host.dir().join("public/rack")));
        let started = on_it("up");
        on_it("down");
        assert!(started.refusal().contains("could take the rack over"), "{preparation}");
        assert!(on_it("credentials").refusal().contains("could take the rack over"), "{preparation}");
    }
}

#[test]
fn a_node_refuses_a_disk_folder_that_a_stranger_could_have_prepared() {
    let rack = Rack::up("");
    rack.kill("storage-0");
    std::os::unix::fs::chown(rack.disk("storage-0"), Some(61001), None).unwrap();
    assert!(rack.cli("start storage-0").refusal().contains("could take the rack over"));
}
