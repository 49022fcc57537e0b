//! Suites and runtimes that others wrote, with a cache of 16 MiB. `sk-bench suites` runs the suites in full.

use std::process::Command;

use sk_testkit::{Rack, finish};

const WORKLOADS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");

/// Runs a script that must succeed and must have paged, and gives its output.
fn paged(rack: &Rack, script: &str) -> String {
    let (job, report) = rack.run_with_report("-c 2 --mem 2G --cache 16M -D /tmp", &["sh", "-ec", script]);
    let output = job.succeeded();
    assert!(report["fetched_bytes"].as_u64().unwrap() > 0, "it never paged: {report}");
    output
}

fn passes(settings: &str, case: &str) {
    let rack = Rack::up("");
    let crowd = rack.files().join("bin/crowd");
    std::fs::create_dir(rack.files().join("bin")).unwrap();
    finish(Command::new("cc").arg(format!("{WORKLOADS}/crowd/main.c")).arg("-o").arg(crowd)).succeeded();
    paged(&rack, &format!("{settings} {} {case}", rack.install(format!("{WORKLOADS}/suites/run"))));
}

#[test]
fn stress_ng_verifies_memory_and_mappings() {
    passes("SECONDS_EACH=3", "stress-ng brk madvise malloc mmap mprotect mremap");
}

#[test]
fn stress_ng_verifies_forks_threads_and_futexes() {
    passes("SECONDS_EACH=3", "stress-ng fork vfork exit-group pthread futex mutex");
}

#[test]
fn memtester_finds_no_wrong_bit() {
    passes("MEMTESTER_TEST_MASK=0xff", "memtester 24M");
}

#[test]
fn cpython_passes_its_own_tests_of_mmap_and_threads() {
    passes("", "cpython test_mmap test_thread test_threading_local");
}

/// `preparation` runs natively in a folder that is then copied to `/rack`. `script` finds that in `$FOLDER`.
fn gives_its_native_output(preparation: &str, script: &str) {
    let (rack, folder, scratch) = (Rack::up(""), tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let natively = |place: &tempfile::TempDir, script: &str| {
        let mut shell = Command::new("sh");
        shell
            .args(["-ec", script])
            .current_dir(place)
            .env("WORKLOADS", WORKLOADS)
            .env("FOLDER", folder.path());
        finish(shell.env("GOCACHE", scratch.path().join("go"))).succeeded()
    };
    natively(&folder, &format!("{preparation}; cp * {}", rack.files().display()));
    let expected = natively(&scratch, script);
    assert!(!expected.is_empty());
    assert_eq!(paged(&rack, &format!("FOLDER=/rack; {script}")), expected);
}

#[test]
fn node_gives_its_native_output() {
    gives_its_native_output("cp $WORKLOADS/runtimes/words.js .", "node $FOLDER/words.js");
}

#[test]
fn a_static_go_program_gives_its_native_output() {
    gives_its_native_output("CGO_ENABLED=0 go build $WORKLOADS/runtimes/trees.go", "$FOLDER/trees");
}

#[test]
fn parallel_make_with_gcc_gives_its_native_output() {
    let objects = "main.o accesses.o forks.o mappings.o model.o";
    let build = format!(
        "cp $FOLDER/*.[ch] .; make -s -j4 CFLAGS=-O2 {objects}; cc -o fuzz {objects}; sha256sum fuzz"
    );
    gives_its_native_output("cp $WORKLOADS/fuzz/* .", &build);
}
