//! Every change of a file's bytes or size reaches other nodes' mappings, and their stores change nothing else.

use std::fs;

use sk_testkit::Rack;

use super::Puppet;
use super::coherence::keep_doing;

/// A puppet that has the functions of `mapper.py`, in a job on this node or else in this folder of a login machine's.
pub fn mapper(rack: &Rack, place: &str) -> Puppet {
    let mut puppet =
        if place.starts_with("compute") { Puppet::on(rack, place) } else { Puppet::on_login_machine() };
    if !place.starts_with("compute") {
        puppet.run(&format!("chdir({:?})", rack.dir().join(place)));
    }
    puppet.run(&format!("exec({:?})", include_str!("mapper.py")));
    puppet
}

fn pair() -> (Rack, Puppet, Puppet) {
    let rack = Rack::up("--compute 2");
    let [first, second] = ["compute-0", "compute-1"].map(|node| mapper(&rack, node));
    (rack, first, second)
}

#[test]
fn a_store_counts_after_another_nodes_unlock_truncation_hole_or_extension() {
    let (rack, job, mut other) = pair();
    let turns = [
        ("flock(lock, LOCK_EX); pwrite(f, b'busy', 0); flock(lock, LOCK_UN)", 0),
        ("ftruncate(f, 0); ftruncate(f, 100)", 0),
        ("punch(f, 0, 100)", 0),
        ("ftruncate(f, 200)", 196),
        ("posix_fallocate(f, 0, 300)", 296),
        ("ftruncate(f, 8000)", 7996),
    ];
    for (name, mut storer) in [("job", job), ("user", mapper(&rack, "files"))] {
        other.run(&format!("f, lock = (open(it, O_CREAT | O_WRONLY) for it in ['{name}', 'lock'])"));
        other.run("write(f, b'idle'.ljust(100)); fsync(f)");
        storer.run(&format!("m = mapped('{name}')"));
        for (turn, at) in turns.into_iter().flat_map(|turn| [turn; 3]) {
            storer.run("m[0]");
            other.run(turn);
            storer.run(&format!("m[{at}:{at} + 4] = b'idle'; msync(m)"));
            assert_eq!(fs::read(rack.files().join(name)).unwrap()[at..][..4], *b"idle", "{name}: {turn}");
        }
    }
}

#[test]
fn stores_from_before_another_nodes_truncation_or_hole_undo_neither() {
    let (rack, job, mut other) = pair();
    let changes = [
        ("ftruncate(f, 0); write(f, b'new')", "b'new'"),
        ("ftruncate(f, 0); write(f, bytes(8192))", "bytes(8192)"),
        ("punch(f, 0, 8192)", "bytes(8192)"),
        ("ftruncate(f, 2000)", r"b'A\0' * 600 + bytes(800)"),
    ];
    for (machine, mut storer) in [job, mapper(&rack, "files")].into_iter().enumerate() {
        for (number, (change, right)) in changes.into_iter().enumerate() {
            let name = format!("'{machine}.{number}'");
            other.run(&format!("f = open({name}, O_CREAT | O_WRONLY); ftruncate(f, 8192); fsync(f)"));
            storer.run(&format!(r"m = mapped({name}); m[:1200] = b'A\0' * 600; m[5000:5003] = b'old'"));
            other.run(&format!("{change}; close(f)"));
            storer.run("m[0]; msync(m); unmap(m)");
            let check = format!("Path({name}).read_bytes() == {right}");
            assert_eq!([storer.ask(&check), other.ask(&check)], ["True"; 2], "{name}: {change}");
        }
    }
}

#[test]
fn two_nodes_that_store_to_one_file_and_resize_it_at_once_never_wait_for_each_other() {
    let (rack, first, second) = pair();
    fs::write(rack.files().join("file"), [0; 8192]).unwrap();
    let mut puppets = [first, second];
    for (index, puppet) in puppets.iter_mut().enumerate() {
        puppet.run("m, f = mapped('file'), open('file', O_WRONLY)");
        keep_doing(puppet, &format!("m[{index}] = urandom(1)"));
    }
    for puppet in &mut puppets {
        puppet.begin("[(ftruncate(f, 9000 + n % 3), posix_fallocate(f, 0, 20000), punch(f, 99, 9)) for n in range(8)]; msync(m)");
    }
    assert_eq!(puppets.each_mut().map(Puppet::outcome), ["None"; 2]);
}

