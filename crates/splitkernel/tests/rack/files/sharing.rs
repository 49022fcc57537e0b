//! What one node sees of another's changes.

use super::Puppet;

#[test]
fn the_next_open_sees_what_was_closed_or_fsynced_on_another_node() {
    let (rack, mut writer, mut reader) = Puppet::pair();
    for contents in ["first", "other", "longer than before", "x", ""] {
        writer.run(&format!("Path('closed').write_text('{contents}')"));
        assert_eq!(reader.ask("Path('closed').read_text()"), format!("'{contents}'"));
        assert_eq!(std::fs::read_to_string(rack.files().join("closed")).unwrap(), contents);
    }
    writer.run("f = open('kept', O_CREAT | O_RDWR)");
    for contents in ["one", "two", "three"] {
        writer.run(&format!("pwrite(f, b'{contents}', 0); fsync(f)"));
        assert_eq!(reader.ask("Path('kept').read_text()"), format!("'{contents}'"));
    }
    writer.run("m = mmap.mmap(f, 5); m[:2] = b'ag'; m.flush()");
    assert_eq!(reader.ask("Path('kept').read_text()"), "'agree'");
}

#[test]
fn names_sizes_and_permissions_are_seen_at_once_on_another_node() {
    let (_rack, mut first, mut second) = Puppet::pair();
    assert_eq!(second.ask("stat('a/file')"), "ENOENT");
    first.run("mkdir('a'); Path('a/file').write_text('abc')");
    assert_eq!(second.ask("stat('a/file').st_size, listdir('a')"), "(3, ['file'])");
    first.run("rename('a', 'b'); truncate('b/file', 1); chmod('b/file', 0o600); link('b/file', 'hard')");
    assert_eq!(second.ask("stat('a/file')"), "ENOENT");
    assert_eq!(second.ask("s = stat('b/file'); s.st_size, s.st_nlink, oct(s.st_mode)"), "(1, 2, '0o100600')");
    first.run("Path('new').write_text('replaced'); rename('new', 'b/file'); unlink('hard')");
    assert_eq!(second.ask("Path('b/file').read_text(), path.exists('hard')"), "('replaced', False)");
    assert_eq!(second.ask("seteuid(65534); open('b/file', O_WRONLY)"), "EACCES");
}

#[test]
fn writers_to_different_bytes_of_a_page_never_undo_each_other() {
    let (_rack, mut even, mut odd) = Puppet::pair();
    for write in ["pwrite(f, byte, i)", "m.__setitem__(i, byte[0])"] {
        // With a few bytes each gets an extent. With many, a mapping's pages are merged.
        for length in [16, 8192] {
            even.run(&format!("Path('page').write_bytes(b'.' * {length})"));
            for (puppet, first, byte) in [(&mut even, 0, 'a'), (&mut odd, 1, 'b')] {
                puppet.run(&format!("f = open('page', O_RDWR); m = mmap.mmap(f, 0); m[:]; byte = b'{byte}'"));
                puppet.run(&format!("[{write} for i in range({first}, {length}, 2)]"));
            }
            even.run("fsync(f); m.close(); close(f)");
            odd.run("fsync(f); m.close(); close(f)");
            let check = format!("Path('page').read_bytes() == b'ab' * {}", length / 2);
            assert_eq!([even.ask(&check), odd.ask(&check)], ["True", "True"], "{write}, {length} bytes");
        }
    }
}

#[test]
fn a_read_that_meets_another_nodes_write_tears_no_word() {
    let (_rack, mut writer, mut reader) = Puppet::pair();
    for first in 1..9 {
        // Each byte becomes an extent, so the layout that comes with an open ends among them.
        writer.run(&format!(
            "Path('words{first}').write_bytes(b'.' * 256); f = open('words{first}', O_RDWR); fsync(f)"
        ));
        writer.run(&format!("[pwrite(f, b'a', i) for i in range({first}, 256, 2)]; fsync(f)"));
        reader.run(&format!("f = open('words{first}', O_RDONLY)"));
        writer.run("pwrite(f, b'z' * 64, 32); fsync(f)");
        reader.run("data = pread(f, 256, 0); words = [data[i:i + 8] for i in range(0, 256, 8)]");
        assert_eq!(reader.ask("[word for word in words if word.count(b'z') % 8]"), "[]");
    }
}

