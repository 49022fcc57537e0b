//! A job's tasks on other nodes are parts of that job, and fare as those on its first node do.

use std::fs;
use std::time::Duration;

use sk_testkit::{wait_for, wait_until};

use super::{Login, sorted};

#[test]
fn signals_reach_the_same_processes_on_every_node() {
    const TASK: &str = "trap 'touch warned.$SLURM_PROCID' USR1
setsid sh child.sh &
while :; do wait; done";
    const CHILD: &str = "trap 'touch child-warned.$SLURM_PROCID' USR1
trap 'sleep 1; touch saved.$SLURM_PROCID; exit' TERM
echo $PPID $$ > /tmp/pids; touch began.$SLURM_PROCID
while :; do sleep 1000 & wait; done";
    const STATES: &str = "for pid in $(cat /tmp/pids); do cut -d ' ' -f 3 /proc/$pid/stat; done";
    let login = Login::up("--compute 2");
    for (name, text) in [("task.sh", TASK), ("child.sh", CHILD), ("states.sh", STATES)] {
        fs::write(login.path(name), text).unwrap();
    }
    let job = login.sbatch("-N 2 --mem 128M", "srun sh task.sh");
    let await_both = |name: &str| (0..2).for_each(|task| login.wait_for_file(&format!("{name}.{task}")));
    await_both("began");
    login.shell(&format!("scancel -s USR1 {job}"));
    ["warned", "child-warned"].into_iter().for_each(await_both);
    for (signal, state) in [("STOP", "t"), ("CONT", "s")] {
        login.shell(&format!("scancel -s {signal} {job}"));
        let states = || login.shell(&format!("srun --jobid {job} --overlap sh states.sh")).to_lowercase();
        wait_until("the signal has acted on the tasks and their children", || {
            sorted(&states()) == [state; 4]
        });
    }
    login.shell(&format!("scancel {job}"));
    assert_eq!(login.end_of(&job), "CANCELLED");
    assert_eq!(login.shell("echo saved.*"), "saved.0 saved.1");
}

#[test]
fn a_job_is_counted_once_and_on_all_its_nodes() {
    let login = Login::up("--compute 3");
    let job =
        login.sbatch("-N 3 --exclusive --mem 64M", "srun -N 2 sh -c 'touch began.$SLURM_PROCID; sleep 1000'");
    login.wait_for_file("began.1");
    let cpus = login.shell("sinfo -h -o %C | cut -d / -f 4");
    assert_eq!(login.shell(&format!("sacct -nPX -j {job} -o AllocCPUS")), cpus);
    assert_eq!(login.shell("sinfo -h -o %F"), "3/0/0/3");
    assert_eq!(login.rack.json("status")["running_jobs"], 1);
}

#[test]
fn a_step_spreads_over_its_jobs_nodes_and_its_tasks_deaths_are_recorded_as_they_were() {
    let login = Login::up("--compute 2");
    let hosts = login.output_of("-N 2 -n 4 --mem 64M", "srun -K1 -n 2 hostname");
    assert_eq!(sorted(&hosts), ["compute-0", "compute-1"]);

    let greedy = login.sbatch("-N 2 --mem 64M", "srun sh -c '[ $SLURM_PROCID = 0 ] || tail /dev/zero'");
    assert_eq!(login.end_of(&greedy), "OUT_OF_MEMORY");

    assert_eq!(login.try_shell("exec srun -J crash sh -c 'kill -SEGV $$'").status.code(), Some(139));
    wait_until("the crash is on record", || login.shell("sacct -nPX --name crash -o ExitCode") == "0:11");
    assert!(login.try_shell("SLURM_MPI_TYPE=pmix srun true").stderr.contains("--mpi"));
}

#[test]
fn a_step_of_a_job_that_has_moved_runs_where_the_job_is_now() {
    let login = Login::up("--compute 2");
    let script = "echo data > /tmp/x; touch began; until [ -e go ]; do sleep 0.1; done
        srun -w $(hostname) cat /tmp/x; srun -w $SLURM_JOB_NODELIST printenv SLURMD_NODENAME";
    let job = login.sbatch("-w compute-0", script);
    login.wait_for_file("began");
    login.shell(&format!("splitkernel move {job} --to compute-1; splitkernel drain compute-0"));
    login.shell(&format!("scontrol suspend {job}; scontrol resume {job}; touch go"));
    wait_until("it has gone on", || login.read(&format!("slurm-{job}.out")) == "data\ncompute-1\n");
}

