//! Folders that several nodes change at once, and lookups that do not wait for leases.

use sk_testkit::Rack;

use super::{Puppet, names_detail, names_requests};
use crate::storage::names_leader;

const MAKE: &str = "make = lambda name: (f := open(name, O_CREAT | O_EXCL | O_WRONLY, 0o600), write(f, name.encode()), utime(f, (1, 1)), fchmod(f, 0o644), close(f))";

#[test]
fn a_file_in_a_folder_that_two_nodes_fill_costs_two_log_entries_and_is_seen_at_once() {
    let (rack, mut first, mut second) = Puppet::pair();
    std::fs::create_dir(rack.files().join("busy")).unwrap();
    [&mut first, &mut second].into_iter().for_each(|node| node.run(&format!("chdir('busy'); {MAKE}")));
    let before = names_requests(&rack);
    let entries_before = names_detail(&rack, "names_log_entries");
    first.begin("[make(f'a{n}') for n in range(400)] and None");
    second.run("[make(f'b{n}') for n in range(400)]");
    assert_eq!(first.outcome(), "None");
    let requests = names_requests(&rack) - before;
    let entries = names_detail(&rack, "names_log_entries") - entries_before;
    assert!(
        entries < 800 * 5 / 2 && requests < 800 * 6,
        "{entries} entries and {requests} requests for 800 files"
    );

    let is_right = "all((Path(name).read_text(), stat(name).st_mtime, stat(name).st_mode) == (name, 1, 0o100644) for name in names)";
    for round in 0..20 {
        second.run(&format!("make('c{round}')"));
        assert_eq!(first.ask(&format!("make('d{round}'); names = ['c{round}']; {is_right}")), "True");
        second.run(&format!("rename('d{round}', 'e{round}')"));
        assert_eq!(first.ask(&format!("stat('d{round}')")), "ENOENT");
        first.run(&format!("assert Path('e{round}').read_text() == 'd{round}'; unlink('e{round}')"));
    }
    assert_eq!(second.ask(&format!("names = listdir(); len(names), {is_right}")), "(820, True)");
}

/// While the followers' logs stand still, no entry is committed, but the leader can still confirm that it leads.
#[test]
fn a_cold_stat_or_open_waits_for_no_log_entry() {
    let rack = Rack::up("");
    let mut reader = Puppet::on(&rack, "compute-0");
    for number in 0..4 {
        let folder = rack.files().join(number.to_string());
        std::fs::create_dir(&folder).unwrap();
        (0..4).for_each(|name| std::fs::write(folder.join(name.to_string()), "").unwrap());
    }
    let (leader, mut tracer) = (names_leader(&rack), Puppet::on_login_machine());
    tracer.run("import ctypes; ptrace, SEIZE, INTERRUPT = ctypes.CDLL(None).ptrace, 0x4206, 0x4207");
    for node in ["storage-0", "storage-1", "storage-2"].into_iter().filter(|node| *node != leader) {
        let threads = format!("Path('/proc/{}/task').iterdir()", rack.pid(node));
        tracer.run(&format!("has_name = lambda it: subprocess.getoutput(f'cat {{it}}/comm') == 'raft-log'; [log] = (int(it.name) for it in {threads} if has_name(it))"));
        tracer.run("assert ptrace(SEIZE, log, None, None) == ptrace(INTERRUPT, log, None, None) == 0");
    }
    reader.run("[(stat(name := f'{n // 4}/{n % 4}'), close(open(name, O_RDONLY))) for n in range(16)]");
}
