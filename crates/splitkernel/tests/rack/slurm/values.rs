//! An option, value or variable of Slurm's means what it does there, or is refused.

use super::{Login, sorted};

#[test]
fn a_bare_size_counts_megabytes_however_large_it_is() {
    let login = Login::up("");
    login.script("#SBATCH --mem=2097152\ntrue");
    for line in
        ["srun --mem=2097152 true", "sbatch --mem-per-cpu=2097152 --wrap true", "splitkernel submit job.sh"]
    {
        assert!(login.try_shell(line).refusal().contains("2T"), "{line}");
    }
    login.shell("splitkernel run --mem 67108864 -- true");
}

#[test]
fn what_would_be_taken_for_something_else_is_refused_by_name() {
    let login = Login::up("");
    let job = login.sbatch("--mem=64M", "sleep 1000");
    login.script("#PBS -t 1-10\ntrue");
    let lines = [
        ("srun --multi-prog true", "--multi-prog cannot"),
        ("srun -n2 --input=0 true", "task 0"),
        ("srun -n1 true : -n1 false", "heterogeneous"),
        ("srun -m arbitrary true", "arbitrary"),
        ("srun -N1 --cores-per-socket=2 true", "number of tasks"),
        ("sbatch --deadline=now --wrap true", "--deadline"),
        ("sbatch -N1 -n2 --ntasks-per-node=1 --wrap true", "--ntasks-per-node"),
        ("SBATCH_GPUS_PER_NODE=1 sbatch --wrap true", "--gpus-per-node"),
        ("sbatch job.sh", "#PBS"),
        ("scancel -M another ID", "another"),
        ("SCANCEL_QOS=gold scancel ID", "--qos"),
        ("sinfo -t idle+drain", "idle+drain"),
        ("sinfo -o %all", "%all"),
    ];
    for (line, cause) in lines {
        let refusal = login.try_shell(&line.replace("ID", &job)).refusal().to_owned();
        assert!(refusal.contains(cause), "{line}: {refusal}");
    }
    assert_eq!(login.shell("squeue -h -o %i"), job);
}

#[test]
fn srun_takes_options_from_its_environment() {
    let login = Login::up("");
    let output =
        login.shell("SLURM_NTASKS=2 SLURM_LABELIO=1 SLURM_MEM_PER_NODE=100 srun printenv SLURM_MEM_PER_NODE");
    assert_eq!(sorted(&output), ["0: 100", "1: 100"]);
    assert_eq!(login.shell("SLURM_NTASKS=2 srun -n1 --mem=64M echo once"), "once");
    let script = "SLURM_NTASKS=1 srun echo changed; srun -N1 echo each; SRUN_OUTPUT=step srun -n1 echo filed";
    assert_eq!(login.output_of("--ntasks-per-node=2 --mem=128M", script), "changed\neach\neach\n");
    assert_eq!(login.read("step"), "filed\n");
}

#[test]
fn scancel_keeps_to_the_filters_in_its_environment() {
    let login = Login::up("");
    let running = login.sbatch("--mem=64M", "touch begun; sleep 1000");
    login.sbatch(&format!("--mem=64M -d {running}"), "true");
    login.wait_for_file("begun");
    login.shell("SCANCEL_STATE=PENDING scancel --me");
    assert_eq!(login.shell("squeue -h -o '%i %T'"), format!("{running} RUNNING"));
    assert_eq!(login.shell("sinfo -h -t alloc -o %N"), "compute-0");
}

#[test]
fn the_names_of_streams_mean_what_they_do_under_slurm() {
    let login = Login::up("");
    login.shell(
        "sbatch -W -a 11,12 -o out-%b-%r --wrap 'echo $SLURM_ARRAY_TASK_ID'; sbatch -W -o none --wrap pwd",
    );
    assert_eq!(login.shell("echo in | srun -i 0 -o all cat; cat out-1-0 out-2-0"), "in\n11\n12");
    assert_eq!(login.shell("ls"), "out-1-0\nout-2-0");
    assert_eq!(login.output_of("", "echo kept; srun -o step -e all sh -c 'echo error >&2'"), "kept\nerror\n");
}

#[test]
fn the_later_item_of_an_export_wins() {
    let login = Login::up("");
    assert_eq!(
        login.shell("A=old B=old srun --export=A=new,C=new,ALL,B=new printenv A B C"),
        "old\nnew\nnew"
    );
}

#[test]
fn slurms_commands_give_slurms_version() {
    let login = Login::up("");
    let versions =
        login.shell("for name in sbatch srun squeue scancel sacct sinfo scontrol; do $name -V; done | uniq");
    assert_eq!(versions, "slurm 24.05.0");
}

