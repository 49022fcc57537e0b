//! A job that outgrows its memory loses its largest process, unless its reservation can grow.

use sk_testkit::wait_until;

use super::Login;

/// `hog MIB [NAME]` takes so much memory, and checks it. With a name, it makes that file and awaits `NAME.go` first.
const HOG: &str = r#"hog() { python3 -c '
import os, sys, time
rows = [os.urandom(8) * (1 << 17) for _ in range(int(sys.argv[1]))]
for name in sys.argv[2:]:
    open(name, "w")
    while not os.path.exists(name + ".go"): time.sleep(0.02)
assert all(row[:8] == row[-8:] != bytes(8) for row in rows)' "$@"; }
await() { until [ -e "$1" ]; do sleep 0.02; done; }
export -f hog await"#;

impl Login {
    fn submit_hogs(&self, options: &str, script: &str) -> String {
        self.sbatch(options, &format!("{HOG}\n{script}"))
    }

    fn memory_mib_of(&self, id: &str) -> u64 {
        self.rack.json(&format!("jobs {id}"))[0]["memory_bytes"].as_u64().unwrap() >> 20
    }

    fn reserved_mib(&self) -> u64 {
        self.rack.json("status")["reserved_bytes"].as_u64().unwrap() >> 20
    }

    /// Gives its state and its output.
    fn result_of(&self, id: &str) -> (String, String) {
        (self.end_of(id), self.read(&format!("slurm-{id}.out")))
    }
}

