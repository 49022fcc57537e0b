//! A change is checked against the owners and modes that there are when it is made, whatever its kernel had seen.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};

use sk_testkit::{Account, Rack, start};

use super::{PUPPET, Puppet};

const USER: u32 = 61001;
const OTHER: u32 = 61002;

pub fn puppet_of(account: &Account, node: &str) -> Puppet {
    let mut puppet = Puppet(start(
        account.command(&format!("run -w {node} -D /rack --")).arg("/usr/bin/python3").args(&PUPPET[1..]),
    ));
    puppet.run("pass");
    puppet
}

#[test]
fn a_former_owners_descriptors_change_nothing() {
    let rack = Rack::up("");
    let mut former = puppet_of(&rack.account(USER), "compute-0");
    let cases = [
        ("fchown(d, getuid(), -1)", "EPERM"),
        ("fchown(d, -1, getgid())", "EPERM"),
        ("fchmod(d, 0o777)", "EPERM"),
        ("utime(d, (1, 1))", "EPERM"),
        ("utime(d)", "EACCES"),
        ("mkdir('new', dir_fd=d)", "EACCES"),
        ("open('new', O_CREAT, dir_fd=d)", "EACCES"),
        ("link('file', 'new', src_dir_fd=d, dst_dir_fd=d)", "EACCES"),
        ("unlink('file', dir_fd=d)", "EACCES"),
        ("rename('file', 'taken', src_dir_fd=d)", "EACCES"),
    ];
    for (number, (change, error)) in cases.into_iter().enumerate() {
        former.run(&format!(
            "mkdir('{number}'); Path('{number}/file').touch(); d = open('{number}', O_RDONLY); fstat(d)"
        ));
        let folder = rack.files().join(number.to_string());
        chown(&folder, Some(OTHER), Some(OTHER)).unwrap();
        assert_eq!(former.ask(change), error, "{change}");
        assert_eq!(fs::metadata(folder).unwrap().uid(), OTHER);
    }
}

#[test]
fn a_former_owner_cannot_open_a_file_again_by_its_descriptor() {
    let rack = Rack::up("");
    let mut former = puppet_of(&rack.account(USER), "compute-0");
    former.run("f = open('file', O_CREAT | O_RDONLY, 0o600); fstat(f)");
    chown(rack.files().join("file"), Some(OTHER), None).unwrap();
    assert_eq!(former.ask("open(f'/proc/self/fd/{f}', O_RDWR)"), "EACCES");
}

#[test]
fn a_group_or_an_open_descriptor_still_gives_the_rights_that_it_gives_on_linux() {
    let rack = Rack::up("");
    let folder = rack.files().join("project");
    fs::create_dir(&folder).unwrap();
    chown(&folder, Some(OTHER), Some(77)).unwrap();
    fs::set_permissions(&folder, Permissions::from_mode(0o770)).unwrap();
    let member = format!("setpriv --reuid {USER} --regid {USER} --groups 5,77");
    rack.shell(
        "",
        &format!("{member} sh -ec 'cd /rack/project; mkdir a b c d; mv a b; chgrp 77 c; rmdir d'"),
    );

    let mut owner = puppet_of(&rack.account(USER), "compute-0");
    owner.run("f = open('file', O_CREAT | O_WRONLY, 0o444); ftruncate(f, 5)");
    assert_eq!(owner.ask("truncate('file', 0)"), "EACCES");
    rack.shell("", "cd /rack; install -m 711 /bin/true unreadable; install -m 640 -g 77 /dev/null ours");
    assert_eq!(owner.ask("subprocess.call('./unreadable')"), "0");
    rack.shell("", &format!("{member} cat /rack/ours"));
}

#[test]
fn no_rename_replaces_a_file_that_another_user_has_just_made_in_a_sticky_folder() {
    const REPLACE: &str = r#"
import os, time
while True:
    try:
        os.rename("own", "result"), time.sleep(0.01), os.rename("result", "own"), time.sleep(0.001)
    except FileNotFoundError:
        open("own", "w").write("forged")
    except PermissionError:
        pass
"#;
    const SAVE: &str = r#"
import os, random, time
saved, end = 0, time.monotonic() + 8
while saved < 100 and time.monotonic() < end:
    time.sleep(random.random() / 2000)
    try:
        file = os.open("result", os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o600)
    except FileExistsError:
        continue
    os.write(file, b"mine"), os.fsync(file), os.close(file)
    assert open("result").read() == "mine"
    os.unlink("result")
    saved += 1
"#;
    let rack = Rack::up("--compute 2");
    let python = |uid, node, program| {
        start(
            rack.account(uid).command(&format!("run -w {node} -D /rack -- /usr/bin/python3 -c")).arg(program),
        )
    };
    let mut attacker = python(USER, "compute-0", REPLACE);
    python(OTHER, "compute-1", SAVE).finish().succeeded();
    assert!(attacker.is_running());
}

