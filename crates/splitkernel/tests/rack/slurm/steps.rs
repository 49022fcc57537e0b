use sk_testkit::{Rack, wait_until};

use super::{Login, sorted};

const WHO: &str =
    "sh -c 'echo $SLURM_JOB_ID.$SLURM_STEP_ID $SLURM_PROCID/$SLURM_NTASKS $SLURM_NODEID $SLURMD_NODENAME'";

#[test]
fn a_step_shares_its_jobs_tmp_and_gives_each_task_its_own_cpus() {
    let login = Login::up("");
    let script = format!(
        "echo staged > /tmp/x; srun -n1 cat /tmp/x; srun {WHO} | sort
        srun grep Cpus_allowed_list /proc/self/status | sort -u | wc -l
        echo in | srun -l cat | sort
        srun -o task-%t sh -c 'echo $SLURM_LOCALID; exit $((SLURM_PROCID + 2))' 2>/dev/null || echo code $?
        srun -K sh -c '[ $SLURM_PROCID = 0 ] && exit 1; sleep 1000' 2>/dev/null || echo ended
        srun -t 0:01 sleep 1000 2>/dev/null || echo timed out"
    );
    assert_eq!(
        login.output_of("-n 2", &script),
        "staged\n1.1 0/2 0 compute-0\n1.1 1/2 0 compute-0\n2\n0: in\n1: in\ncode 3\nended\ntimed out\n"
    );
    assert_eq!([login.read("task-0"), login.read("task-1")], ["0\n", "1\n"]);
}

#[test]
fn steps_in_the_background_wait_for_free_cpus() {
    let login = Login::up("");
    let script = "for i in $(seq 6); do srun -n1 --exclusive sh -c 'echo 1; sleep 0.5; echo -1' & done; wait";
    let changes: Vec<i32> =
        login.output_of("-n 2", script).lines().map(|line| line.parse().unwrap()).collect();
    let running = (0..=changes.len()).map(|count| changes[..count].iter().sum::<i32>());
    assert!(changes.len() == 12 && running.max() <= Some(2), "{changes:?}");
}

#[test]
fn tasks_run_on_several_compute_nodes_inside_a_job_and_outside() {
    let login = Login::up("--compute 3");
    let output =
        login.output_of("-N 2 -n 3 -w compute-1 -x compute-0", &format!("srun -o ./all {WHO}; sort all"));
    assert_eq!(output, "1.0 0/3 0 compute-1\n1.0 1/3 0 compute-1\n1.0 2/3 1 compute-2\n");

    let outside = login.shell("echo hello | srun -N 3 sh -c 'echo $SLURMD_NODENAME $(cat)'");
    assert_eq!(sorted(&outside), ["compute-0 hello", "compute-1 hello", "compute-2 hello"]);
    assert_eq!(login.try_shell("srun -N 2 sh -c 'exit $((SLURM_PROCID * 5))'").status.code(), Some(5));

    // A job of one task has room for no more, so they go elsewhere.
    let spread = login.output_of("", "srun -n 3 printenv SLURMD_NODENAME");
    assert_eq!(sorted(&spread), ["compute-0", "compute-1", "compute-2"]);
}

#[test]
fn a_script_is_told_of_all_its_nodes_and_can_start_a_step_on_each() {
    let login = Login::up("--compute 4");
    let script = "echo $SLURM_NODELIST $SLURM_JOB_CPUS_PER_NODE $(squeue -h -j $SLURM_JOB_ID -o %N)
        for node in $(scontrol show hostnames); do srun -N1 -n1 -w $node printenv SLURMD_NODENAME; done
        srun sh -c 'echo $SLURM_NODEID $SLURMD_NODENAME $SLURM_JOB_NODELIST' | sort";
    let list = "compute-2,compute-1,compute-3";
    assert_eq!(
        login.output_of("-N 3 -w compute-2 -x compute-0", script),
        format!(
            "{list} 1(x3) compute-[2,1,3]\ncompute-2\ncompute-1\ncompute-3\n\
             0 compute-2 {list}\n1 compute-1 {list}\n2 compute-3 {list}\n"
        )
    );
}

#[test]
fn a_step_fails_when_one_of_its_nodes_dies_and_leaves_nothing_when_its_job_dies() {
    let login = Login::on(Rack::up("--compute 2"));
    let script = "srun sh -c 'touch $SLURM_JOB_ID-$SLURM_PROCID; sleep 1000'";
    for victim in ["compute-1", "compute-0"] {
        let id = login.sbatch("-N 2 -w compute-0 --no-requeue", script);
        (0..2).for_each(|rank| login.wait_for_file(&format!("{id}-{rank}")));
        login.rack.kill(victim);
        assert_eq!(login.end_of(&id), "NODE_FAIL");
        wait_until("no job is left", || login.shell("squeue -h").is_empty());
        login.rack.cli(&format!("start {victim}")).succeeded();
    }
}

#[test]
fn tasks_die_with_a_killed_srun_and_never_take_a_part_of_its_input_for_the_whole() {
    let login = Login::up("--compute 2");
    let script = "mkfifo /tmp/input; exec 3<> /tmp/input; echo first >&3
        srun -l sh -c 'read line; touch began-$SLURM_PROCID; cat; touch finished' < /tmp/input 3>&- &
        until [ $(ls | grep -c began) = 3 ]; do sleep 0.05; done
        kill -KILL $!
        while pgrep -f 'touch finished' > /dev/null || [ $(squeue -h | wc -l) != 1 ]; do sleep 0.05; done";
    login.output_of("-N 2 -n 3", script);
    assert!(!login.path("finished").exists());
}