#[test]
fn shared_memory_counts_in_full_when_the_largest_process_is_chosen() {
    let login = Login::up("");
    let script = "hog 30 small & await small
        python3 -c 'import mmap
shared = mmap.mmap(-1, 300 << 20)
for _ in range(300): shared.write(b\"x\" * (1 << 20))' 2>/dev/null
        large=$?; touch small.go; wait $!; echo $large $? >statuses";
    login.end_of(&login.submit_hogs("--mem 128M", script));
    assert_eq!(login.read("statuses"), "137 0\n");
}

#[test]
fn only_the_largest_process_dies_when_a_job_runs_out_of_memory() {
    let login = Login::up("");
    // The bystander is the larger in the cache, and its memory must be whole afterwards.
    let script = "hog 40 small & await small
        for round in 1 2 3; do hog 900 2> /dev/null; echo $?; done 2> /dev/null
        touch small.go; wait $!; echo $?; hog 150; echo $?";
    for options in ["--mem 200M", "--mem 200M --cache 32M"] {
        let id = login.submit_hogs(options, script);
        let (state, output) = login.result_of(&id);
        let last_words =
            format!("splitkernel: job {id} failed: it outgrew its reservation of 200M, and lost its largest");
        assert!(output.starts_with(&format!("137\n137\n137\n0\n0\n{last_words}")), "{output}");
        assert_eq!(state, "OUT_OF_MEMORY");
        login.shell("rm small small.go");
    }
}

#[test]
fn a_script_that_hides_a_kill_still_fails_and_starts_no_dependent() {
    let login = Login::up("");
    let id = login.sbatch("--mem 64M", "trap 'echo $? > status' EXIT; set -e; tail /dev/zero");
    assert_eq!((&*login.end_of(&id), &*login.read("status")), ("OUT_OF_MEMORY", "137\n"));

    let hider = login.sbatch("--mem 64M --hold", "tail /dev/zero | wc -l");
    let dependent = login.sbatch(&format!("-d afterok:{hider}"), "true");
    login.shell(&format!("scontrol release {hider}"));
    assert_eq!([login.end_of(&hider), login.end_of(&dependent)], ["OUT_OF_MEMORY", "CANCELLED"]);
    let attached = login.rack.run("--mem 64M", &["sh", "-c", "exec 2> /dev/null; tail /dev/zero | wc -l"]);
    assert!(
        attached.stdout == "0\n" && attached.refusal().contains("(tail); ask for more with --mem"),
        "{attached:?}"
    );
}

#[test]
fn the_victim_is_chosen_among_forks_threads_and_shared_mappings_and_by_its_adjustment() {
    let login = Login::up("");
    let script = r#"python3 -uc '
import mmap, os, threading, time
kept = bytearray(b"k") * (30 << 20)
def child(work):
    pid = os.fork()
    if pid == 0: work(); os._exit(0)
    return pid
def grow(mib=900): return [os.urandom(8) * (1 << 17) for _ in range(mib)]
def in_threads():
    threads = [threading.Thread(target=grow) for _ in range(4)]
    [it.start() for it in threads]; [it.join() for it in threads]
def shared():
    region = mmap.mmap(-1, 900 << 20)
    for _ in range(900): region.write(os.urandom(8) * (1 << 17))
def volunteer():
    with open("/proc/self/oom_score_adj", "w") as file: file.write("1000")
    rows = grow(70); os.write(writer, b"g"); time.sleep(100)
status = lambda pid: os.waitpid(pid, 0)[1]
print([status(child(work)) for work in [grow, in_threads, shared]])
# A slight excess may pass if it is freed at once, so that one is kept until the volunteer has ended.
def slightly_over(): rows = grow(130); os.read(reader, 1)
def briefly_far_over(): grow(160)
for work in [slightly_over, briefly_far_over]:
    reader, writer = os.pipe()
    first = child(volunteer)
    os.close(writer); os.read(reader, 1)
    print(status(child(work)), status(first), kept.count(b"k") >> 20)'"#;
    let (_, output) = login.result_of(&login.sbatch("--mem 220M --cache 64M", script));
    assert!(output.starts_with("[9, 9, 9]\n0 9 30\n0 9 30\n"), "{output}");
}

#[test]
fn a_job_that_fills_a_shared_mapping_gets_little_beyond_its_reservation() {
    let login = Login::up("--compute 1");
    let script = r#"python3 -uc '
import mmap, os
region = mmap.mmap(-1, 900 << 20)
for mib in range(200): region.write(os.urandom(8) * (1 << 17))
print("it holds", mib + 1)'"#;
    let (state, output) = login.result_of(&login.sbatch("--mem 80M --cache 48M", script));
    assert!(state == "OUT_OF_MEMORY" && !output.contains("it holds 200"), "{state}: {output}");
}

#[test]
fn a_kill_counts_after_a_move_and_on_another_node() {
    let login = Login::up("--compute 2");
    let id = login.submit_hogs("--mem 64M", "tail /dev/zero; touch killed; await go");
    login.wait_for_file("killed");
    login.shell(&format!("splitkernel move {id}; touch go"));
    assert_eq!(login.end_of(&id), "OUT_OF_MEMORY");

    let script =
        "srun sh -c '[ $SLURM_PROCID = 0 ] || exec tail /dev/zero' 2> /dev/null; echo $?; srun echo again";
    let (state, output) = login.result_of(&login.sbatch("-N 2 --mem 64M", script));
    assert_eq!((&*state, &*output), ("OUT_OF_MEMORY", "137\nagain\nagain\n"));
}

#[test]
fn a_kill_on_another_node_counts_though_that_node_fails_afterwards() {
    let login = Login::up("--compute 2");
    let script =
        "srun sh -c '[ $SLURM_PROCID = 0 ] || { echo $SLURMD_NODENAME > node; tail /dev/zero | wc -l; }'
        touch stepped; await go";
    let id = login.submit_hogs("-N 2 --mem 64M", script);
    login.wait_for_file("stepped");
    login.rack.kill(login.read("node").trim());
    login.shell("touch go");
    assert_eq!(login.end_of(&id), "OUT_OF_MEMORY");
}

#[test]
fn scontrol_changes_the_memory_of_a_queued_job_and_raises_that_of_a_running_one() {
    let login = Login::up("--compute 2");
    let script = "echo $SLURM_MEM_PER_NODE; touch began; await go
        until [ $(cat /sys/fs/cgroup/memory.max) = $((600 << 20)) ]; do sleep 0.02; done
        hog 450 grown; grep -o 'MemTotal.*' /proc/meminfo | tr -dc 0-9";
    let id = login.submit_hogs("--hold -c 2 --mem 2G", script);
    login.shell(&format!("scontrol update JobId={id} MinMemoryCPU=40; scontrol release {id}"));
    login.wait_for_file("began");
    let update = |size| login.try_shell(&format!("scontrol update JobId={id} MinMemoryNode={size}"));
    assert!(update("70").refusal().contains("can only be raised above 80M"));
    assert!(update("900T").refusal().contains("can never fit"));
    update("600").succeeded();
    assert_eq!(login.reserved_mib(), 600);
    login.shell("touch go");
    login.wait_for_file("grown");
    // Each of these rebuilds it, in what it has grown to.
    login.shell(&format!(
        "splitkernel move {id}; scontrol suspend {id}; scontrol resume {id}; touch grown.go"
    ));
    assert_eq!(login.result_of(&id), ("COMPLETED".into(), format!("80\n{}", 600 << 10)));
    assert_eq!(login.reserved_mib(), 0);
}

#[test]
fn a_reservation_grows_by_itself_up_to_its_mem_max() {
    let login = Login::up("--compute 2");
    assert!(
        login
            .try_shell("sbatch --mem 2G --mem-max 1G --wrap true")
            .refusal()
            .contains("--mem-max 1G is less")
    );
    for options in ["", "--cache 32M"] {
        let id = login.submit_hogs(&format!("--mem 32M --mem-max 700M {options}"), "hog 400");
        assert_eq!(login.result_of(&id), ("COMPLETED".into(), String::new()));
        assert!((400..600).contains(&login.memory_mib_of(&id)));
    }
    let wide =
        login.submit_hogs("-N 2 --mem 64M --mem-max 1G", "srun bash -c '[ $SLURM_PROCID = 0 ] || hog 200'");
    assert_eq!(login.result_of(&wide), ("COMPLETED".into(), String::new()));
    let shared = login.sbatch("--mem 32M --mem-max 1G", "head -c 150M /dev/urandom > /dev/shm/a");
    assert_eq!(login.end_of(&shared), "COMPLETED");

    let greedy = login.submit_hogs("--mem 32M --mem-max 150M", "hog 400");
    let (state, output) = login.result_of(&greedy);
    assert!(
        state == "OUT_OF_MEMORY" && output.contains("of 150M") && output.contains("--mem-max"),
        "{output}"
    );
    assert_eq!(login.reserved_mib(), 0);
}

#[test]
fn a_job_that_cannot_grow_yet_waits_for_the_managers_and_for_room() {
    let login = Login::up("");
    login.shell("splitkernel shares set --user root --mem 400M");
    let holder = login.submit_hogs("--mem 320M", "await release");
    let id = login.submit_hogs("--mem 64M --mem-max 1G", "touch began; await go; hog 200; echo $?");
    login.wait_for_file("began");
    ["manager-0", "manager-1"].iter().for_each(|it| login.rack.kill(it));
    login.shell("touch go");
    let is_full = || login.rack.log("compute-0").contains("a job asks for more memory");
    wait_until("it has outgrown its reservation", is_full);
    ["manager-0", "manager-1"].iter().for_each(|it| login.rack.start(it));
    wait_until("it has all that its user may", || login.memory_mib_of(&id) == 80);
    login.shell("touch release");
    assert_eq!(login.end_of(&holder), "COMPLETED");
    assert_eq!(login.result_of(&id), ("COMPLETED".into(), "0\n".into()));
}

#[test]
fn a_job_that_is_to_grow_outwaits_a_memory_node_that_is_away_beyond_the_grace_time() {
    let login = Login::up("--compute 1 --memory 2");
    login.rack.reconfigure(|config| config.grace_seconds = 6);
    let id =
        login.submit_hogs("--mem 64M --mem-max 1G", "touch began; await go; hog 200; echo $?; touch over");
    login.wait_for_file("began");
    login.rack.kill("memory-1");
    wait_until("the rack starts no jobs", || login.rack.json("status")["admitting"] == false);
    login.shell("touch go");
    // It asks once a second at most.
    let asks = || login.rack.log("compute-0").matches("a job asks for more memory").count();
    wait_until("the grace time is over", || asks() >= 10 || login.path("over").exists());
    login.rack.start("memory-1");
    assert_eq!(login.result_of(&id), ("COMPLETED".into(), "0\n".into()));
}

#[test]
fn a_job_that_finds_no_room_within_the_grace_time_loses_a_process_and_is_told_why() {
    let login = Login::up("");
    login.rack.reconfigure(|config| config.grace_seconds = 3);
    login.shell("splitkernel shares set --user root --mem 128M");
    let (state, output) = login.result_of(&login.submit_hogs("--mem 64M --mem-max 1G", "hog 400; echo $?"));
    assert!(state == "OUT_OF_MEMORY" && output.contains("137\n"), "{output}");
    assert!(output.contains("it could not grow, as user 0 is limited to 128M of memory"), "{output}");
}

#[test]
fn memory_nodes_that_are_short_of_dram_spare_a_job_that_waits_to_grow() {
    // Each of the two holds all of the job's pages, and so more than its reservation.
    let login = Login::up("--compute 1 --memory 2 --node-memory 64M");
    login.rack.reconfigure(|config| config.grace_seconds = 5);
    login.shell("splitkernel shares set --user root --mem 128M");
    let script = "for round in 1 2; do head -c 900M /dev/urandom | tail -c 900M > /dev/null; echo $?; done 2> /dev/null";
    let (state, output) = login.result_of(&login.sbatch("--mem 128M --mem-max 1G --cache 16M", script));
    assert!(state == "OUT_OF_MEMORY" && output.starts_with("137\n137\n"), "{state}: {output}");
}
