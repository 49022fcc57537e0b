//! Unchanged programs give their native output with a quarter of their memory on the compute node.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use sk_sys::fault_log::FaultLog;
use sk_sys::seccomp::Instruction;
use sk_testkit::{Rack, Running, procfs, start, wait_until};

const MIB: u64 = 1 << 20;
const PAGE: usize = 4096;
const PYTHON: &str = "/opt/splitkernel-workloads/venv/bin/python";
const PREPARE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/mix/prepare");

/// Makes a job of the benchmark's mix, on new data.
fn from_the_mix(job: &str, scale: f64) -> String {
    format!("{PREPARE} {job} {} {scale} .", rand::random::<u32>())
}

fn highest_while_running(command: &mut Running, measure: impl Fn(u32) -> u64) -> u64 {
    let mut highest = 0;
    while command.is_running() {
        highest = highest.max(measure(command.pid()));
        std::thread::sleep(Duration::from_millis(10));
    }
    highest
}

/// `preparation` is a script that leaves a script `run` in its folder, which in turn writes `output`.
fn gives_the_native_output(preparation: &str) {
    gives_the_native_output_on(&Rack::up(""), preparation);
}

fn gives_the_native_output_on(rack: &Rack, preparation: &str) {
    let folder = tempfile::tempdir_in(rack.dir()).unwrap();
    let in_folder = |script: &str| start(Command::new("sh").args(["-ec", script]).current_dir(&folder));
    in_folder(&format!("{preparation}\ncp -r . {}/job", rack.files().display())).finish().succeeded();

    let mut native = in_folder(". ./run");
    let peak = highest_while_running(&mut native, procfs::private_bytes);
    native.finish().succeeded();

    let cpus = std::thread::available_parallelism().unwrap().get().min(4);
    let options = format!("-c {cpus} --mem 4G --cache {} -D /rack/job", peak / 4);
    let (job, report) = rack.run_with_report(&options, &["sh", "run"]);
    job.succeeded();
    let output = |dir: &Path| fs::read(dir.join("output")).unwrap();
    assert!(!output(folder.path()).is_empty());
    assert!(
        output(&rack.files().join("job")) == output(folder.path()),
        "the outputs differ after {preparation}"
    );
    let figure = |name: &str| report[name].as_u64().unwrap();
    assert!(figure("peak_cache_bytes") <= peak / 4, "a quarter is {}: {report}", peak / 4);
    assert!(figure("fetched_bytes") > peak / 4, "it hardly paged: {report}");
}

fn sorting_skewed_keys() -> String {
    let skewed =
        "import random\nfor _ in range(1_500_000): print(f'{int(random.paretovariate(0.3)) % 10**9:x}')";
    let run = "LC_ALL=C exec sort --parallel=4 --buffer-size=1G -o output input";
    format!("{PYTHON} -c \"{skewed}\" > input\necho '{run}' > run")
}

#[test]
fn gnu_sort_gives_the_native_output() {
    gives_the_native_output(&sorting_skewed_keys());
}

/// As a container's seccomp profile does. It holds for the calling thread, and for the processes that this starts.
fn forbid_perf_events() {
    let instruction =
        |code: u32, skip_unless, k| Instruction { code: code as u16, jt: 0, jf: skip_unless, k };
    let program = [
        instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_perf_event_open as u32),
        instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
        instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    sk_sys::seccomp::install(&program).unwrap();
    assert_eq!(FaultLog::open(0).err().and_then(|error| error.raw_os_error()), Some(libc::EPERM));
}

/// Runahead gets its registers from perf events, and a sort is where it would be used most.
#[test]
fn a_job_pages_to_the_native_output_where_perf_events_are_forbidden() {
    let rack = Rack::empty();
    let start_rack = || {
        forbid_perf_events();
        rack.cli("up").succeeded();
    };
    std::thread::scope(|scope| scope.spawn(start_rack).join().unwrap());
    let status = fs::read_to_string(format!("/proc/{}/status", rack.pid("compute-0"))).unwrap();
    assert!(status.contains("Seccomp:\t2"), "the monitor has no filter");
    gives_the_native_output_on(&rack, &sorting_skewed_keys());
}

#[test]
fn a_jvm_program_gives_the_native_output() {
    gives_the_native_output(&from_the_mix("jvm", 0.05));
}

