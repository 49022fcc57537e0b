//! The tasks, CPUs and nodes that a step gets, and what it is told of them.

use std::fs;

use super::{Login, sorted};
use crate::reproductions::assert_holds_with;

#[test]
fn a_steps_tasks_are_told_its_own_name_and_tasks_per_node() {
    let script = "srun -n 2 --ntasks-per-node=1 -J own sh -c 'echo $SLURM_NTASKS_PER_NODE $SLURM_JOB_NAME'
        srun -n 1 -N 1 sh -c 'echo $SLURM_NTASKS_PER_NODE $SLURM_JOB_NAME'";
    let output = Login::up("--compute 2").output_of("-N 2 --ntasks-per-node=2 -J jobs --mem 128M", script);
    assert_eq!(output, "1 own\n1 own\n2 jobs\n");
}

#[test]
fn a_tasks_hostname_variable_names_its_own_node() {
    let output =
        Login::up("--compute 2").output_of("-N 2 --mem 128M", "HOSTNAME=stale srun printenv HOSTNAME");
    assert_eq!(sorted(&output), ["compute-0", "compute-1"]);
}

#[test]
fn each_node_of_an_exclusive_job_counts_with_its_own_cpus() {
    assert_holds_with("exclusive_job_takes_every_node_for_the_size_of_its_first", &[]);
}

#[test]
fn a_task_of_an_exclusive_job_may_use_all_its_nodes_cpus_unless_it_asks_for_fewer() {
    let login = Login::up("--compute 2");
    fs::write(login.path("spare.sh"), "echo $((SLURM_CPUS_ON_NODE - $(nproc)))").unwrap();
    let script = "srun sh spare.sh; srun -c 1 nproc; srun --exact nproc";
    assert_eq!(login.output_of("-N 2 --exclusive --mem 128M", script), "0\n0\n1\n1\n1\n1\n");
    assert_eq!(login.shell("srun -N 2 --exclusive --mem 128M sh spare.sh"), "0\n0");
}

#[test]
fn two_small_steps_that_need_each_other_get_a_node_each() {
    let login = Login::up("--compute 2");
    fs::write(login.path("meet.sh"), "touch $1; until [ -e a -a -e b ]; do sleep 0.1; done; hostname")
        .unwrap();
    let script = "srun -N1 -n1 sh meet.sh a & srun -N1 -n1 sh meet.sh b; wait
        for step in 1 2 3 4 5; do srun -N1 -n1 sh -c 'mkdir /tmp/turn && sleep 0.3 && rmdir /tmp/turn' & done; wait
        srun -N1 -n1 hostname";
    let output = login.output_of("-N 2 -n 2 -w compute-0 --mem 256M", script);
    assert_eq!(sorted(&output), ["compute-0", "compute-0", "compute-1"]);
}

#[test]
fn srun_looks_for_a_program_in_the_working_folder_last() {
    let login = Login::up("--compute 2");
    login.shell("printf '#!/bin/sh\\necho ours\\n' | tee a.out > echo; chmod +x a.out echo");
    assert_eq!(
        login.output_of("-N 2 --mem 128M", "srun a.out; srun -N1 -n1 echo usual"),
        "ours\nours\nusual\n"
    );
}

#[test]
fn a_step_may_need_more_descriptors_than_its_tasks_may_have() {
    let script = "ulimit -S -n 40; srun -N1 --overcommit -n 12 sh -c 'ulimit -n'";
    assert_eq!(Login::up("--compute 1").output_of("--mem 256M", script), "40\n".repeat(12));
}

#[test]
fn a_step_outside_its_jobs_nodes_may_grow_as_its_job_may() {
    let script = r#"srun -w compute-1 /usr/bin/python3 -c "print(len(b'x' * (150 << 20)) >> 20)""#;
    assert_eq!(Login::up("--compute 2").output_of("-w compute-0 --mem 64M --mem-max 400M", script), "150\n");
}

#[test]
fn a_step_fails_if_any_of_its_processes_is_killed_for_memory_and_its_neighbour_does_not() {
    let login = Login::up("--compute 2");
    fs::write(login.path("stage.sh"), "tail /dev/zero | sort > /dev/null").unwrap();
    let script = "srun --overlap sh -c 'touch began.$SLURM_PROCID; until [ -e go ]; do sleep 0.1; done' &
        until [ -e began.0 -a -e began.1 ]; do sleep 0.1; done
        for node in compute-0 compute-1; do srun --overlap -N1 -n1 -w $node sh stage.sh; echo $? >> codes; done
        touch go; wait $!; echo $? >> codes";
    let job = login.sbatch("-N 2 --mem 128M", script);
    assert_eq!((&*login.end_of(&job), &*login.read("codes")), ("OUT_OF_MEMORY", "137\n137\n0\n"));
    assert_eq!(login.shell("sacct -nP -j 1.0,1.1,1.2 -o State"), "COMPLETED\nOUT_OF_MEMORY\nOUT_OF_MEMORY");
}

#[test]
fn a_step_does_not_wait_for_ever_for_a_node_that_has_come_back_too_small() {
    let login = Login::up("--compute 2");
    let script = "touch began; until [ -e go ]; do sleep 0.1; done; srun true";
    let job = login.sbatch("-N 2 -w compute-0 --mem 500M --cache 400M --no-requeue", script);
    login.wait_for_file("began");
    login.rack.kill("compute-1");
    let mut config = login.rack.config();
    config.nodes.get_mut(&"compute-1".parse().unwrap()).unwrap().capacity = Some("256M".parse().unwrap());
    fs::write(login.rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    login.rack.start("compute-1");
    login.shell("touch go");
    assert_eq!(login.end_of(&job), "NODE_FAIL");
}
