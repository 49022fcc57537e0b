//! A job's root and mounts are the same on all its nodes, and a step has its caller's identity on all of them.

use std::fs;

use sk_testkit::binary;

use super::{Login, sorted};

const AS_USER: &str = "setpriv --reuid 2001 --regid 2001";

/// The image has a shell and `cat`, and a file `/edition` with its own name.
fn make_image(login: &Login, name: &str) {
    login.shell(&format!(
        "mkdir {name}; cd {name}; programs='/bin/sh /bin/cat /bin/sleep'; echo {name} > edition
        cp -L --parents $programs $(ldd $programs {} | grep -o '[[:space:]]/[^ ]*' | sort -u) .",
        binary().display()
    ));
}

#[test]
fn a_user_in_roots_job_cannot_choose_the_root_of_its_later_steps() {
    let login = Login::up("--compute 2");
    make_image(&login, "hers");
    let script = format!(
        "{AS_USER} --clear-groups env SPLITKERNEL_CONTAINER_IMAGE=/rack/work/hers srun -N1 -n1 -w compute-1 sh -c true 2> /dev/null
        srun -N1 -n1 -w compute-1 sh -c 'cat /edition 2> /dev/null || echo the nodes own'"
    );
    assert_eq!(login.output_of("-N 2 -w compute-0 --mem 128M", &script), "the nodes own\n");
}

/// The third node is not the job's.
#[test]
fn every_task_has_the_mounted_folder_that_its_job_began_with() {
    let login = Login::up("--compute 3");
    login.shell("mkdir data next; echo old > data/edition; echo new > next/edition");
    login.rack.reconfigure(|config| _ = config.mounts.insert("/mnt".into(), "work/data".into()));
    let script = "mv data previous; mv next data; srun -N 3 -n 3 cat /mnt/edition";
    assert_eq!(login.output_of("-N 2 --mem 128M", script), "old\n".repeat(3));
}

#[test]
fn every_task_has_the_image_that_its_job_began_with() {
    let login = Login::up("--compute 3");
    ["first", "second"].iter().for_each(|name| make_image(&login, name));
    let script = "echo > began; until [ -e go ]; do sleep 0.1; done; srun -N 3 -n 3 cat /edition";
    let job = login.shell(&format!(
        "sbatch --parsable -N 2 --mem 128M --container-image /rack/work/first -o out --wrap '{script}'"
    ));
    login.wait_for_file("began");
    login.shell("mv first previous; mv second first; touch go");
    assert_eq!(login.end_of(&job), "COMPLETED", "{}", login.read("out"));
    assert_eq!(login.read("out"), "first\n".repeat(3));
}

/// A thousand groups do not fit in a link's greeting.
#[test]
fn a_step_has_its_callers_groups_on_every_node() {
    let login = Login::up("--compute 2");
    fs::write(login.path("who.sh"), "echo $(id -u) $(id -g) $(id -G | wc -w)").unwrap();
    let script = format!(
        "{AS_USER} --groups $(seq -s , 100001 101000) srun sh who.sh
        {AS_USER} --groups 3000,3001 splitkernel run --mem 64M -- sh who.sh
        setpriv --regid 7 --groups 3000 srun sh who.sh"
    );
    let output = login.output_of("-N 2 --mem 128M", &script);
    assert_eq!(sorted(&output), [&["0 7 2"; 2][..], &["2001 2001 1001"; 2], &["2001 2001 3"]].concat());
}

/// Every machine has files in `/usr/share`.
#[test]
fn a_step_runs_on_a_node_that_has_been_restarted_with_another_mount() {
    let login = Login::up("--compute 2");
    let mut config = login.rack.config();
    config.mounts.insert("/usr/share".into(), "data".into());
    fs::write(login.rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    login.rack.kill("compute-1");
    login.rack.start("compute-1");
    let output = login.output_of("-N 2 -w compute-0,compute-1 --mem 128M", "srun hostname");
    assert_eq!(sorted(&output), ["compute-0", "compute-1"]);
}