#[test]
fn appends_from_two_nodes_are_all_kept_whole_and_in_order() {
    let (rack, mut first, mut second) = Puppet::pair();
    for (puppet, name) in [(&mut first, 'a'), (&mut second, 'b')] {
        puppet.run("f = open('log', O_CREAT | O_WRONLY | O_APPEND)");
        puppet.begin(&format!(
            "[(write(f, b'{name} %d\\n' % i), i % 20 or fsync(f)) for i in range(500)]; close(f)"
        ));
    }
    assert_eq!([first.outcome(), second.outcome()], ["None", "None"]);
    let log = std::fs::read_to_string(rack.files().join("log")).unwrap();
    assert_eq!(log.lines().count(), 1000);
    for name in ["a ", "b "] {
        assert!(log.lines().filter_map(|line| line.strip_prefix(name)).eq((0..500).map(|i| i.to_string())));
    }
}

#[test]
fn a_file_unlinked_on_another_node_lives_until_it_is_closed() {
    let (rack, mut holder, mut remover) = Puppet::pair();
    remover.run("[Path(name).write_bytes(b'x' * (8 << 20)) for name in ('held', 'unheld')]");
    holder.run("f = open('held', O_RDWR)");
    let copies_of_one_file = 3 * (8 << 20);
    sk_testkit::wait_until("both are stored", || rack.used_bytes("storage") >= 2 * copies_of_one_file);
    remover.run("unlink('held'); unlink('unheld')");
    sk_testkit::wait_until("one is reclaimed", || rack.used_bytes("storage") < copies_of_one_file * 3 / 2);
    assert_eq!(holder.ask("pwrite(f, b'y', 1); fsync(f); pread(f, 3, 0), fstat(f).st_nlink"), "(b'xyx', 0)");
    holder.run("close(f)");
    sk_testkit::wait_until("the other is reclaimed", || rack.used_bytes("storage") < copies_of_one_file / 2);
}

#[test]
fn sparse_files_and_programs_work_from_any_node() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("f = open('sparse', O_CREAT | O_WRONLY); pwrite(f, b'end', 1 << 40); close(f)");
    second.run("f = open('sparse', O_RDONLY)");
    assert_eq!(second.ask("fstat(f).st_blocks, pread(f, 9, (1 << 40) - 1)"), r"(1, b'\x00end')");
    assert_eq!(second.ask("lseek(f, 5, SEEK_DATA) >> 40, lseek(f, 5, SEEK_HOLE)"), "(1, 5)");
    assert_eq!(second.ask("statvfs('.').f_bavail > 0"), "True");
    for (program, status) in [("true", "0"), ("false", "1")] {
        first.run(&format!("subprocess.check_call(['cp', '/bin/{program}', 'program'])"));
        assert_eq!(second.ask("subprocess.call('./program')"), status);
    }
}

#[test]
fn holes_are_whole_pages_and_hide_no_write_that_the_kernel_still_has() {
    let rack = sk_testkit::Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    for root in ["/rack", "/tmp"] {
        job.run(&format!("f = open('{root}/sparse', O_CREAT | O_RDWR); ftruncate(f, 9 * 4096)"));
        job.run("pwrite(f, b'a', 4099); pwrite(f, b'b', 8200); m = mmap.mmap(f, 0); m[5 * 4096 + 7] = 1");
        let seek = |whence, offsets| format!("[lseek(f, offset, {whence}) for offset in {offsets}]");
        assert_eq!(job.ask(&seek("SEEK_DATA", "(0, 5000, 12288)")), "[4096, 5000, 20480]", "{root}");
        assert_eq!(
            job.ask(&seek("SEEK_HOLE", "(9, 4096, 20500, 30000)")),
            "[9, 12288, 24576, 30000]",
            "{root}"
        );
        assert_eq!(job.ask("lseek(f, 24576, SEEK_DATA)"), "ENXIO");
        assert_eq!(job.ask("pwrite(f, b'c', 9 * 4096); lseek(f, 9 * 4096, SEEK_HOLE)"), "36865");
    }
}