#[test]
fn clearing_a_set_id_bit_brings_no_old_mode_back() {
    let rack = Rack::up("");
    let mut writer = puppet_of(&rack.account(USER), "compute-0");
    let changes = ["write(f, b'x')", "ftruncate(f, 5)", "fchown(f, -1, getgid())"];
    for (number, change) in changes.into_iter().enumerate() {
        let path = rack.files().join(number.to_string());
        writer.run(&format!("f = open('{number}', O_CREAT | O_WRONLY); fchmod(f, 0o4777); fstat(f)"));
        fs::set_permissions(&path, Permissions::from_mode(0o4600)).unwrap();
        writer.run(change);
        writer.run("close(f)");
        assert_eq!(fs::metadata(path).unwrap().mode() & 0o7777, 0o600, "{change}");
    }
}

#[test]
fn a_file_that_is_given_away_keeps_no_set_id_bit_that_it_has_just_got() {
    let rack = Rack::up("");
    let (mut root, path) = (Puppet::on(&rack, "compute-0"), rack.files().join("file"));
    root.run("f = open('file', O_CREAT | O_WRONLY, 0o755); fstat(f)");
    fs::set_permissions(&path, Permissions::from_mode(0o6755)).unwrap();
    root.run(&format!("fchown(f, {OTHER}, {OTHER})"));
    assert_eq!(fs::metadata(path).unwrap().mode() & 0o7777, 0o755);
}

#[test]
fn a_folder_that_was_closed_is_closed_to_whoever_is_busy_inside() {
    let rack = Rack::up("");
    let folder = rack.files().join("folder");
    fs::create_dir(&folder).unwrap();
    fs::write(folder.join("secret"), "").unwrap();
    let mut guest = puppet_of(&rack.account(USER), "compute-0");
    guest.run("import threading; chdir('folder')");
    guest.run(
        "threading.Thread(target=lambda: [access('.', R_OK) for _ in iter(int, 1)], daemon=True).start()",
    );
    for _ in 0..20 {
        fs::set_permissions(&folder, Permissions::from_mode(0o777)).unwrap();
        guest.run("close(open('secret', O_RDONLY)); listdir(); mkdir('own'); rmdir('own')");
        fs::set_permissions(&folder, Permissions::from_mode(0o700)).unwrap();
        assert_eq!([guest.ask("open('secret', O_RDONLY)"), guest.ask("listdir()")], ["EACCES"; 2]);
    }
}

#[test]
fn an_ordinary_users_change_clears_the_set_id_bits_that_were_set_before_it() {
    let rack = Rack::up("");
    let mut user = puppet_of(&rack.account(USER), "compute-0");
    let changes = ["write(f, b'x')", "ftruncate(f, 1)", "posix_fallocate(f, 0, 9999)"];
    for (number, change) in changes.into_iter().enumerate() {
        for access in ["O_WRONLY", "O_RDWR"] {
            let (name, mode) = (format!("{number}{access}"), "oct(fstat(f).st_mode & 0o7777)");
            let path = rack.files().join(&name);
            user.run(&format!("f = open('{name}', O_CREAT | {access})"));
            fs::set_permissions(&path, Permissions::from_mode(0o6755)).unwrap();
            user.run(&format!("{change}; fsync(f)"));
            assert_eq!(fs::metadata(&path).unwrap().mode() & 0o7777, 0o755, "{change} by {access}");
            assert_eq!(
                user.ask(&format!("{change}; fchmod(f, 0o4755); fsync(f); {mode}")),
                "'0o4755'",
                "{change}"
            );

            user.run(&format!("f = open('/tmp/{name}', O_CREAT | {access}); fchmod(f, 0o4755)"));
            assert_eq!(user.ask(&format!("{change}; {mode}")), "'0o755'", "{change} by {access} in /tmp");
        }
    }
}
