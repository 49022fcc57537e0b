//! The fuzzer and the benchmark's real programs, with much of their memory evicted.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use sk_testkit::{Rack, finish};
use tempfile::TempDir;

fn workloads() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads")
}

fn shell(folder: &Path, script: &str) {
    finish(Command::new("sh").args(["-ec", script]).env("WORKLOADS", workloads()).current_dir(folder))
        .succeeded();
}

#[test]
fn random_mappings_forks_loads_and_stores_match_a_model() {
    let built = TempDir::new().unwrap();
    // Plain Linux comes first, so that a failure on the rack is not the model's fault.
    shell(built.path(), "cc -O3 -pthread -o fuzz \"$WORKLOADS\"/fuzz/*.c; ./fuzz 1 12000 6");
    let rack = Rack::up("");
    let fuzz = rack.install(built.path().join("fuzz"));
    let (finished, report) = rack.run_with_report("-c 2 --mem 4G --cache 16M", &[&fuzz, "1", "12000", "6"]);
    assert_eq!(finished.succeeded(), "12000 operations passed\n");
    assert!(report["fetched_bytes"].as_u64().unwrap() > 16 << 20, "it hardly paged: {report}");
}

#[test]
fn random_memory_calls_that_fail_and_race_do_what_they_do_on_linux() {
    let built = TempDir::new().unwrap();
    shell(built.path(), "cc -O2 -pthread -o differential \"$WORKLOADS\"/differential/*.c");
    let (native, rack) = (built.path().join("differential"), Rack::up(""));
    let program = rack.install(&native);
    // Each has a seed, a first round and a number of rounds. The last reads ahead in shared memory that is leaving.
    for (cpus, arguments) in [(1, ["1", "0", "4"]), (2, ["1", "14", "4"]), (2, ["8", "219", "1"])] {
        let expected = finish(Command::new(&native).args(arguments)).succeeded();
        let job = rack.run(
            &format!("-c {cpus} --mem 1G --time 5 --cache 16M"),
            &[&[&*program], &arguments[..]].concat(),
        );
        let difference = expected.lines().zip(job.stdout.lines()).find(|(linux, rack)| linux != rack);
        assert_eq!(difference, None);
        assert_eq!(job.succeeded().len(), expected.len());
    }
}

fn gives_its_native_output(group: &str, job: &str, cache: &str) {
    let native = TempDir::new().unwrap();
    shell(native.path(), &format!("\"$WORKLOADS\"/{group}/prepare {job} 1 0.05 ."));
    let rack = Rack::up("");
    for file in fs::read_dir(native.path()).unwrap() {
        rack.install(file.unwrap().path());
    }
    // OpenBLAS rounds differently on a different number of CPUs.
    shell(
        native.path(),
        "taskset -c \"$(awk '/Cpus_allowed_list/ { print $2 + 0 }' /proc/self/status)\" sh run",
    );
    // That one job can take minutes on a crowded host, and adds to its output file after each of its 48 workers.
    let printed_bytes = || match job {
        "reports" => fs::read(rack.files().join("output")).map_or(0, |output| output.len() as u64),
        _ => 0,
    };
    let (finished, report) = rack.with_report(|report| {
        let job = rack.spawn(&format!("-c 1 --cache {cache} -D /rack {report}"), &["sh", "run"]);
        job.finish_while_growing(printed_bytes)
    });
    finished.succeeded();
    let [expected, found] =
        [native.path(), &rack.files()].map(|folder| fs::read(folder.join("output")).unwrap());
    assert!(found == expected, "the outputs differ");
    assert!(report["fetched_bytes"].as_u64().unwrap() > 0, "it never paged: {report}");
}

macro_rules! jobs {
    ($($group:ident { $($job:ident: $cache:literal),* })*) => {
        mod gives_its_native_output {
            $($(#[test] fn $job() { super::gives_its_native_output(stringify!($group), stringify!($job), $cache) })*)*
        }
    };
}

// Each cache is under what the job needs at this scale. The hard jobs that are set aside are not among them.
jobs! {
    mix {
        sort: "16M", polars: "40M", matmul: "20M", xz: "32M", duckdb: "64M", sqlite: "16M", pagerank: "16M",
        jvm: "48M", pool: "40M"
    }
    hard { network: "20M", phrases: "56M", align: "20M", join: "16M", reports: "20M", build: "160M" }
}
