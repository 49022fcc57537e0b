//! A job's `$HOME`.

use std::fs;
use std::os::unix::fs::chown;
use std::os::unix::process::CommandExt;
use std::process::Command;

use sk_testkit::{Rack, finish};

#[test]
fn a_users_home_is_writable_private_and_outlasts_the_rack() {
    let rack = Rack::up("--compute 2");
    let (alice, bob) = (rack.account(4001), rack.account(4002));
    assert_eq!(alice.shell("echo kept > ~/note; echo $HOME").succeeded(), "/rack/.home/4001\n");
    assert!(!bob.shell("cat /rack/.home/4001/note").status.success());
    assert_eq!(rack.shell("-w compute-1", "touch ~/note; echo $HOME"), "/rack/.home/root\n");

    rack.reconfigure(|config| _ = config.mounts.insert("/home".into(), ".home".into()));
    assert_eq!(alice.shell("cat ~/note; echo $HOME").succeeded(), "kept\n/home/4001\n");

    let chosen = rack.files().join("chosen");
    fs::create_dir(&chosen).unwrap();
    assert_eq!(
        finish(rack.command("run -- printenv HOME").env("HOME", chosen)).succeeded(),
        "/rack/chosen\n"
    );
}

#[test]
fn nobody_is_given_a_home_that_another_user_has_prepared() {
    let rack = Rack::up("");
    let homes = rack.files().join(".home");
    fs::create_dir_all(homes.join("4001")).unwrap();
    chown(homes.join("4001"), Some(4002), None).unwrap();
    let job = rack.account(4001).shell("echo $HOME");
    assert!(job.stderr.contains("no home") && !job.stdout.contains("/rack"), "{job:?}");

    rack.reconfigure(|config| _ = config.mounts.insert("/home".into(), ".home".into()));
    let job = finish(rack.stranger(4001).command("run -- printenv HOME").env("HOME", "/home/4001"));
    assert_eq!(job.succeeded(), "/tmp\n");
}

#[test]
fn a_user_who_comes_first_keeps_nobody_from_a_home() {
    let rack = Rack::up("");
    let as_mallory = |script: &str| {
        finish(Command::new("sh").args(["-c", script]).current_dir(rack.files()).uid(4002).gid(4002))
    };
    as_mallory("mkdir .home; mkdir own; mv own .home; ln -s own .home; touch file; ln file .home");
    assert!(!rack.files().join(".home").exists());

    rack.reconfigure(|config| _ = config.mounts.insert("/home".into(), ".home".into()));
    rack.account(4002).shell("! mkdir /home/4001").succeeded();
    assert_eq!(rack.account(4001).shell("touch ~/note; echo $HOME").succeeded(), "/home/4001\n");
}