/// Four threads sort a quarter of the input each, and the first then hashes all of it in order.
const SORT_IN_THREADS: &str = r#"
#include <stdio.h>
#include <stdlib.h>
enum { COUNT = 2 << 20 };
int compare(const void *a, const void *b) { return (*(long *)a > *(long *)b) - (*(long *)a < *(long *)b); }
int main(void) {
    unsigned long *numbers = malloc(4 * COUNT * 8), hash = 0;
    if (fread(numbers, 8, 4 * COUNT, stdin) != 4 * COUNT) return 1;
    #pragma omp parallel for num_threads(4)
    for (int part = 0; part < 4; part++) qsort(numbers + part * COUNT, COUNT, 8, compare);
    for (int i = 0; i < 4 * COUNT; i++) hash = hash * 1099511628211 + numbers[i];
    printf("%lx\n", hash);
}
"#;

#[test]
fn a_static_binary_gives_the_native_output() {
    gives_the_native_output(&format!(
        "cc -O2 -fopenmp -static -o program -x c - <<'END'{SORT_IN_THREADS}END
         head -c 64M /dev/urandom > input
         echo 'exec ./program < input > output' > run"
    ));
}

#[test]
fn a_pandas_job_gives_the_native_output() {
    let job = "
import pandas as pd
sales = pd.read_parquet('sales.parquet').merge(pd.read_parquet('customers.parquet'), on='customer')
sales.groupby(['city', 'day']).cents.agg(['sum', 'median', 'count']).to_csv('output')";
    let data = from_the_mix("polars", 0.1);
    gives_the_native_output(&format!("{data}\necho \"{job}\" > job.py\necho 'exec {PYTHON} job.py' > run"));
}

