//! `sacct` and `sstat` give each step a line, with its own figures.

use sk_testkit::wait_until;

use super::Login;

/// Fills so many MiB. With a second number, it then spends so many seconds of CPU time.
pub const FILL: &str = r#"import sys, time
heap = bytearray(b'x') * (int(sys.argv[1]) << 20)
began = time.process_time()
while time.process_time() - began < float(sys.argv[2] if sys.argv[2:] else 0): pass
"#;

fn login_with_fill(options: &str) -> Login {
    let login = Login::up(options);
    std::fs::write(login.path("fill.py"), FILL).unwrap();
    login
}

fn peaks_in_mib(login: &Login, command: &str) -> Vec<u64> {
    let peaks = login.shell(&format!("{command} -nP --noconvert -o MaxRSS"));
    peaks.lines().map(|bytes| bytes.parse::<u64>().unwrap() >> 20).collect()
}

#[test]
fn each_step_has_its_own_end_and_peak_though_its_pages_were_evicted() {
    let login = login_with_fill("--compute 1");
    let script = "python3 fill.py 60
        srun python3 fill.py 160
        srun -J small python3 fill.py 20 0.3
        srun sh -c 'exit 3'
        srun sh -c 'kill $$'
        srun -t 0:01 sleep 1000
        srun ./missing
        true";
    let job = login.sbatch("--mem=400M --cache=64M -J all", script);
    assert_eq!(login.end_of(&job), "COMPLETED");
    assert_eq!(
        login.shell("sacct -nP -o JobID,JobName,State,ExitCode,ReqMem"),
        "1|all|COMPLETED|0:0|400M\n1.batch|batch|COMPLETED|0:0|\n1.0|python3|COMPLETED|0:0|\n1.1|small|COMPLETED|0:0|\n\
         1.2|sh|FAILED|3:0|\n1.3|sh|CANCELLED|0:15|\n1.4|sleep|TIMEOUT|0:15|\n1.5|missing|FAILED|1:0|"
    );
    let peaks = peaks_in_mib(&login, "sacct -j 1.batch,1.0,1.1");
    for (peak, least) in peaks.iter().zip([60, 160, 20]) {
        assert!((least..least + 40).contains(peak), "{peaks:?}");
    }
    let accounts: serde_json::Value = serde_json::from_str(&login.shell("sacct --json -j 1.1")).unwrap();
    let (step, _) = accounts["jobs"][0]["steps"].as_array().unwrap().split_first().unwrap();
    let [seconds, microseconds] =
        ["seconds", "microseconds"].map(|unit| step["time"]["total"][unit].as_u64().unwrap());
    assert!(step["step"]["id"] == "1.1" && seconds * 1_000_000 + microseconds >= 290_000, "{step}");
    assert_eq!(login.shell("sacct -nPX -o JobID"), "1");
}

#[test]
fn a_tasks_peak_is_the_sum_of_its_processes_and_outlasts_a_move_and_the_death_of_its_srun() {
    let login = Login::up("--compute 2");
    let hold = r#"python3 -c "import time; heap = bytearray(b'x') * (50 << 20); time.sleep(1000)""#;
    std::fs::write(login.path("pair.sh"), format!("{hold} | {hold}")).unwrap();
    let job = login.sbatch("--mem=400M", "srun true; srun sh pair.sh; srun true; touch done; sleep 1000");
    wait_until("both processes count", || {
        let peak = login.try_shell("sstat -nP --noconvert -j 1.1 -o MaxRSS").stdout;
        peak.trim().parse::<u64>().is_ok_and(|bytes| bytes >= 100 << 20)
    });
    login.shell(&format!("splitkernel move {job}"));
    assert_eq!(login.shell("sstat -anP -j 1 -o JobID"), "1.batch\n1.1");

    login.shell("srun --jobid 1 --overlap sh -c 'pkill -KILL -o -x srun'");
    login.wait_for_file("done");
    wait_until("the step counts as killed", || login.shell("sacct -nP -j 1.1 -o State") == "CANCELLED");
    login.shell("scancel 1");
    login.end_of(&job);
    assert_eq!(login.shell("sacct -nP -j 1.0,1.1 -o State"), "COMPLETED\nCANCELLED");
    assert!(peaks_in_mib(&login, "sacct -j 1.1")[0] >= 100);
}

#[test]
fn a_step_has_the_figures_of_all_its_nodes() {
    let login = login_with_fill("--compute 2");
    let script = "srun sh -c 'python3 fill.py $((20 + 100 * SLURM_PROCID))'\nsrun -N1 -n1 -w compute-1 true";
    login.output_of("-N2 -w compute-0,compute-1 --mem=300M", script);
    let lines = login.shell("sacct -nP -j 1.batch,1.0,1.1 -o JobID,NTasks,NNodes,NodeList");
    assert_eq!(lines, "1.batch|1|1|compute-0\n1.0|2|2|compute-[0-1]\n1.1|1|1|compute-1");
    let sizes = login.shell("sacct -nP --noconvert -j 1.0 -o MaxRSS,AveRSS");
    let [largest, mean] = [0, 1].map(|at| sizes.split('|').nth(at).unwrap().parse::<u64>().unwrap() >> 20);
    assert!((120..160).contains(&largest) && (70..110).contains(&mean), "{sizes}");
}

#[test]
fn sacct_says_how_many_steps_have_no_record() {
    let login = Login::up("--compute 1");
    login.shell("sbatch -W -a 7 --wrap 'for step in $(seq 18); do srun true; done'");
    let listed = login.try_shell("sacct -nP -o JobID");
    assert!(listed.stderr.contains("job 1_7's last 2 steps have no record"), "{}", listed.stderr);
    assert!(listed.succeeded().ends_with("1_7.14\n1_7.15\n"));
}
