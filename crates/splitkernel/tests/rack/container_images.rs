//! `--container-image`

use std::fs;
use std::process::Command;

use sk_testkit::{Rack, binary, finish, wait_until};

use crate::sharing::{assert_refused, await_gate, gate, open, submit};

/// The image has a few programs with their libraries, and links where a careless mount would follow them.
fn rack_with_image() -> Rack {
    const MAKE: &str = r#"mkdir -m 777 all; mkdir -p image/etc image/var; cd image
        programs=$(for name in sh cat ls sleep touch; do echo /bin/$name; done)
        cp -L --parents $programs $(ldd $programs "$0" | grep -o '[[:space:]]/[^ ]*' | sort -u) .
        echo inside > etc/marker; ln -s etc/marker link; ln -s /rack/all tmp; ln -s /rack/all/hosts etc/hosts"#;
    let rack = Rack::up("--compute 2 --memory 2");
    finish(Command::new("sh").args(["-ec", MAKE]).arg(binary()).current_dir(rack.files())).succeeded();
    rack
}

#[test]
fn a_job_its_steps_and_its_visitors_have_the_image_as_their_root_also_after_a_move() {
    let rack = rack_with_image();
    let alice = rack.account(1001);
    let look = "cat /link /etc/hostname; ls / /etc; touch /tmp/a /var/tmp/a /dev/shm/a /rack/all/a; ! touch /bin/sh && ! touch /new";
    let mut run = alice.command(&format!(
        "run -w compute-1 -D /rack --container-image {}/image -- sh -ec",
        rack.files().display()
    ));
    let seen = finish(run.arg(look).env("PATH", "/bin")).succeeded().replace('\n', " ");
    assert!(
        seen.starts_with(
            "inside compute-1 /: bin dev etc lib lib64 link proc rack run sys tmp var  /etc: group "
        ),
        "{seen}"
    );

    let steps = submit(
        &alice,
        "--container-image /rack/image -N 2 --mem 128M -o steps",
        "/run/splitkernel-bin/srun /bin/cat /link",
    );
    rack.cli(&format!("wait {steps}")).succeeded();
    let job =
        submit(&alice, "--container-image /rack/image -o moved", &format!("{}; cat /link", gate("job")));
    await_gate(&rack, "job");
    alice.cli(&format!("move {job}")).succeeded();
    assert_eq!(alice.cli(&format!("srun --jobid {job} --pty /bin/cat /link")).succeeded().trim(), "inside");
    open(&rack, "job");
    rack.cli(&format!("wait {job}")).succeeded();
    let read = |name| fs::read_to_string(rack.files().join("all").join(name)).unwrap();
    assert_eq!([read("steps"), read("moved")], ["inside\ninside\n", "inside\n"]);
}

#[test]
fn a_resumed_job_keeps_its_image_though_another_has_taken_that_name() {
    let rack = rack_with_image();
    let job = submit(
        &rack.account(1001),
        "--container-image /rack/image -o out",
        &format!("{}; cat /link", gate("job")),
    );
    await_gate(&rack, "job");
    rack.cli(&format!("suspend {job}")).succeeded();
    wait_until("it has left its node", || rack.json(&format!("jobs {job}"))[0]["node"].is_null());
    let swap = "mkdir kept; mv image kept/old; cp -a kept/old image; echo newer > image/etc/marker";
    finish(Command::new("sh").args(["-ec", swap]).current_dir(rack.files())).succeeded();
    open(&rack, "job");
    rack.cli(&format!("resume {job}")).succeeded();
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(fs::read_to_string(rack.files().join("all/out")).unwrap(), "inside\n");
}

