//! `salloc`, the options that end a step early, and the forms that a site's scripts and monitoring send every day.

use serde_json::Value;
use sk_testkit::wait_until;

use super::{Login, sorted};

#[test]
fn salloc_runs_one_command_whose_steps_use_all_its_nodes() {
    let login = Login::up("--compute 2");
    let ran = login.try_shell(
        "SALLOC_MEM_PER_NODE=100 salloc -N2 sh -c 'echo $SLURM_MEM_PER_NODE; srun hostname; exit 4'",
    );
    assert_eq!((sorted(&ran.stdout), ran.status.code()), (vec!["100", "compute-0", "compute-1"], Some(4)));
    assert_eq!(ran.stderr, "salloc: Granted job allocation 1\n");
    assert_eq!(login.shell("echo 'echo ${SLURM_STEP_ID-no} step' | SHELL=/bin/bash salloc -Q"), "no step");
}

#[test]
fn an_allocation_without_a_shell_takes_steps_and_keeps_impatient_jobs_out() {
    let login = Login::up("--compute 1");
    assert_eq!(
        login.shell("salloc --no-shell --exclusive --mem=100M 2>&1"),
        "salloc: Granted job allocation 1"
    );
    assert_eq!(login.shell("srun --jobid 1 printenv SLURM_JOB_ID"), "1");
    for line in ["salloc -I --exclusive touch ran", "srun -I1 --exclusive touch ran"] {
        assert!(login.try_shell(line).stderr.contains("--immediate has run out"), "{line}");
    }
    assert_eq!(login.shell("squeue -h -o %i; scancel 1"), "1");
    assert_eq!(login.shell("srun --mem=100M echo -I1"), "-I1");
    assert!(!login.path("ran").exists());
}

#[test]
fn wait_and_immediate_end_a_step_early() {
    let login = Login::up("--compute 2");
    let script = r#"
        for quick in 0 1; do
            srun -W 1 sh -c "[ \$SLURM_PROCID = $quick ] || exec sleep 1000" 2>/dev/null; echo $?
        done
        srun -W 1000 true; echo $?
        srun sh -c 'touch busy; exec sleep 1000' &
        until [ -e busy ]; do sleep 0.1; done
        srun --immediate=1 true; echo $?"#;
    let output = login.output_of("-N2 --mem=100M", script);
    let refusal = "splitkernel: other steps use the job's CPUs, and --immediate has run out";
    assert!(output.starts_with(&format!("137\n137\n0\n{refusal}\n1\n")), "{output}");
}

#[test]
fn a_job_with_mem_0_grows_as_it_needs_and_mincpus_gives_cpus() {
    let login = Login::up("--compute 1");
    let config = login.rack.dir().join("rack.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    std::fs::write(config, format!("{text}\n[jobs]\nmemory_per_cpu = \"32M\"\n")).unwrap();
    let script = r#"srun --mem=0 python3 -c "print(len(bytearray(b'x') * (150 << 20)) >> 20)"; nproc"#;
    assert_eq!(login.output_of("--mem=0 --mincpus=2", script), "150\n2\n");
}

#[test]
fn monitoring_reads_jobs_nodes_scripts_and_accounts() {
    let login = Login::up("--compute 1");
    login.shell("splitkernel shares set --account open --shares 2; splitkernel shares set --account closed --members 1001");
    let job = login.sbatch("--hold --mem=64M -t 90 -A open -J 'a\"b'", "echo secret");
    let json = |line: &str| serde_json::from_str::<Value>(&login.shell(line)).unwrap();
    let queued = &json("squeue --json")["jobs"][0];
    assert_eq!((&queued["name"], &queued["job_state"][0]), (&"a\"b".into(), &"PENDING".into()));
    assert_eq!(
        (&queued["time_limit"]["number"], &queued["memory_per_node"]["number"]),
        (&90.into(), &64.into())
    );
    assert_eq!(json("sacct --json")["jobs"][0]["state"]["reason"], "JobHeldUser");
    assert_eq!(json("sinfo --json")["sinfo"][0]["nodes"]["nodes"][0], "compute-0");

    let line = login.shell("sacct -nP -o SubmitLine");
    assert_eq!(line, "sbatch --parsable --hold --mem=64M -t 90 -A open -J a\"b job.sh");
    assert!(login.shell("sacct -P -o ALL").contains(&line));
    assert_eq!(
        login.shell("sinfo -h -O AllocMem; scontrol show hostlist a1,a2,b").replace(' ', ""),
        "0\na[1-2],b"
    );

    login.shell(&format!("scontrol write batch_script {job}; cmp slurm-{job}.sh job.sh"));
    let stranger = login.rack.account(1001);
    assert!(!stranger.cli(&format!("scontrol write batch_script {job} -")).stdout.contains("secret"));
    login.shell(&format!("scancel {job}"));
    wait_until("the script is gone", || {
        login.try_shell("scontrol write batch_script 1 -").stderr.contains("has ended")
    });

    assert_eq!(login.shell("sacctmgr -nP show account format=Account"), "closed\nopen");
    let pairs = "sacctmgr -nP -s list user 1001 format=account,user";
    assert_eq!(stranger.cli(pairs).succeeded(), "closed|1001\nopen|1001\n");
    assert_eq!(
        login.shell("sacctmgr -nP show assoc where user=root format=account,qos"),
        "open|low,normal,urgent"
    );
    assert_eq!(login.shell("sacctmgr -nP show qos normal format=name,maxwall"), "normal|");
    assert!(login.try_shell("sacctmgr add account new").refusal().contains("shares set"));
}
