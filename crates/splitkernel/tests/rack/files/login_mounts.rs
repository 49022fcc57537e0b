//! A login mount lets a program write only if it would hear of a `sync`, and can see that program's calls.

use sk_testkit::{Rack, finish, wait_until};

use super::{Puppet, command_apart, mount_apart};

/// Each hides something from the mount's own namespace, and comes with what the refusal must name.
const HANDICAPS: [(&str, &str); 2] = [
    ("mount --bind /dev/null /dev/loop-control", "loop device"),
    (
        r#"echo 6.17.9-generic > "$1/release"; mount --bind "$1/release" /proc/sys/kernel/osrelease"#,
        "Linux 6.18",
    ),
];

/// The user is in the top folder of a mount.
fn assert_can_only_read(rack: &Rack, user: &mut Puppet) {
    let mut job = Puppet::on(rack, "compute-0");
    job.run("Path('file').write_text('old'); makedirs('folder', exist_ok=True)");
    let changes = [
        "open('file', O_WRONLY | O_APPEND)",
        "open('file', O_RDWR)",
        "open('file', O_RDONLY | O_TRUNC)",
        "open('new', O_CREAT | O_RDONLY)",
        "open('.', O_TMPFILE | O_WRONLY)",
        "truncate('file', 1)",
        "chmod('file', 0)",
        "utime('file')",
        "setxattr('file', 'user.a', b'b')",
        "link('file', 'new')",
        "symlink('file', 'new')",
        "rename('file', 'new')",
        "unlink('file')",
        "mkdir('new')",
        "mkfifo('new')",
        "rmdir('folder')",
    ];
    for change in changes {
        assert_eq!(user.ask(change), "EROFS", "{change}");
    }
    user.run("f = open('file', O_RDONLY); flock(f, LOCK_SH); fsync(f); fsync(open('.', O_RDONLY))");
    user.run("m = mmap.mmap(f, 0, prot=mmap.PROT_READ); assert m[:] == b'old'");
    job.run("f = open('file', O_WRONLY); write(f, b'newer'); close(f)");
    wait_until("the mapping follows", || user.ask("m[:]") == "b'new'");
    assert_eq!(user.ask("Path('file').read_text()"), "'newer'");
    user.run("m.close(); close(f); chdir('/')");
}

#[test]
fn a_mount_that_would_not_hear_of_syncs_is_refused_unless_it_is_read_only() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    for (setup, lack) in HANDICAPS {
        let refused = finish(&mut command_apart(&rack, &[], setup));
        assert!([lack, "--read-only"].iter().all(|it| refused.refusal().contains(it)), "{refused:?}");

        let doctor = finish(&mut command_apart(&rack, &[], &format!(r#"{setup}; exec "$0" doctor login"#)));
        assert!(
            doctor.refusal().contains("cannot be a login machine") && doctor.stdout.contains(lack),
            "{doctor:?}"
        );
        let up = finish(&mut command_apart(&rack, &[], &format!(r#"{setup}; exec "$0" --rack "$1" up"#)));
        assert!(up.refusal().contains(lack), "{up:?}");

        let (_mount, folder) = mount_apart(&rack, command_apart(&rack, &[], setup).arg("--read-only"));
        user.run(&format!("chdir({folder:?})"));
        assert_can_only_read(&rack, &mut user);
    }
    assert!(rack.cli("doctor login").succeeded().contains("can be a login machine"));
}

const OWN_PIDS: [&str; 3] = ["--pid", "--kill-child", "--mount-proc"];

#[test]
fn a_program_outside_a_mounts_pid_namespace_can_only_read() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    let (_mount, folder) = mount_apart(&rack, &mut command_apart(&rack, &OWN_PIDS, "true"));
    user.run(&format!("chdir({folder:?})"));
    assert_can_only_read(&rack, &mut user);
}

#[test]
fn a_program_outside_a_mounts_pid_namespace_cannot_write_by_a_descriptor_from_inside() {
    let (rack, mut user) = (Rack::up(""), Puppet::on_login_machine());
    let (mount, folder) = mount_apart(&rack, &mut command_apart(&rack, &OWN_PIDS, "true"));
    let inside = format!("--pid=/proc/{}/ns/pid_for_children", mount.pid());
    let opener = "import os, socket; f = os.open('log', os.O_CREAT | os.O_RDWR | os.O_APPEND); os.write(f, b'ab'); \
                  socket.send_fds(socket.socket(fileno=0), [b'.'], [f])";
    user.run(&format!("chdir({folder:?}); import socket; ours, theirs = socket.socketpair()"));
    user.run(&format!(
        "subprocess.run(['nsenter', {inside:?}, sys.executable, '-c', {opener:?}], stdin=theirs, check=True)"
    ));
    user.run("[f] = socket.recv_fds(ours, 1, 1)[1]");
    let overwrite = format!("pwritev(f, [b'x'], 0, {})", libc::RWF_NOAPPEND);
    for change in [&overwrite, "ftruncate(f, 1)", "posix_fallocate(f, 0, 9)", "lockf(f, LOCK_SH, 1)"] {
        assert_eq!(user.ask(change), "EROFS", "{change}");
    }
    assert_eq!(user.ask("pread(f, 9, 0), close(f)"), "(b'ab', None)");
}