#[test]
fn a_mapping_reaches_what_another_node_has_appended_with_o_sync() {
    let (rack, mut reader, mut writer) = pair();
    fs::write(rack.files().join("log"), "x").unwrap();
    reader.run("m = mapped('log', 8 << 20)");
    writer.run("f = open('log', O_WRONLY | O_APPEND | O_SYNC); end = 0");
    for call in
        ["write(f, b'r' * 512)", "writev(f, [b'r' * 3000] * 2)", "write(f, b'r' * (2 << 20))"].repeat(2)
    {
        let end = writer.ask(&format!("end += {call}; end"));
        assert_eq!(reader.ask(&format!("m[{end}]")), "b'r'", "{call}");
    }
}

#[test]
fn a_mapping_reaches_another_nodes_new_page_although_its_own_node_is_in_msync() {
    let (rack, mut reader, mut writer) = pair();
    fs::write(rack.files().join("table"), [0; 4096]).unwrap();
    reader.run("m = mapped('table', 1 << 20)");
    writer.run("m, f = mapped('table'), open('table', O_RDWR)");
    keep_doing(&mut reader, "m[:8] = urandom(8); msync(m)");
    for at in (1..9).map(|page| page * 4096) {
        writer.run(&format!("pwrite(f, b'r' * 4096, {at}); fsync(f)"));
        assert_eq!(reader.ask(&format!("m[{at}]")), "b'r'");
    }
}

#[test]
fn giving_up_a_lock_publishes_stores_to_any_mapped_file() {
    let (rack, job, mut reader) = pair();
    reader.run("Path('data').write_bytes(bytes(8192))");
    let locks = [
        ("flock(lock, LOCK_EX)", "flock(lock, LOCK_UN)"),
        ("flock(lock, LOCK_SH)", "flock(lock, LOCK_UN)"),
        ("lockf(data, LOCK_SH, 1, 5000)", "lockf(data, LOCK_UN)"),
    ];
    for mut storer in [job, mapper(&rack, "files")] {
        storer.run("m, lock, data = mapped('data'), open('lock', O_CREAT), open('data', O_RDONLY)");
        for (byte, (lock, unlock)) in (1..).zip(locks) {
            storer.run(&format!("{lock}; m[0] = {byte}; {unlock}"));
            assert_eq!(reader.ask("Path('data').read_bytes()[0]"), byte.to_string(), "{lock}");
        }
    }
}

#[test]
fn nodes_that_fill_their_own_rows_of_a_mapped_array_with_small_numbers_need_no_more_room_than_it_takes() {
    const ROW: usize = 8 << 20;
    let rack = Rack::up("--compute 3 --node-disk 256M");
    fs::File::create(rack.files().join("array")).unwrap().set_len(3 * ROW as u64).unwrap();
    let mut jobs = [0, 1, 2].map(|row| {
        let mut job = mapper(&rack, &format!("compute-{row}"));
        job.run(&format!("row, m = {row}, mapped('array', {ROW}, {row} * {ROW})"));
        job
    });
    jobs.iter_mut().for_each(|job| job.begin("m.raw = bytes([row + 1, 0]) * (len(m) // 2); msync(m)"));
    assert_eq!(jobs.each_mut().map(Puppet::outcome), ["None"; 3]);
    assert!(
        fs::read(rack.files().join("array")).unwrap() == [1, 2, 3].map(|it| [it, 0].repeat(ROW / 2)).concat()
    );
}

