use super::Login;

#[test]
fn the_queue_the_accounts_and_the_nodes_print_in_slurms_formats() {
    let login = Login::up("--compute 2");
    login.sbatch("-J fit -a 0-4%1 -t 90 -A lab -w compute-1", "touch started; sleep 1000");
    let later = login.sbatch("-J later -d afterany:5", "exit 3");
    login.wait_for_file("started");
    let words = |line: &str| -> Vec<String> {
        login.shell(line).lines().map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ")).collect()
    };
    let queue = words("squeue --me");
    assert_eq!(
        queue[..3],
        [
            "JOBID PARTITION NAME USER ST TIME NODES NODELIST(REASON)",
            "5_[1-4] rack fit root PD 0:00 1 (JobArrayTaskLimit)",
            "6 rack later root PD 0:00 1 (Dependency)"
        ]
    );
    assert_eq!(login.shell("squeue -h -t R -o '%i|%.5j|%2T|%l|%a|%N'"), "5_0|  fit|RU|1:30:00|lab|compute-1");
    assert_eq!(words("squeue -hr -n fit -S -K -O ArrayTaskID"), ["4", "3", "2", "1", "0"]);
    assert_eq!(
        words("sinfo -h"),
        ["rack* up infinite 1 idle compute-0", "rack* up infinite 1 mix compute-1"]
    );
    assert_eq!(login.shell("sinfo -h -o '%P %F %N'"), "rack* 1/1/0/2 compute-[0-1]");
    assert_eq!(login.shell("scontrol show hostnames 'compute-[0-1]'"), "compute-0\ncompute-1");
    assert!(login.shell("scontrol show job 6").contains("JobState=PENDING Reason=Dependency"));
    let deadline = format!("EndTime={}", login.shell("squeue -h -t R -o %e"));
    assert!(login.shell("scontrol show job 5_0").contains(&deadline), "{deadline}");

    login.shell("scancel '5_[3-4]'; scancel -t PD -n fit");
    assert_eq!(words("squeue -h -o %i"), ["6", "5_0"]);
    login.shell("scancel -A lab");
    login.end_of(&later);
    assert_eq!(login.shell("squeue -h -j 6"), "");
    assert_eq!(
        login.try_shell("sacct -X -j 6").succeeded(),
        "JobID           JobName  Partition    Account  AllocCPUS      State ExitCode \n\
         ------------ ---------- ---------- ---------- ---------- ---------- -------- \n\
         6                 later       rack                     1     FAILED      3:0 \n"
    );
    assert_eq!(
        login.shell("sacct -XP -j 5_1,6 -s CA -S now-1hour -o jobid,JobIDRaw,Start"),
        "JobID|JobIDRaw|Start\n5_1|2|None"
    );
    assert_eq!(login.shell("sacct -n -j 999; sacct -n -E 2020-01-01 -S 2019-01-01"), "");
    for wrong in
        ["squeue -j 999", "scancel 999", "scancel", "squeue -o %z", "sacct -o Colour", "squeue -t LOST"]
    {
        login.try_shell(wrong).refusal();
    }
}

#[test]
fn every_kind_of_dependency_starts_or_cancels_its_job() {
    let login = Login::up("");
    let first =
        login.sbatch("-J first -a 0-1", "until [ -e go ]; do sleep 0.1; done; exit $SLURM_ARRAY_TASK_ID");
    let expected = [
        (format!("-d after:{first}"), "COMPLETED"),
        (format!("-d afterany:{first}"), "COMPLETED"),
        (format!("-d afterok:{first}"), "CANCELLED"),
        (format!("-d afterok:{first}_0"), "COMPLETED"),
        (format!("-d afternotok:{first}"), "COMPLETED"),
        (format!("-d afternotok:{first}_0"), "CANCELLED"),
        (format!("-d 'afterok:{first}_1?afterok:{first}_0'"), "COMPLETED"),
        (format!("-d aftercorr:{first} -a 0-1"), "COMPLETED\nCANCELLED"),
        ("-d singleton -J first".into(), "COMPLETED"),
    ];
    let jobs = expected.map(|(options, state)| (login.sbatch(&options, "true"), options, state));
    assert!(login.shell("squeue -hr -o %r").matches("Dependency").count() >= 9);
    login.shell("touch go");
    for (id, options, state) in jobs {
        assert_eq!(login.end_of(&id), state, "{options}");
    }
    // A script that submits must not fail only because it was slow.
    assert_eq!(login.end_of(&login.sbatch(&format!("-d afterok:{first}"), "true")), "CANCELLED");
}