#[test]
fn a_range_of_nodes_gets_the_most_that_are_free() {
    let login = Login::up("--compute 3");
    let script = "echo $SLURM_NNODES $SLURM_TASKS_PER_NODE $(srun hostname | sort -u | wc -l)";
    assert_eq!(login.output_of("--mem 64M -N 2-4", script), "3 1(x3) 3\n");
    assert_eq!(login.output_of("--mem 64M -N 2-4 --use-min-nodes", script), "2 1(x2) 2\n");
    login.sbatch("--mem 64M --exclusive", "sleep 1000");
    let job = login.sbatch("--mem 64M -N 1-3 --ntasks-per-node=1", "echo $SLURM_NTASKS");
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert_eq!(login.read(&format!("slurm-{job}.out")), "2\n");
    assert_eq!(login.shell(&format!("sacct -nPX -j {job} -o NNodes,AllocCPUS,ReqMem")), "2|2|128M");
}

#[test]
fn the_tasks_of_an_srun_that_starts_a_job_run_on_the_nodes_that_the_job_got() {
    let login = Login::up("--compute 2");
    let nodes_for = |options| login.shell(&format!("srun --mem 64M {options} hostname | sort | xargs"));
    assert_eq!(nodes_for("-N 1-2"), "compute-0 compute-1");
    assert_eq!(nodes_for("-N 1-2 -n 2"), "compute-0 compute-1");
    login.sbatch("--mem 64M --exclusive -w compute-0", "sleep 1000");
    assert_eq!(nodes_for("-N 1-2"), "compute-1");
    assert_eq!(nodes_for("-N 1 -w compute-0,compute-1"), "compute-1");
}

#[test]
fn a_range_or_a_part_of_the_nodes_may_be_named_and_steps_take_turns_on_each() {
    let login = Login::up("--compute 3");
    for (options, nodes) in
        [("-N 1-3 -n 2 --ntasks-per-node=1", "2\n"), ("-N 3 -w compute-0,compute-1", "3\n")]
    {
        assert_eq!(login.output_of(&format!("--mem 64M {options}"), "echo $SLURM_NNODES"), nodes);
    }
    let script =
        "for step in 1 2 3; do srun -n 1 -w compute-1 sh -c 'mkdir turn; sleep 1; rmdir turn' & done; wait";
    assert_eq!(login.output_of("--mem 64M -w compute-0,compute-1", script), "");
}

#[test]
fn a_script_outlives_a_step_that_outgrows_its_own_memory_and_a_child_that_is_cancelled_by_its_account() {
    let login = Login::up("--compute 2");
    let script = "SLURM_OPEN_MODE= srun -w compute-1 --mem 100M sh -c 'touch grew; tail /dev/zero'
        splitkernel run -A other --mem 64M -- sh -c 'touch began; sleep 1000'; test -e grew";
    let job = login.sbatch("-w compute-0 --mem 64M", script);
    login.wait_for_file("began");
    login.shell("scancel -A other -t RUNNING");
    assert_eq!(login.end_of(&job), "COMPLETED");
}

/// The child is held while its command is stopped, so that it gets its node and cannot attach.
#[test]
fn a_job_is_suspended_with_a_child_that_has_yet_to_attach() {
    let login = Login::up("--compute 2");
    login.shell("splitkernel drain compute-1");
    let script = "at() { until [ -e $1 ]; do sleep 0.1; done; }
        splitkernel run -w compute-1 --mem 64M -- touch ran &
        at stop; kill -STOP $!; until grep -qi '^State:.t' /proc/$!/status; do sleep 0.1; done; touch stopped
        at go; kill -CONT $!; wait $!";
    let job = login.sbatch("-w compute-0 --mem 128M", script);
    let child = wait_for("the child waits", || {
        Some(login.shell("squeue -h -t PD -n touch -o %i")).filter(|it| !it.is_empty())
    });
    login.shell(&format!("scontrol hold {child}; touch stop"));
    login.wait_for_file("stopped");
    login.shell(&format!("splitkernel drain --undo compute-1; scontrol release {child}"));
    wait_until("the child has a node", || login.shell(&format!("squeue -h -j {child} -o %T")) == "RUNNING");
    login.shell(&format!("scontrol suspend {job}"));
    // A node otherwise waits 15 s for a command to attach.
    std::thread::sleep(Duration::from_secs(16));
    login.shell(&format!("touch go; scontrol resume {job}"));
    assert_eq!(login.end_of(&job), "COMPLETED", "{}", login.read(&format!("slurm-{job}.out")));
    assert!(login.path("ran").exists());
}
