use std::fs;

use super::Login;

#[test]
fn the_sbatch_lines_of_a_script_are_honoured_and_the_command_line_overrides_them() {
    let login = Login::up("");
    login.script(
        "#SBATCH --array=1-3 -c 2 # three tasks\n#SBATCH --mem-per-cpu=100 -J 'my fit'\n#SBATCH -o out-%a\n\
         echo $SLURM_ARRAY_TASK_ID/$SLURM_ARRAY_TASK_MAX $(nproc) $SPLITKERNEL_MEM_PER_NODE $SLURM_JOB_NAME $SLURM_SUBMIT_DIR $@",
    );
    login.shell("splitkernel submit --wait job.sh a -c -- b");
    for index in 1..=3 {
        assert_eq!(
            login.read(&format!("out-{index}")),
            format!("{index}/3 2 200 my fit /rack/work a -c -- b\n")
        );
    }
    login.shell("SBATCH_JOB_NAME=other sbatch --wait -c1 --mem=1G -a 7 <job.sh");
    assert_eq!(login.read("out-7"), "7/7 1 1024 other /rack/work\n");
    assert!(
        login
            .try_shell("splitkernel submit -- bash job.sh; splitkernel submit -- ./job.sh")
            .stderr
            .contains("#SBATCH")
    );
}

#[test]
fn what_cannot_be_honoured_is_refused_unless_it_cannot_matter() {
    let login = Login::up("");
    for refused in [
        "--gres=gpu:1",
        "--begin=soon",
        "--nice=very",
        "--deadline=noon",
        "--made-up",
        "-c two",
        "-N 2",
        "stray",
    ] {
        login.script(&format!("#SBATCH {refused}\ntrue"));
        login.try_shell("sbatch job.sh").refusal();
    }
    assert_eq!(login.shell("sacct -n"), "");
    login.script("#SBATCH --mail-user=me@example.com -p short --priority=5 --qos=gold\ntrue\n#SBATCH -c 2");
    let accepted = login.try_shell("sbatch --wait job.sh");
    for word in ["--mail-user", "--partition", "--priority", "--qos=gold", "-c 2"] {
        assert!(
            accepted.stderr.lines().any(|line| line.contains("warning") && line.contains(word)),
            "{accepted:?}"
        );
    }
    assert_eq!(accepted.succeeded(), "Submitted batch job 1\n");
}

#[test]
fn a_script_runs_as_it_was_when_it_was_submitted() {
    let login = Login::up("");
    let gate = login.sbatch("", "until [ -e go ]; do sleep 0.1; done");
    let id = login.sbatch(
        &format!("-d afterok:{gate}"),
        "echo first; touch $(dirname $0)/lost 2>/dev/null || echo safe",
    );
    login.script("echo edited");
    fs::write(login.path("go"), "").unwrap();
    assert_eq!(login.end_of(&id), "COMPLETED");
    assert_eq!(login.read(&format!("slurm-{id}.out")), "first\nsafe\n");
}

#[test]
fn output_never_vanishes_in_silence_from_a_folder_that_the_job_cannot_see() {
    let login = Login::up("");
    let hidden = |line: &str| login.try_shell(&format!("cd $SPLITKERNEL_RACK/bin; {line}"));
    let run = hidden("splitkernel run -- pwd");
    assert!(run.stderr.contains("warning") && run.stderr.contains("/bin"), "{run:?}");
    assert_eq!(run.succeeded(), "/tmp\n");
    for line in
        ["splitkernel submit -o out -- true", "sbatch -D /rack -e /tmp/x --wrap true", "srun -o out true"]
    {
        let refused = hidden(line);
        assert!(!refused.status.success() && refused.stderr.contains("would be lost"), "{refused:?}");
    }
    let kept = hidden("splitkernel logs $(sbatch --parsable --wait --wrap 'echo kept')");
    assert!(kept.stderr.contains("splitkernel logs"), "{kept:?}");
    assert_eq!(kept.succeeded(), "kept\n");

    // Only the compute node can know that this one is missing.
    let gate = login.sbatch("", "until [ -e go ]; do sleep 0.1; done");
    let submit = |options| {
        login.shell(&format!(
            "mkdir -p gone; cd gone; splitkernel submit --parsable -d {gate} {options} -- pwd"
        ))
    };
    let (logged, filed) = (submit(""), submit("-o out"));
    login.shell("rmdir gone; touch go");
    assert_eq!([login.end_of(&logged), login.end_of(&filed)], ["COMPLETED", "FAILED"]);
    assert!(login.shell(&format!("splitkernel logs {logged}")).contains("cannot see /rack/work/gone"));
}

#[test]
fn a_script_gets_the_variables_and_streams_that_it_asks_for() {
    let login = Login::up("");
    login.script("echo $A-$B-$C $SLURM_JOB_USER $SLURMD_NODENAME $SLURM_NTASKS; cat");
    login.shell(
        "echo in >input; echo old >root-compute-0; export A=1 B=2
        sbatch -W -n1 --export=B,C=3 -i input -o %u-%N --open-mode=append job.sh",
    );
    assert_eq!(login.read("root-compute-0"), "old\n-2-3 root compute-0 1\nin\n");
    assert_eq!(login.try_shell("sbatch -W --wrap 'exit 7'").status.code(), Some(7));
}

#[test]
fn a_job_that_is_submitted_while_the_managers_restart_gets_the_usual_layout() {
    let login = Login::up("--compute 2");
    login.script("echo $SLURM_NNODES");
    let managers = ["manager-0", "manager-1", "manager-2"];
    managers.iter().for_each(|node| login.rack.kill(node));
    login.rack.start(managers[0]);
    let mut submitter = sk_testkit::start(&mut login.command("sbatch -QW -n 2 --mem 64M -o out job.sh 2>&1"));
    assert!(submitter.read_line().contains("waiting"));
    managers[1..].iter().for_each(|node| login.rack.start(node));
    submitter.finish().succeeded();
    assert_eq!(login.read("out"), "1\n");
}

#[test]
fn a_job_runs_in_its_submitters_folder_though_another_machine_has_moved_that() {
    let login = Login::up("");
    let script = "mkdir -p run/inner; cd run/inner
        splitkernel run -D /rack/work -- sh -c 'mv run old; mkdir -p run/inner'
        sbatch -W -o /dev/null --wrap 'touch result'";
    login.shell(script);
    assert!(login.path("old/inner/result").exists() && !login.path("run/inner/result").exists());
    let script = "cd run/inner; splitkernel run -D /rack/work -- rm -r run; sbatch --wrap true";
    assert!(login.try_shell(script).refusal().contains("has been removed"));
    login.shell(
        "mkdir gone; cd gone; rmdir ../gone; splitkernel run -D /rack true; sbatch -D /rack --wrap true",
    );
}
