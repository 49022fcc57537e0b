//! Names, attributes and listings that are used again and again are as current as any.

use super::Puppet;

/// Has the puppet use these paths often enough to earn every lease and cache that there is for them.
pub fn cache_names(puppet: &mut Puppet, paths: &str) {
    puppet.run(&format!(
        "import ctypes, time; libc = ctypes.CDLL(None); [(stat(p), n % 30 or time.sleep(0.003)) for p in {paths} for n in range(300)]"
    ));
}

#[test]
fn every_kind_of_change_is_seen_at_once_through_the_kernels_cache() {
    let (_rack, mut reader, mut writer) = Puppet::pair();
    let cases = [
        ("unlink(f)", "not path.exists(f) and listdir(d) == []"),
        ("rename(f, d + '/moved')", "not path.exists(f) and listdir(d) == ['moved']"),
        ("Path(d, 'new').write_text('new'); rename(d + '/new', f)", "Path(f).read_text() == 'new'"),
        ("rename(d, d + '.old'); mkdir(d)", "not path.exists(f) and listdir(d) == []"),
        ("Path(d, 'new').touch()", "sorted(listdir(d)) == sorted(listdir(held[d])) == ['file', 'new']"),
        ("link(f, f + '2')", "stat(f).st_nlink == 2"),
        ("chmod(f, 0o600)", "stat(f).st_mode & 0o777 == 0o600"),
        ("chmod(d, 0o700)", "stat(d).st_mode & 0o777 == 0o700"),
        ("write(o := open(f, O_WRONLY), b'more'); close(o)", "stat(f).st_size == 4"),
    ];
    let folders = format!("list(map(str, range({})))", 2 * cases.len());
    writer.run(&format!("[(mkdir(d), Path(d, 'file').write_text('abc')) for d in {folders}]"));
    reader.run("held = {}");
    for (number, (change, check)) in cases.iter().chain(&cases).enumerate() {
        let names = format!("d = '{number}'; f = d + '/file'");
        reader.run(&names);
        cache_names(&mut reader, "[f]");
        reader.run("[listdir(d) for _ in range(3)]; held[d] = open(d, O_DIRECTORY); listdir(held[d])");
        // The holder's own changes must be seen too.
        let changer = if number < cases.len() { &mut writer } else { &mut reader };
        changer.run(&format!("{names}; {change}"));
        assert_eq!(reader.ask(check), "True", "{change}");
    }
}

/// Each needs the other's lease, and holds the lock that its own kernel needs to forget a name.
#[test]
fn nodes_that_remove_names_from_one_folder_at_once_both_succeed() {
    let (_rack, mut first, mut second) = Puppet::pair();
    first.run("[(mkdir(str(d)), Path(f'{d}/a').touch(), Path(f'{d}/b').touch()) for d in range(8)]");
    for folder in 0..8 {
        let paths = format!("['{folder}/a', '{folder}/b']");
        cache_names(&mut first, &paths);
        cache_names(&mut second, &paths);
        first.begin(&format!("unlink('{folder}/a')"));
        second.begin(&format!("rename('{folder}/b', '{folder}/c')"));
        assert_eq!([first.outcome(), second.outcome()], ["None", "None"]);
        for puppet in [&mut first, &mut second] {
            assert_eq!(
                puppet.ask(&format!("any(map(path.exists, {paths})), listdir('{folder}')")),
                "(False, ['c'])"
            );
        }
    }
}

/// Opens the folder `d` once the kernel has its listing. `more()` then gives the next few names, with no `fstat` that
/// would show the kernel a change.
fn open_cached_listing(puppet: &mut Puppet) {
    cache_names(puppet, "['d']");
    puppet.run("[listdir('d') for _ in range(5)]; f = open('d', O_DIRECTORY); import re; part = ctypes.create_string_buffer(512)");
    puppet.run("more = lambda: (n := libc.syscall(217, f, part, 512)) and re.findall(rb'name-\\d+', part.raw[:n]) or []");
}

#[test]
fn a_reader_that_removes_what_a_cached_listing_gave_it_skips_nothing() {
    let (_rack, mut reader, mut writer) = Puppet::pair();
    reader.run("mkdir('d'); [Path('d', f'name-{n}').touch() for n in range(100)]");
    open_cached_listing(&mut reader);
    reader.run("[unlink(b'd/' + name) for name in more()]");
    // The lease goes, and the kernel's copy with it.
    writer.run("Path('d/other').touch()");
    reader.run("[unlink(b'd/' + name) for names in iter(more, []) for name in names]");
    assert_eq!(reader.ask("listdir('d')"), "['other']");
}

#[test]
fn a_cached_listing_that_is_rewound_shows_every_later_change() {
    let (_rack, mut reader, mut writer) = Puppet::pair();
    reader.run("mkdir('d'); Path('d/name-0').touch()");
    open_cached_listing(&mut reader);
    for count in 1..4 {
        let listed = reader.ask("lseek(f, 0, 0); sum(map(len, iter(more, [])))");
        assert_eq!(listed, count.to_string());
        writer.run(&format!("Path('d/name-{count}').touch()"));
    }
}