#[test]
fn a_job_keeps_its_images_entries_when_it_resumes_or_moves() {
    let rack = rack_with_image();
    let change = |script| {
        finish(Command::new("sh").args(["-ec", script]).current_dir(rack.files().join("image"))).succeeded();
    };
    change(
        "mkdir app spare gone var/data; echo old | tee replaced app/version spare/version var/data/version",
    );
    let look = "cat version /app/version /spare/version /var/data/version /link /replaced; ! ls /added && ! touch new";
    let script =
        format!("cd /app; {}; {}; ({look}) 2> /dev/null", gate("/rack/all/first"), gate("/rack/all/second"));
    let job = submit(&rack.account(1001), "--container-image /rack/image -o out", &script);
    await_gate(&rack, "first");
    rack.cli(&format!("suspend {job}")).succeeded();
    wait_until("it has left its node", || rack.json(&format!("jobs {job}"))[0]["node"].is_null());
    change(
        "mv app app.old; mv spare ..; mv var/data var/old; mkdir app var/data added; ln -sf app/version link",
    );
    change("chmod 777 app.old; rm -r gone replaced; echo new | tee replaced app/version var/data/version");
    open(&rack, "first");
    rack.cli(&format!("resume {job}")).succeeded();
    await_gate(&rack, "second");
    rack.cli(&format!("move {job}")).succeeded();

    change("mv etc/marker etc/old; echo new > etc/marker");
    rack.cli(&format!("move {job}")).succeeded();
    open(&rack, "second");
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(
        fs::read_to_string(rack.files().join("all/out")).unwrap(),
        "old\nold\nold\nold\ninside\nold\n"
    );
}

#[test]
fn a_job_keeps_the_files_at_the_top_of_its_image_though_they_are_replaced_or_renamed() {
    let rack = rack_with_image();
    let change = |script| {
        finish(Command::new("sh").args(["-ec", script]).current_dir(rack.files().join("image"))).succeeded();
    };
    change("echo old | tee top etc/edited etc/renamed etc/linked var/removed; ln etc/linked ../other-name");
    let look = "cat /top /etc/edited /etc/renamed /etc/linked /var/removed";
    let gates = ["running", "moved", "resumed", "crashed"];
    let script = gates.map(|name| format!("{}; {look}", gate(name))).join("; ");
    let job = submit(&rack.account(1001), "--container-image /rack/image --requeue -o out", &script);
    let node = || rack.json(&format!("jobs {job}"))[0]["node"].as_str().map(String::from);
    let order = |order| _ = rack.cli(&format!("{order} {job}")).succeeded();
    for name in gates {
        await_gate(&rack, name);
        match name {
            "running" => {
                change("sed -i s/old/new/ top etc/edited etc/linked; mv etc/renamed ..; rm var/removed")
            }
            "moved" => order("move"),
            "resumed" => {
                order("suspend");
                wait_until("it has left its node", || node().is_none());
            }
            _ => {
                order("checkpoint");
                rack.kill(&node().unwrap());
            }
        }
        // The storage nodes destroy a file that nothing holds within this time.
        std::thread::sleep(std::time::Duration::from_secs(2));
        if name == "resumed" {
            order("resume");
        }
        open(&rack, name);
    }
    order("wait");
    assert_eq!(rack.json(&format!("jobs {job}"))[0]["resumed"], true);
    assert_eq!(fs::read_to_string(rack.files().join("all/out")).unwrap(), "old\n".repeat(20));
}

#[test]
fn an_image_is_refused_if_it_is_missing_closed_to_the_user_or_not_the_racks() {
    let rack = rack_with_image();
    rack.shell(
        "",
        "cd /rack; mkdir -m 700 closed; mv image closed; ln -s /proc/1/root magic; ln -s /usr system",
    );
    let bob = rack.account(1002);
    for (image, why) in [
        ("ubuntu:24.04", "No such file"),
        ("/rack/closed/image", "Permission denied"),
        ("/rack/closed", "Permission denied"),
        ("/rack/system", "not among the rack's files"),
        ("/rack/magic", "cannot use the image /rack/magic"),
    ] {
        assert_refused(bob.cli(&format!("run --container-image {image} -- /bin/ls")), why);
    }
    rack.cli("run --container-image /rack/closed/image -- /bin/ls").succeeded();
}

/// If it did, this image would make the name of the home a number, and another could have root load a library.
#[test]
fn the_node_never_consults_an_images_name_service() {
    let rack = rack_with_image();
    fs::write(rack.files().join("image/etc/nsswitch.conf"), "passwd: absent\n").unwrap();
    let user = rack.account(65534);
    let job = submit(&user, "--container-image /rack/image", &format!("echo $HOME > home; {}", gate("job")));
    await_gate(&rack, "job");
    let mut visit = user.command(&format!("srun --jobid {job} --pty /bin/sh -c"));
    let homes = finish(visit.arg("echo $HOME $(/bin/cat /rack/all/home)")).succeeded();
    assert_eq!(homes.trim(), "/rack/.home/nobody /rack/.home/nobody");
}
