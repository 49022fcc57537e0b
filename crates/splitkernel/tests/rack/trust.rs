//! Root trusts nothing that another account could have prepared.

use std::process::Command;

use sk_testkit::{Rack, finish, start, wait_until};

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

#[test]
fn root_mounts_nothing_where_a_stranger_could_have_led_it() {
    let rack = Rack::up("");
    std::fs::write(rack.files().join("mark"), "").unwrap();
    let shell = |script| finish(Command::new("sh").args(["-ec", script]).current_dir(rack.dir())).succeeded();
    let preparations = [
        "ln -s ../ours public/files; chown -h 61001 public/files",
        "mkdir public/files; chown 61001 public/files",
        "chmod 777 public",
        "chown 61001 public",
        "ln -s next public/files; ln -s ../ours public/next; chown -h 61001 public/next",
    ];
    for preparation in preparations {
        shell("rm -rf public ours; mkdir -m 1777 public; mkdir ours");
        shell(preparation);
        let mut mount = start(rack.command("mount").arg(rack.dir().join("public/files")));
        wait_until("it has ended or mounted", || {
            !mount.is_running() || rack.dir().join("public/files/mark").exists()
        });
        assert!(!mount.is_running(), "{preparation}");
        assert!(mount.finish().refusal().contains("could take the rack over"), "{preparation}");
    }
}

#[test]
fn the_dashboard_takes_no_token_that_a_stranger_has_chosen() {
    let rack = Rack::empty();
    let token = rack.dir().join("token");
    std::fs::write(&token, "0123456789abcdef").unwrap();
    std::os::unix::fs::chown(&token, Some(61001), None).unwrap();
    let server = finish(rack.command("dashboard --token-file").arg(token));
    assert!(server.refusal().contains("could take the rack over"));
}

#[test]
fn root_follows_no_link_that_a_stranger_puts_in_the_place_of_an_absent_rack_folder() {
    let host = Rack::empty();
    let script = "mkdir -m 1777 public; mkdir ours; echo nonsense > ours/rack.toml
        ln -s ../ours public/aside; chown -h 61001 public/aside";
    finish(Command::new("sh").args(["-ec", script]).current_dir(host.dir())).succeeded();
    let (aside, rack) = (host.dir().join("public/aside"), host.dir().join("public/rack"));
    let answers: Vec<_> = std::thread::scope(|scope| {
        let ask = |_| finish(host.command("status").env("SPLITKERNEL_RACK", &rack)).stderr;
        let asking = scope.spawn(move || (0..200).map(ask).collect());
        while !asking.is_finished() {
            std::fs::rename(&aside, &rack).unwrap();
            std::fs::rename(&rack, &aside).unwrap();
        }
        asking.join().unwrap()
    });
    for answer in answers {
        assert!(
            answer.contains("there is no rack") || answer.contains("could take the rack over"),
            "{answer}"
        );
    }
}