/// Fills 512 MiB with random pages that each start with a marker and their number, and checks them on request.
const MARKED_PAGES: &str = r#"
import hashlib, mmap, random, sys
memory = mmap.mmap(-1, 512 << 20, flags=mmap.MAP_PRIVATE)
digest = hashlib.sha1()
for number in range(len(memory) // 4096):
    page = b"marked page " + number.to_bytes(4, "little") + random.randbytes(4080)
    memory.write(page)
    digest.update(page)
print("filled", flush=True)
for _ in sys.stdin:
    print(hashlib.sha1(memory).digest() == digest.digest(), flush=True)
"#;
const MARKED_BYTES: u64 = 512 * MIB;
const CACHE_BYTES: u64 = 64 * MIB;

fn marked_job(rack: &Rack) -> Running {
    rack.spawn(&format!("--mem 768M --cache {CACHE_BYTES}"), &["/usr/bin/python3", "-c", MARKED_PAGES])
}

#[test]
fn seen_from_outside_the_compute_node_stays_within_its_bound() {
    let rack = Rack::up("");
    let mut job = marked_job(&rack);
    job.write_line("check\ncheck");
    job.close_input();
    let monitor = rack.pid("compute-0");
    let highest = highest_while_running(&mut job, |_| {
        let in_job =
            procfs::descendants(monitor).into_iter().filter(|&pid| procfs::name_of(pid) != "job-shim");
        let of_job = in_job.map(procfs::private_bytes).max().unwrap_or(0);
        assert!(of_job <= CACHE_BYTES, "the job has {of_job} bytes resident");
        of_job + rack.monitor_resident_bytes("compute-0")
    });
    assert_eq!(job.finish().succeeded(), "filled\nTrue\nTrue\n");
    let bound = CACHE_BYTES + 64 * MIB + MARKED_BYTES / 200;
    assert!(
        (CACHE_BYTES / 4..=bound).contains(&highest),
        "the node had {highest} bytes, and may have {bound}"
    );
}

/// Reads a process's whole memory, and gives the numbers of the marked pages in it.
fn marked_pages_in(pid: u32) -> BTreeSet<u32> {
    let memory = File::open(format!("/proc/{pid}/mem")).unwrap();
    let mut found = BTreeSet::new();
    for page in procfs::resident_pages(pid) {
        let mut start = [0; 16];
        if memory.read_exact_at(&mut start, page).is_ok() && start.starts_with(b"marked page ") {
            found.insert(u32::from_le_bytes(*start.last_chunk().unwrap()));
        }
    }
    found
}

#[test]
fn seen_from_outside_two_memory_nodes_hold_each_page_until_the_job_ends() {
    let rack = Rack::up("--node-memory 1G");
    let mut job = marked_job(&rack);
    assert_eq!(job.read_line(), "filled");

    let held = ["memory-0", "memory-1", "memory-2"].map(|node| marked_pages_in(rack.pid(node)));
    let pages = MARKED_BYTES as usize / PAGE;
    let copies = |page: &u32| held.iter().filter(|node| node.contains(page)).count();
    let held_twice = (0..pages as u32).filter(|page| copies(page) >= 2).count();
    assert!(
        held_twice >= pages - CACHE_BYTES as usize / PAGE,
        "only {held_twice} of {pages} have two copies"
    );
    assert!(held.iter().all(|node| node.len() > pages / 4), "they are not spread over all the nodes");

    rack.kill("memory-0");
    job.write_line("check");
    assert_eq!(job.finish().succeeded(), "True\n");
    wait_until("the memory is reclaimed", || rack.used_bytes("memory") == 0);
}

/// Adds to a table at places that a list names, and hashes the table.
const SCATTER: &str = r#"
#include <stdio.h>
#include <stdlib.h>
enum { WORDS = 16 << 20, UPDATES = 200000 };
int main(void) {
    unsigned long *table = malloc(WORDS * 8L), *places = malloc(UPDATES * 8), hash = 0;
    for (long i = 0; i < WORDS; i++) table[i] = i * 0x9e3779b97f4a7c15;
    for (long i = 0; i < UPDATES; i++) places[i] = random() % WORDS;
    for (long i = 0; i < UPDATES; i++) table[places[i]] += i;
    for (long i = 0; i < WORDS; i++) hash = hash * 1099511628211 + table[i];
    printf("%lx\n", hash);
}
"#;

/// Runs a C program natively and with a small cache, compares the lines that it prints, and returns the report.
fn report_of(program: &str) -> serde_json::Value {
    let rack = Rack::up("");
    let script = format!("cc -O2 -o program -x c - <<'END'{program}END\n./program");
    let native = start(Command::new("sh").args(["-ec", &script]).current_dir(rack.files())).finish();
    let (job, report) = rack.run_with_report("--mem 256M --cache 32M", &["/rack/program"]);
    let lines = |output: &str| output.lines().map(String::from).collect::<BTreeSet<_>>();
    assert_eq!(lines(&job.succeeded()), lines(&native.succeeded()));
    report
}

#[test]
fn scattered_pages_that_a_loop_is_heading_for_come_in_batches() {
    let report = report_of(SCATTER);
    // Three updates in four find their page absent.
    assert!(report["misses"].as_u64().unwrap() < 200_000 / 4, "{report}");
}

#[test]
fn pages_whose_addresses_come_out_of_a_table_come_in_batches_too() {
    let report = report_of(&SCATTER.replace("table[places[i]] +=", "table[places[places[i] % UPDATES]] +="));
    assert!(report["misses"].as_u64().unwrap() < 200_000 / 4, "{report}");
}

/// Three children follow the same chain through one table. Each keeps changing the pages that it passes, and changing
/// most of them back.
const RELATIVES: &str = r#"
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
enum { WORDS = 6 << 20, STEPS = 40000 };
int main(void) {
    volatile unsigned long *table = malloc(WORDS * 8L);
    for (long i = 0; i < WORDS; i++) table[i] = i * 0x9e3779b97f4a7c15;
    int status;
    for (int child = 0; child < 3; child++) {
        if (fork()) continue;
        unsigned long hash = 0, at = 1;
        for (long step = 0; step < STEPS; step++) {
            at = ((table[at] >> 20) + step) % WORDS & ~1ul;
            table[at + 1] += child + 1;
            if (step % 8) table[at + 1] -= child + 1;
        }
        for (long i = 0; i < WORDS; i++) hash = hash * 1099511628211 + table[i];
        printf("%d %lx\n", child, hash);
        exit(0);
    }
    while (wait(&status) > 0) if (status) return 1;
}
"#;

#[test]
fn relatives_that_miss_the_same_pages_never_see_each_others_stores() {
    report_of(RELATIVES);
}
