//! Blocks, times and listings tell `tar`, `make` and `rm -r` the truth.

use sk_testkit::{Rack, wait_until};

use super::Puppet;

#[test]
fn a_sparse_archive_has_the_bytes_that_only_the_kernel_has_seen() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    // Started first, since a child's close of our descriptors would write their pages back.
    job.run("sh = subprocess.Popen('sh', stdin=-1, stdout=-1, bufsize=0)");
    job.run("write(open('/tmp/log', O_CREAT | O_WRONLY), b'x' * 100000)");
    job.run("f = open('mapped', O_CREAT | O_RDWR); ftruncate(f, 1 << 20); m = mmap.mmap(f, 0)");
    job.run("m[:100000] = b'x' * 100000");
    for path in ["/tmp/log", "/rack/mapped"] {
        job.run(&format!(r"sh.stdin.write(b'tar -PScf - {path} | tar -PxO | tr -cd x | wc -c\n')"));
        assert_eq!(job.ask("int(sh.stdout.readline())"), "100000", "{path}");
    }
}

#[test]
fn a_files_time_is_that_of_its_last_write_and_not_of_its_close() {
    let (_rack, mut writer, mut other) = Puppet::pair();
    // Small writes are committed on their node, and large ones at the storage nodes.
    for bytes in [1, 3 << 20] {
        // A new file, since the other node may have leased the last one, and could then have read it at any time.
        writer.run("Path('target').unlink(missing_ok=True)");
        writer.run(&format!("f = open('target', O_CREAT | O_WRONLY); write(f, bytes({bytes}))"));
        let written_at = writer.ask("fstat(f).st_mtime_ns");
        writer.run("Path('source').write_text('new'); close(f)");
        assert_eq!(other.ask("stat('target').st_mtime_ns"), written_at);
        assert_eq!(other.ask("stat('target').st_mtime_ns < stat('source').st_mtime_ns"), "True");
    }
    writer.run("f = open('target', O_RDWR); m = mmap.mmap(f, 0); m[:3] = b'abc'; utime(f, (5, 5))");
    writer.run("m.close(); fsync(f); close(f)");
    assert_eq!(other.ask("stat('target').st_mtime, Path('target').read_bytes()[:3]"), "(5.0, b'abc')");
}

#[test]
fn saving_a_write_moves_neither_of_its_files_times() {
    let (_rack, mut writer, mut other) = Puppet::pair();
    let times = "(lambda found: (found.st_mtime_ns, found.st_ctime_ns))(stat('file'))";
    // A time in the future, as from an archive.
    writer.run("f = open('file', O_CREAT | O_WRONLY); utime(f, (4e9, 4e9)); fsync(f); write(f, b'new')");
    let before = writer.ask(times);
    writer.run("fsync(f); close(f)");
    assert_eq!(other.ask(times), before);
}

#[test]
fn descriptors_of_fifos_folders_and_paths_outlive_their_names() {
    let (_rack, mut holder, mut remover) = Puppet::pair();
    holder.run("mkfifo('fifo'); mkdir('folder'); Path('path').touch(); fsync(open('.', O_RDONLY))");
    holder.run("held = [open('fifo', O_RDWR), open('folder', O_RDONLY), open('path', O_PATH)]");
    let inodes = |job: &mut Puppet| job.ask("statvfs('.').f_files").parse::<u64>().unwrap();
    let before = inodes(&mut remover);
    remover.run("unlink('fifo'); rmdir('folder'); unlink('path')");
    wait_until("they are destroyed", || inodes(&mut remover) <= before - 3);
    // `fstat` may lag.
    wait_until("their descriptors say so", || {
        let links = holder.ask("[fstat(f).st_nlink for f in held]");
        assert_ne!(links, "ESTALE");
        links == "[0, 0, 0]"
    });
    assert_eq!(holder.ask("write(held[0], b'x'), read(held[0], 1)"), "(1, b'x')");
}

#[test]
fn going_back_in_a_listing_skips_no_name_after_others_are_removed() {
    let rack = Rack::up("");
    for folder in ["/rack", "/tmp"] {
        rack.run(&format!("-D {folder}"), &["perl", "-e", include_str!("seekdir.pl")]).succeeded();
    }
}

#[test]
fn fallocate_refuses_more_than_the_rack_has_free() {
    let rack = Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    job.run("space = statvfs('.'); too_much = 2 * space.f_blocks * space.f_frsize");
    for folder in ["/rack", "/tmp"] {
        job.run(&format!("f = open('{folder}/file', O_CREAT | O_WRONLY); posix_fallocate(f, 0, 2 << 20)"));
        assert_eq!(job.ask("posix_fallocate(f, 0, too_much)"), "ENOSPC");
        assert_eq!(job.ask("fstat(f).st_size >> 20, write(f, b'x'), fsync(f)"), "(2, 1, None)");
    }
}