#[test]
fn an_open_that_races_another_nodes_rename_or_creation_never_fails() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("Path('current').write_text('a')");
    first.begin("while not path.exists('stop'): Path('next').write_text('ab'); rename('next', 'current')");
    assert_eq!(second.ask("{Path('current').read_text()[0] for _ in range(300)}"), "{'a'}");
    second.run("Path('stop').touch()");
    assert_eq!(first.outcome(), "None");

    for puppet in [&mut first, &mut second] {
        puppet.begin("for _ in range(150): close(open('busy', O_CREAT | O_WRONLY | O_TRUNC)); Path('busy').unlink(True)");
    }
    assert_eq!([first.outcome(), second.outcome()], ["None", "None"]);
}

#[test]
fn a_folder_shows_each_of_this_nodes_changes_at_once() {
    let rack = sk_testkit::Rack::up("");
    let mut job = Puppet::on(&rack, "compute-0");
    for root in ["/rack", "/tmp"] {
        job.run(&format!("chdir('{root}'); mkdir('other'); mkdir('top'); chdir('top'); new = stat('.')"));
        let steps = [
            ("mkdir('a')", 3),
            ("symlink('a', 'b')", 3),
            ("rename('a', '../other/a')", 2),
            ("rename('../other/a', 'c')", 3),
            ("unlink('b')", 3),
            ("rmdir('c')", 2),
        ];
        for (step, links) in steps {
            let check = "old, new = new, stat('.'); new.st_nlink, new.st_mtime_ns != old.st_mtime_ns";
            assert_eq!(job.ask(&format!("{step}; {check}")), format!("({links}, True)"), "{root}: {step}");
        }
    }
}

#[test]
fn a_program_that_another_node_overwrites_never_runs_the_new_bytes() {
    let (rack, job, mut writer) = Puppet::pair();
    let mut user = Puppet::on_login_machine();
    user.run(&format!("chdir({:?})", rack.files()));
    for mut runner in [job, user] {
        writer
            .run("code = Path('/bin/cat').read_bytes(); Path('cat').write_bytes(code); chmod('cat', 0o755)");
        runner.run("f = open('cat', O_RDONLY); cat = subprocess.Popen('./cat', 0, stdin=-1, stdout=-1)");
        assert_eq!(runner.ask("cat.stdin.write(b'x'); cat.stdout.read(1)"), "b'x'");
        writer.run("Path('cat').write_bytes(code + b'new')");
        assert_eq!(runner.ask("subprocess.call(['./cat', '/dev/null'])"), "ETXTBSY");
        assert_eq!(runner.ask("lockf(f, LOCK_SH); pread(f, 4, 0)"), "ETXTBSY");
        assert_eq!(runner.ask("cat.stdin.close(); cat.wait()"), format!("-{}", libc::SIGBUS));
        assert_eq!(runner.ask("close(f); subprocess.call(['./cat', '/dev/null'])"), "0");
    }
}

#[test]
fn a_program_that_has_ended_or_been_renamed_over_can_be_changed_at_once() {
    let (_rack, mut runner, mut writer) = Puppet::pair();
    let install =
        |name| format!("Path('{name}').write_bytes(Path('/bin/cat').read_bytes()); chmod('{name}', 0o755)");
    for _ in 0..20 {
        writer.run(&install("cat"));
        let run = "subprocess.call(['./cat', '/dev/null'])";
        assert_eq!(runner.ask(&format!("first = {run}; {}; first, {run}", install("cat"))), "(0, 0)");
    }
    runner.run("cat = subprocess.Popen('./cat', stdin=-1)");
    writer.run(&format!("{}; rename('new', 'cat')", install("new")));
    assert_eq!(
        runner.ask("subprocess.call(['./cat', '/dev/null']), cat.stdin.close(), cat.wait()"),
        "(0, None, 0)"
    );
}

#[test]
fn a_script_that_is_saved_elsewhere_while_it_is_started_can_be_read() {
    let (_rack, mut runner, mut writer) = Puppet::pair();
    writer.run("Path('script').write_text('#!/bin/true\\n'); chmod('script', 0o755)");
    let keep_doing = crate::files::coherence::keep_doing;
    keep_doing(&mut writer, "f = open('script', O_WRONLY | O_APPEND); write(f, b'#'); close(f)");
    keep_doing(&mut runner, "system('./script 2> /dev/null')");
    let read = "import time; end = time.monotonic() + 3; \
        all(Path('script').read_bytes() for _ in iter(lambda: time.monotonic() < end, False))";
    assert_eq!(runner.ask(read), "True");
}
