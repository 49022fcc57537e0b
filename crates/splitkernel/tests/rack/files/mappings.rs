//! Files that are mapped for writing on one node while another changes them.

use super::Puppet;

#[test]
fn a_store_counts_although_it_puts_back_what_another_node_has_replaced() {
    let (rack, mut first, mut second) = Puppet::pair();
    let path = rack.files().join("state");
    std::fs::write(&path, "none").unwrap();
    for puppet in [&mut first, &mut second] {
        puppet.run("f = open('state', O_RDWR); m = mmap.mmap(f, 0)");
    }
    for word in ["1000", "1000", "1001", "1001"] {
        for (puppet, word) in [(&mut first, word), (&mut second, "2222")] {
            puppet.run(&format!("m[:] = b'{word}'; m.flush(); m[0]"));
            assert_eq!(std::fs::read_to_string(&path).unwrap(), word);
        }
    }
    for _ in 0..3 {
        std::fs::write(&path, "3333").unwrap();
        second.run("m[:] = b'2222'; m.flush(); m[0]");
        assert_eq!(std::fs::read_to_string(&path).unwrap(), "2222");
    }
}

#[test]
fn a_mapper_that_dies_holds_a_writer_up_only_until_it_is_fenced() {
    let (rack, mut mapper, mut writer) = Puppet::pair();
    mapper.run("f = open('state', O_CREAT | O_RDWR); ftruncate(f, 4); fsync(f); m = mmap.mmap(f, 0)");
    rack.kill("compute-0");
    assert_eq!(writer.ask("Path('state').write_text('next')"), "4");
}

#[test]
fn sqlite_in_wal_mode_is_refused_on_a_second_node_until_the_first_has_closed_it() {
    let (_rack, mut first, mut second) = Puppet::pair();
    let insert = "import sqlite3; db = sqlite3.connect('db', isolation_level=None); db.execute('insert into t values (1)')";
    first.run("import sqlite3; db = sqlite3.connect('db'); db.executescript('pragma journal_mode = wal; create table t(n)')");
    first.run(&format!("assert subprocess.call([sys.executable, '-c', {insert:?}]) == 0"));
    let attempt =
        format!("subprocess.run([sys.executable, '-c', {insert:?}], capture_output=True).stderr[-15:]");
    assert_eq!(second.ask(&attempt), r"b'disk I/O error\n'");
    first.run("db.close()");
    second.run(insert);
    assert_eq!(second.ask("db.execute('select count(*) from t').fetchone()"), "(2,)");
}