#[test]
fn a_node_is_not_drained_while_a_job_needs_it_for_its_steps() {
    let login = Login::up("--compute 2");
    let script =
        "set -e; touch began; until [ -e go ]; do sleep 0.1; done; srun printenv SLURMD_NODENAME | sort";
    let id = login.sbatch("-N 2 -w compute-0", script);
    login.wait_for_file("began");
    login.shell("splitkernel drain --no-wait compute-1");
    assert_eq!(login.rack.node("compute-1").state, "draining");
    login.shell("touch go; splitkernel drain compute-1");
    login.rack.kill("compute-1");
    assert_eq!(login.end_of(&id), "COMPLETED");
    assert_eq!(login.read(&format!("slurm-{id}.out")), "compute-0\ncompute-1\n");
}

#[test]
fn tasks_on_every_node_know_their_layout_their_index_and_what_was_exported() {
    let login = Login::up("--compute 2");
    let script = "echo $SLURM_TASKS_PER_NODE; srun sh -c 'echo $SPLITKERNEL_ARRAY_TASK_ID $A $B $C'";
    login.output_of(r#"-N 2 -n 3 -a 7 -o slurm-%A.out --export="ALL,'A=x,y',B=it's,C=he's""#, script);
    assert_eq!(login.read("slurm-1.out"), format!("2,1\n{}", "7 x,y it's he's\n".repeat(3)));
}

#[test]
fn a_step_with_a_terminal_is_refused_if_some_of_it_would_not_be_done() {
    let login = Login::up("");
    assert!(login.try_shell("srun --pty -n 2 touch ran").refusal().contains("only one task"));
    let script =
        "for options in '' '-n 1 -t 1' '-n 1 -o out'; do srun --pty $options touch ran 2> /dev/null; done
        srun --pty bash --norc && srun --pty -n 1 echo alone";
    assert!(login.output_of("-n 2", script).ends_with("alone\n"));
    assert!(!login.path("ran").exists());
}

#[test]
fn a_step_reaches_a_node_that_has_moved_to_another_address() {
    let login = Login::up("--compute 2");
    let address = login.rack.node("compute-1").address.replace("127.0.0.1", "127.0.0.2");
    login.rack.kill("compute-1");
    let _moved = sk_testkit::start(&mut login.rack.command(&format!("node compute-1 --address {address}")));
    wait_until("it has joined", || login.rack.node("compute-1").address == address);
    assert_eq!(login.output_of("-N 2 -w compute-0 --no-requeue", "srun echo here"), "here\nhere\n");
}

/// The drain could as well begin between a step's choice of the node and its start there.
#[test]
fn a_node_that_a_job_has_chosen_for_a_step_is_not_drained_before_that_job_ends() {
    let login = Login::up("--compute 3");
    let named = "srun -N 1 -n 1 -w compute-2 printenv SLURMD_NODENAME";
    let script = format!(
        "set -e; {named}; touch began; until [ -e go ]; do sleep 0.1; done
        {named}; srun printenv SLURMD_NODENAME | sort"
    );
    let id = login.sbatch("-N 2 -w compute-0", &script);
    login.wait_for_file("began");
    login.shell("splitkernel drain --no-wait compute-2");
    wait_until("it says why", || login.shell("splitkernel nodes").contains("job 1 needs it"));
    login.shell("touch go; splitkernel drain compute-2");
    login.rack.kill("compute-2");
    assert_eq!(login.end_of(&id), "COMPLETED");
    assert_eq!(login.read("slurm-1.out"), "compute-2\ncompute-2\ncompute-0\ncompute-1\n");
}

#[test]
fn a_drained_node_gets_no_step_when_the_next_ones_drain_begins() {
    let login = Login::up("--compute 3");
    let script =
        "set -e; touch began; until [ -e go ]; do sleep 0.1; done; srun printenv SLURMD_NODENAME | sort";
    let id = login.sbatch("-N 2 -w compute-0", script);
    login.wait_for_file("began");
    login.shell("splitkernel drain compute-2; splitkernel drain --no-wait compute-1; touch go");
    assert_eq!(login.end_of(&id), "COMPLETED");
    assert_eq!(login.read("slurm-1.out"), "compute-0\ncompute-1\n");
}

/// Neither node is among the job's own, which it would choose anyway.
#[test]
fn of_two_nodes_that_take_no_jobs_a_step_gets_the_one_whose_drain_waits_for_its_job() {
    let login = Login::up("--compute 4");
    let script = "set -e; srun -N 1 -n 1 -w compute-3 true; touch began; until [ -e go ]; do sleep 0.1; done
        timeout 60 srun -x compute-1 printenv SLURMD_NODENAME | sort";
    let id = login.sbatch("-N 2 -w compute-0", script);
    login.wait_for_file("began");
    login.shell("splitkernel drain compute-2; splitkernel drain --no-wait compute-3; touch go");
    assert_eq!(login.end_of(&id), "COMPLETED");
    assert_eq!(login.read(&format!("slurm-{id}.out")), "compute-0\ncompute-3\n");
}

#[test]
fn a_step_ends_although_its_caller_has_blocked_sigchld() {
    let script = "timeout -s KILL 60 env --block-signal=CHLD srun -l sleep 0.5; echo $?";
    assert_eq!(Login::up("").output_of("", script), "0\n");
}
