//! Other people's tools, unpatched, each running a small workflow through Slurm's commands.

use std::fs;

use sk_testkit::Rack;

use super::Login;

/// Made by `workloads/setup`.
const VENV: &str = "/opt/splitkernel-workloads/slurm-clients";
/// These two are installed by `scripts/setup --tests`.
const OPEN_MPI: &str = "/opt/splitkernel-workloads/openmpi";
const CROMWELL: &str = "/opt/splitkernel-workloads/cromwell/share/cromwell/cromwell.jar";

fn run(login: &Login, name: &str, text: &str, line: &str) -> String {
    fs::write(login.path(name), text).unwrap();
    login.shell(&format!(". {VENV}/bin/activate; {line}"))
}

#[test]
fn snakemake_runs_a_workflow_with_its_slurm_executor() {
    let login = Login::up("");
    login.shell("splitkernel shares set --account lab --members root");
    let line = "snakemake --executor slurm --jobs 2 --slurm-init-seconds-before-status-checks 1 --seconds-between-status-checks 1 \
                --slurm-efficiency-report --default-resources slurm_account=lab";
    run(&login, "Snakefile", include_str!("Snakefile"), line);
    assert_eq!(login.read("total.txt"), "5050 in a job\n20100 in a job\n");
    assert_eq!(login.shell("sacct -nPX -o State,ReqMem"), ["COMPLETED|800M"; 3].join("\n"));
    let read = "import csv, sys; print(*(row['Memory Usage (%)'] for row in csv.DictReader(sys.stdin)))";
    let shares = login.shell(&format!(r#"cat efficiency_report_*.csv | python3 -c "{read}""#));
    // Each step is Snakemake itself, which takes some 70M.
    let is_likely = |share: &str| (3.0..30.0).contains(&share.parse::<f64>().unwrap());
    assert_eq!(shares.split(' ').filter(|it| is_likely(it)).count(), 3, "{shares}");
}

#[test]
fn reportseff_gives_the_share_of_its_memory_that_a_job_used() {
    let login = Login::up("--compute 1");
    fs::write(login.path("fill.py"), super::step_records::FILL).unwrap();
    for script in ["python3 fill.py 200", "srun python3 fill.py 100; exit 1"] {
        login.end_of(&login.sbatch("--mem=400M", script));
    }
    let report = login.shell(&format!("{VENV}/bin/reportseff --parsable --format State,MemEff 1 2"));
    for (line, (state, least)) in report.lines().skip(1).zip([("COMPLETED", 50.0), ("FAILED", 25.0)]) {
        let share: f64 = line.strip_prefix(state).unwrap().trim_matches(['|', '%']).parse().unwrap();
        assert!((least..least + 10.0).contains(&share), "{report}");
    }
    assert_eq!(report.lines().count(), 3, "{report}");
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

#[test]
fn open_mpi_starts_a_rank_for_each_task_on_one_node_and_on_several() {
    // In a network of its own, `mpirun` can reach nothing else. Its daemons refuse loopback, so they get an interface.
    sk_test_sys::tunnel::unshare_network().unwrap();
    for line in
        ["link set lo up", "tuntap add own mode tun", "address add 192.0.2.1/24 dev own", "link set own up"]
    {
        sk_testkit::finish(std::process::Command::new("ip").args(line.split(' '))).succeeded();
    }
    let login = Login::up("--compute 2");
    fs::write(login.path("sum.c"), include_str!("with_mpi.c")).unwrap();
    login.shell(&format!("OMPI_CC=cc {OPEN_MPI}/bin/mpicc -Wl,--allow-shlib-undefined sum.c -o sum"));
    // The test's CPUs may be two threads of one core.
    let mpirun = "mpirun --allow-run-as-root --bind-to none";
    let output = login.output_of("-n 2", &format!("{OPEN_MPI}/bin/{mpirun} ./sum"));
    assert_eq!(super::sorted(&output), ["rank 0 of 2 has 3", "rank 1 of 2 has 3"]);

    let output =
        login.output_of("-N 2", &format!("{OPEN_MPI}/bin/{mpirun} sh -c 'echo $(hostname) $(./sum)'"));
    let ranks = Vec::from_iter(super::sorted(&output).into_iter().map(|line| (&line[..9], &line[17..])));
    assert_eq!(ranks, [("compute-0", "of 2 has 3"), ("compute-1", "of 2 has 3")], "{output}");
}

#[test]
fn batchtools_maps_a_function_over_jobs_and_kills_one() {
    let login = Login::up("--compute 1");
    let output = run(&login, "workflow.R", include_str!("with_batchtools.R"), "Rscript workflow.R");
    assert_eq!(output, "TRUE 1 4\nkilled 1");
    sk_testkit::wait_until("the last job has ended", || login.shell("squeue -h").is_empty());
    assert_eq!(login.shell("sacct -nPX -o State"), "COMPLETED\nCOMPLETED\nCANCELLED by 0");
}

#[test]
fn cromwell_runs_a_workflow_with_its_slurm_backend() {
    let login = Login::up("--compute 1");
    // Its own settings for logs name services elsewhere. These only show why a workflow has failed.
    let logging = r#"<configuration>
        <appender name="errors" class="ch.qos.logback.core.ConsoleAppender">
            <target>System.err</target> <encoder><pattern>%d %m%n</pattern></encoder>
        </appender>
        <root level="INFO"><appender-ref ref="errors"/></root>
    </configuration>"#;
    fs::write(login.path("quiet.xml"), logging).unwrap();
    fs::write(login.path("slurm.conf"), include_str!("cromwell.conf")).unwrap();
    let line = format!(
        "java -XX:TieredStopAtLevel=1 -Dlogback.configurationFile=quiet.xml -Dconfig.file=slurm.conf -jar {CROMWELL} run workflow.wdl"
    );
    let output = run(&login, "workflow.wdl", include_str!("workflow.wdl"), &line);
    assert!(output.contains(r#""squares.results": [9, 16]"#), "{output}");
    assert_eq!(login.shell("sacct -nPX -o ReqMem,Timelimit"), ["200M|00:10:00"; 2].join("\n"));
}