#[test]
fn a_variable_for_an_option_is_set_only_if_slurm_would_set_it() {
    let login = Login::up("--compute 1");
    let echo =
        "echo ${SLURM_CPUS_PER_TASK-no} ${SLURM_NTASKS-no} ${SLURM_NPROCS-no} ${SLURM_MEM_PER_NODE-no}";
    let script = format!("{echo}; srun sh -c '{echo}'; srun -c1 sh -c '{echo}'");
    for (options, expected) in [
        ("--mem=64M", "no no no 64\nno 1 1 64\n1 1 1 64\n"),
        ("--mem-per-cpu=64M -c2 -n1", "2 1 1 no\n2 1 1 no\n1 1 1 no\n"),
        ("--mem=64M --ntasks-per-node=1", "no 1 1 64\nno 1 1 64\n1 1 1 64\n"),
    ] {
        assert_eq!(login.output_of(options, &script), expected, "{options}");
    }
    assert_eq!(login.shell(&format!("srun --mem=64M sh -c '{echo}'")), "no 1 1 64");
    assert_eq!(login.shell(&format!("srun --mem-per-cpu=64M -c1 sh -c '{echo}'")), "1 1 1 no");
    let threads =
        "test ${SLURM_CPUS_PER_TASK:-$SLURM_CPUS_ON_NODE} = $(nproc) -a $SLURM_TASKS_PER_NODE = $(nproc)";
    login.output_of("--mem=64M --exclusive", threads);
}

#[test]
fn options_that_contradict_each_other_are_refused_and_a_variable_yields() {
    let login = Login::up("--compute 1");
    login.script("#SBATCH --mem=64M\n#SBATCH --mem-per-cpu=80M\ntrue");
    for (line, cause) in [
        ("sbatch job.sh", "--mem-per-cpu"),
        ("sbatch --mem-per-cpu=80M --mem=64M --wrap true", "--mem-per-cpu"),
        ("SLURM_MEM_PER_CPU=80 SLURM_MEM_PER_NODE=64 srun true", "--mem-per-cpu"),
        ("sbatch --exclusive --oversubscribe --wrap true", "--oversubscribe"),
        ("srun --exclusive --overlap true", "--overlap"),
        ("sbatch -w compute-0 -x compute-0 --wrap true", "is excluded"),
    ] {
        let refusal = login.try_shell(line).refusal().to_owned();
        assert!(refusal.contains(cause), "{line}: {refusal}");
    }
    login.script("#SBATCH --mem=64M -o out\necho $SLURM_MEM_PER_NODE");
    login.shell("SBATCH_MEM_PER_CPU=80 sbatch --wait job.sh");
    assert_eq!(login.read("out"), "64\n");
    let line =
        "SLURM_OVERLAP=1 SLURM_MEM_PER_CPU=80 srun --exclusive -O --mem=64M printenv SLURM_MEM_PER_NODE";
    assert_eq!(login.shell(line), "64");
}

#[test]
fn sacct_gives_slurms_forms_for_a_job_that_has_not_run() {
    let login = Login::up("--compute 1");
    let fields = |job: &str, names: &str| login.shell(&format!("sacct -nPX -j {job} -o {names}"));
    let job = login.sbatch("--mem=64M -o /usr/out", "true");
    assert_eq!(login.end_of(&job), "FAILED");
    assert_eq!(fields(&job, "TotalCPU,UserCPU,SystemCPU"), "00:00:00|00:00:00|00:00:00");
    let job = login.sbatch("--mem=64M --hold", "true");
    let names = "Start,TotalCPU,AllocCPUS,ReqCPUS,Planned";
    assert_eq!(fields(&job, names), "Unknown|00:00:00|0|1|00:00:00");
    login.shell(&format!("scancel {job}"));
    assert_eq!(fields(&job, names), "None|00:00:00|0|1|00:00:00");
}

#[test]
fn only_sacct_names_who_cancelled_a_job_and_takes_128_off_a_high_exit_code() {
    let login = Login::up("--compute 1");
    let [failed, cancelled] = ["", "--hold"].map(|options| login.sbatch(options, "exit 137"));
    let dependent = login.sbatch(&format!("-d afterok:{cancelled}"), "true");
    login.shell(&format!("scancel {cancelled}"));
    [&failed, &dependent].iter().for_each(|job| _ = login.end_of(job));
    assert_eq!(login.shell("sacct -nPX -o State,ExitCode"), "FAILED|9:0\nCANCELLED by 0|0:0\nCANCELLED|0:0");
    assert_eq!(login.shell(&format!("sacct -nX -j {cancelled} -o State")), "CANCELLED+");
    assert_eq!(login.shell(&format!("squeue -h -t all -j {cancelled} -o %T")), "CANCELLED");
    assert!(login.shell(&format!("scontrol show job {failed}")).contains("ExitCode=137:0"));
    assert!(!login.shell(&format!("scontrol show job {cancelled}")).contains("CANCELLED by"));
}

#[test]
fn a_job_has_30_seconds_between_sigterm_and_sigkill_unless_the_operator_says_otherwise() {
    let config = Login::up("--compute 1").shell("scontrol show config");
    assert!(
        config.lines().any(|line| line.starts_with("KillWait") && line.ends_with("= 30 sec")),
        "{config}"
    );
}

#[test]
fn the_cache_that_a_job_is_advised_is_one_that_a_node_has() {
    let login = Login::up("--compute 1 --node-cache 64M");
    let work = "a = bytearray(b\"x\") * 128 * 2**20; [a.count(b\"y\") for _ in range(8)]";
    let job = login.sbatch("--wait --mem=300M", &format!("/usr/bin/python3 -c '{work}'"));
    let summary = login.shell(&format!("splitkernel jobs {job}"));
    let (_, advice) = summary.split_once("ask for ").unwrap();
    let (options, _) = advice.split_once(',').unwrap();
    login.shell(&format!("sbatch --test-only {options} --wrap true"));
}
