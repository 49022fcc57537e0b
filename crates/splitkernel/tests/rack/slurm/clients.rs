//! Other people's tools, unpatched, each running a small workflow through Slurm's commands.

use std::fs;

use sk_testkit::Rack;

use super::Login;

/// Made by `workloads/setup`.
const VENV: &str = "/opt/splitkernel-workloads/slurm-clients";

fn run(login: &Login, name: &str, text: &str, line: &str) -> String {
    fs::write(login.path(name), text).unwrap();
    login.shell(&format!(". {VENV}/bin/activate; {line}"))
}

#[test]
fn snakemake_runs_a_workflow_with_its_slurm_executor() {
    let login = Login::up("");
    let line = "snakemake --executor slurm --jobs 2 --slurm-init-seconds-before-status-checks 1 --seconds-between-status-checks 1";
    run(&login, "Snakefile", include_str!("Snakefile"), line);
    assert_eq!(login.read("total.txt"), "5050 in a job\n20100 in a job\n");
    assert_eq!(login.shell("sacct -nP -o State,ReqMem"), ["COMPLETED|800M"; 3].join("\n"));
}

#[test]
fn submitit_runs_arrays_and_tasks_and_resumes_from_a_checkpoint() {
    let login = Login::up("--compute 2");
    let output = run(&login, "workflow.py", include_str!("with_submitit.py"), "python workflow.py");
    assert_eq!(output, "[0, 1, 4]\n[(0, 0), (1, 1)]\nresumed at 41\nCANCELLED");
}

/// This rack is outside `/tmp`, so the paths of its files reach the jobs in another way.
#[test]
fn dask_jobqueue_starts_workers_computes_and_cancels_them() {
    let rack = Rack::empty_in("/var/cache");
    rack.cli("up").succeeded();
    let login = Login::on(rack);
    assert_eq!(
        run(&login, "workflow.py", include_str!("with_dask.py"), "python workflow.py"),
        "328350 ['1', '2']"
    );
    sk_testkit::wait_until("the workers are gone", || login.shell("squeue -h").is_empty());
}
