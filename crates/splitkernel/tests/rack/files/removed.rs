//! Inodes that have lost their last name, and that the kernel uses without telling the file client.

use sk_testkit::{Rack, wait_until};

use super::Puppet;

fn inodes(job: &mut Puppet) -> u64 {
    job.ask("statvfs('/rack').f_files").parse().unwrap()
}

/// Returns once the storage nodes have destroyed all that was removed before and is not held.
fn outwait_removals(job: &mut Puppet) {
    job.run("f = open('/rack/marker', O_CREAT | O_WRONLY); write(f, urandom(1 << 20)); fsync(f); close(f); sync()");
    let before = inodes(job);
    job.run("unlink('/rack/marker'); sync()");
    wait_until("the marker is destroyed", || inodes(job) < before);
}

#[test]
fn what_another_node_has_removed_can_be_changed_through_its_descriptor() {
    let (_rack, mut holder, mut remover) = Puppet::pair();
    holder.run("mkfifo('fifo'); mkdir('folder'); Path('path').touch()");
    holder.run("held = [open('fifo', O_RDWR), open('folder', O_RDONLY), open('path', O_PATH)]");
    remover.run("unlink('fifo'); rmdir('folder'); unlink('path')");
    outwait_removals(&mut remover);
    holder.run("paths = [f'/proc/self/fd/{f}' for f in held]");
    holder.run("[(chmod(it, 0o741), chown(it, 5, 6), utime(it, (7, 8))) for it in paths]");
    let shown =
        "{(it.st_mode & 0o777, it.st_uid, it.st_gid, it.st_mtime, it.st_nlink) for it in map(fstat, held)}";
    assert_eq!(holder.ask(shown), "{(481, 5, 6, 8.0, 0)}");
    assert_eq!(holder.ask("write(open(paths[0], O_WRONLY), b'x'), read(held[0], 1)"), "(1, b'x')");
    assert_eq!(holder.ask("listdir(paths[1])"), "[]");
}

#[test]
fn what_a_machine_has_removed_itself_lasts_just_as_long_as_its_descriptors() {
    let rack = Rack::up("");
    let (mut job, mut login) = (Puppet::on(&rack, "compute-0"), Puppet::on_login_machine());
    job.run("mkdir('job'); mkdir('login'); chdir('job'); sync()");
    login.run(&format!("chdir({:?})", rack.files().join("login")));
    for holder in [&mut job, &mut login] {
        holder.run(
            "names = ['unlinked', 'replaced']; [Path(it).write_text(it) for it in names]; mkdir('folder')",
        );
        holder.run(
            "held = [open(it, O_PATH) for it in names] + [open('folder', O_RDONLY)]; Path('new').touch()",
        );
        holder.run("mkfifo('fifo'); held.append(open('fifo', O_RDWR)); unlink('fifo')");
        holder.run("unlink('unlinked'); rename('new', 'replaced'); rmdir('folder')");
    }
    outwait_removals(&mut job);
    let before = inodes(&mut job);
    for holder in [&mut job, &mut login] {
        let contents = holder.ask("[Path(f'/proc/self/fd/{f}').read_text() for f in held[:2]]");
        assert_eq!(contents, "['unlinked', 'replaced']");
        assert_eq!(holder.ask("setxattr(held[2], 'user.a', b'b'); getxattr(held[2], 'user.a')"), "b'b'");
        assert_eq!(holder.ask("fchmod(held[3], 0o600); fstat(held[3]).st_mode & 0o777 == 0o600"), "True");
        holder.run("list(map(close, held))");
    }
    wait_until("all are destroyed", || inodes(&mut job) <= before - 8);
}

#[test]
fn a_removed_file_in_tmp_can_be_opened_through_a_descriptor_of_its_path() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("data = urandom(2 << 20); f = open('/tmp/file', O_CREAT | O_WRONLY); write(f, data); fsync(f)");
    job.run("posix_fadvise(f, 0, 0, POSIX_FADV_DONTNEED); close(f); held = open('/tmp/file', O_PATH); unlink('/tmp/file')");
    outwait_removals(&mut job);
    assert_eq!(job.ask("Path(f'/proc/self/fd/{held}').read_bytes() == data"), "True");
}

mod limits {
    use super::*;

    #[test]
    fn a_file_that_another_node_has_removed_can_be_opened_through_a_descriptor_of_its_path() {
        let (_rack, mut holder, mut remover) = Puppet::pair();
        holder.run("Path('file').write_text('kept'); held = open('file', O_PATH); sync()");
        let before = inodes(&mut remover);
        remover.run("unlink('file')");
        wait_until("it is destroyed", || inodes(&mut remover) < before);
        let contents = holder.ask("Path(f'/proc/self/fd/{held}').read_text()");
        sk_testkit::must_fail_with("ESTALE", || assert_eq!(contents, "'kept'"));
    }
}
