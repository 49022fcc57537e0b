//! A slow job says where its time has gone, and its cgroup's files tell monitoring tools the truth.

use sk_testkit::{Rack, finish, wait_for, wait_until};

fn submit(rack: &Rack, options: &str, script: &str) -> String {
    let mut command = rack.command(&format!("submit --parsable -D /rack {options} -- bash -c"));
    finish(command.arg(script)).succeeded().trim().into()
}

fn seconds_spent(rack: &Rack, job: &str, part: &str) -> f64 {
    let listed: serde_json::Value =
        serde_json::from_str(&rack.cli(&format!("jobs --json {job}")).succeeded()).unwrap();
    listed[0]["time_spent"][part].as_f64().unwrap_or(0.0)
}

/// Ends the job by its time limit, at once.
fn run_out_of_time(rack: &Rack, job: &str) -> String {
    rack.cli(&format!("scontrol update JobId={job} TimeLimit=0:01")).succeeded();
    rack.cli(&format!("wait {job}"));
    rack.cli(&format!("jobs {job}")).succeeded()
}

#[test]
fn a_job_that_waits_for_a_lock_names_its_holder() {
    let rack = Rack::up("--compute 2");
    let holder = submit(&rack, "-w compute-0", "exec 9> lock; flock 9; touch taken; sleep 1000");
    wait_until("the lock is taken", || rack.files().join("taken").exists());
    let waiter = submit(&rack, "-w compute-1", "flock lock true");
    let inode = std::os::unix::fs::MetadataExt::ino(&rack.files().join("lock").metadata().unwrap());
    let told = format!("was for job {holder} of user root; `find /rack -inum {inode}`");
    wait_until("the holder is named", || rack.cli(&format!("jobs {waiter}")).succeeded().contains(&told));
    wait_until("most of its time is the lock's", || {
        seconds_spent(&rack, &waiter, "locks") > 3.0 * seconds_spent(&rack, &waiter, "running").max(0.5)
    });
    assert_eq!(seconds_spent(&rack, &holder, "locks"), 0.0);

    let summary = run_out_of_time(&rack, &waiter);
    assert!(
        summary.contains("TIMEOUT: it reached its time limit, and waiting for locks")
            && summary.contains(&told),
        "{summary}"
    );
}

#[test]
fn a_job_that_pages_until_its_time_limit_is_told_so() {
    let rack = Rack::up("--compute 1");
    let churn = "import random\nheap = bytearray(random.randbytes(96 << 20))\nwhile True: heap[random.randrange(len(heap))] ^= 1";
    let job = submit(&rack, "--mem 400M --cache 32M", &format!("python3 -c '{churn}'"));
    wait_until("paging has taken a third of its time", || {
        let [paging, running, cpu] =
            ["paging", "running", "awaiting_cpu"].map(|part| seconds_spent(&rack, &job, part));
        paging > ((running + cpu) / 2.0).max(1.0)
    });
    let summary = run_out_of_time(&rack, &job);
    assert!(summary.contains("TIMEOUT: it reached its time limit, and paging took"), "{summary}");
}

#[test]
fn a_job_with_more_busy_threads_than_cpus_is_told_so() {
    let rack = Rack::up("--compute 1");
    let job = submit(&rack, "-c 1", "for loop in 1 2 3; do while :; do :; done & done; wait");
    wait_for("it has advice", || {
        rack.cli(&format!("jobs {job}")).succeeded().contains("more busy threads than CPUs").then_some(())
    });
}

#[test]
fn the_cgroups_counters_are_the_jobs_own() {
    let rack = Rack::up("--compute 1");
    let program = r#"
import os, subprocess, threading, time
def read(name): return open("/sys/fs/cgroup/" + name).read()
def counters(name): return {key: int(value) for key, value in map(str.split, read(name).splitlines())}

while time.process_time() < 0.3: pass
least = time.process_time()
used = counters("cpu.stat")["usage_usec"] / 1e6
assert least - 0.05 <= used <= time.process_time() + 0.5, (least, used)

before = int(read("pids.current"))
for _ in range(5): threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
time.sleep(0.05)
assert int(read("pids.current")) >= before + 5

with open("/rack/data", "wb") as file:
    file.write(bytes(range(256)) * 4096)
    os.fsync(file)
assert int(read("io.stat").split("wbytes=")[1].split()[0]) >= 1 << 20

assert counters("memory.events")["oom_kill"] == 0
subprocess.run(["tail", "/dev/zero"])
while counters("memory.events")["oom_kill"] != 1: time.sleep(0.05)
print("all true")
"#;
    let ran = finish(rack.command("run --mem 100M -- /usr/bin/python3 -c").arg(program));
    assert_eq!(ran.stdout, "all true\n", "{}", ran.stderr);
}