#[test]
fn a_race_on_a_counter_is_reported_beside_a_busy_writer_and_scattered_stores() {
    let (rack, mut first, mut second) = pair();
    let mut neighbour = mapper(&rack, "files");
    neighbour.run("Path('counters').write_bytes(bytes(1 << 20))");
    keep_doing(&mut neighbour, "f = open('counters', O_WRONLY); pwrite(f, b'x', 900000); utime(f); close(f)");
    for page in 0..20 {
        for puppet in [&mut first, &mut second] {
            puppet.run(&format!("import threading, time; m = mapped('counters', 4096, {page} * 4096); m[0]"));
        }
        first.begin("m[0] = ord(m[0]) + 1; msync(m)");
        second.begin(&format!(
            r"time.sleep({page} / 2000); m[8:2008] = b'\1\0' * 1000; (saver := threading.Thread(None, libc.msync, None, (m, 4096, 4))).start(); time.sleep(0.003); m[0] = ord(m[0]) + 1; saver.join(); msync(m)"
        ));
        let outcomes = [first.outcome(), second.outcome()];
        let sum = fs::read(rack.files().join("counters")).unwrap()[page * 4096];
        assert!(sum == 2 || outcomes.contains(&"EBUSY".into()), "1 + 1 gave {sum}");
        [&mut first, &mut second].into_iter().for_each(|puppet| puppet.run("unmap(m)"));
    }
}

#[test]
fn a_nodes_stores_and_direct_writes_to_one_byte_are_no_race_beside_another_writer() {
    let (rack, mut job, mut neighbour) = pair();
    fs::write(rack.files().join("file"), [0; 8192]).unwrap();
    neighbour.run("f = open('file', O_WRONLY)");
    keep_doing(&mut neighbour, "pwrite(f, urandom(1), 100); fsync(f)");
    job.run("m, f = mapped('file'), open('file', O_WRONLY)");
    keep_doing(&mut job, "c.memset(m, urandom(1)[0], 8)");
    job.run("[pwrite(f, urandom(8), 0) for _ in range(300)]; msync(m)");
}

#[test]
fn a_store_in_a_job_gives_its_file_a_new_time_at_once_and_only_once() {
    let rack = Rack::up("");
    let mut job = mapper(&rack, "compute-0");
    job.run("Path('file').write_bytes(bytes(8192)); m, f = mapped('file'), open('file', O_RDONLY)");
    for (byte, file) in [(1, "'file'"), (2, "f")] {
        job.run(&format!("utime('file', (0, 0)); m[0] = {byte}; time = stat({file}).st_mtime_ns"));
        assert_eq!(job.ask(&format!("msync(m); 0 < time == stat({file}).st_mtime_ns")), "True");
    }
}

mod known_issues {
    use super::*;

    /// To a twin, this looks just like stores to two neighbouring bytes, which must both be kept.
    #[test]
    fn racing_stores_to_one_word_leave_one_of_their_numbers_or_give_an_error() {
        let (rack, mut first, mut second) = pair();
        // Anybody's `sync` between two stores leaves no race, so there are several.
        let is_torn_unnoticed = |name: u32| {
            let file = rack.files().join(name.to_string());
            fs::write(&file, [0; 8]).unwrap();
            [&mut first, &mut second].into_iter().for_each(|it| it.run(&format!("m = mapped('{name}')")));
            first.run("c.c_long.from_buffer(m).value = 256");
            second.run("c.c_long.from_buffer(m).value = 1");
            let is_refused = [first.ask("msync(m)"), second.ask("msync(m)")].contains(&"EBUSY".into());
            !is_refused && fs::read(file).unwrap() == 257u64.to_le_bytes()
        };
        let is_torn = (0..10).any(is_torn_unnoticed);
        sk_testkit::must_fail_with("nobody stored 257", || assert!(!is_torn, "nobody stored 257"));
    }
}

mod limits {
    use super::*;

    #[test]
    fn an_asynchronous_msync_publishes_its_stores() {
        let (rack, mut job, mut reader) = pair();
        fs::write(rack.files().join("file"), "0").unwrap();
        job.run("m = mapped('file', 1)");
        let flag = libc::MS_ASYNC;
        // Anybody's `sync` can publish one of them.
        let are_published = (1..=9).all(|digit| {
            job.run(&format!("m[0] = b'{digit}'; checked(libc.msync(m, 1, {flag}))"));
            reader.ask("int(Path('file').read_text())") == digit.to_string()
        });
        sk_testkit::must_fail_with("an old byte", || assert!(are_published, "an old byte was read"));
    }
}
