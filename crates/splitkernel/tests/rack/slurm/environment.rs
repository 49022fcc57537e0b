//! The variables that a script and its tasks find.

use std::fs;

use super::{Login, sorted};

#[test]
fn a_script_always_has_a_tmpdir_that_it_can_write_to() {
    let login = Login::up("");
    login.script("cd $TMPDIR && touch probe && pwd");
    for (setting, expected) in [
        ("-u TMPDIR", "/tmp"),
        ("TMPDIR=", "/tmp"),
        ("TMPDIR=/tmp/user/1000", "/tmp"),
        ("TMPDIR=/usr", "/tmp"),
        ("TMPDIR=/rack/work/job.sh", "/tmp"),
        ("TMPDIR=/tmp/mine", "/tmp/mine"),
        ("TMPDIR=/rack/scratch", "/rack/scratch"),
    ] {
        login.shell(&format!("env {setting} sbatch -W -o out job.sh"));
        assert_eq!(login.read("out").trim(), expected, "{setting}");
    }
}

#[test]
fn the_variable_hostname_names_the_node_of_a_script_and_of_each_task() {
    let login = Login::up("--compute 2");
    login.script("echo $HOSTNAME=$(hostname) $ENVIRONMENT; srun bash -c 'echo $HOSTNAME=$(hostname)'");
    login.shell("HOSTNAME=login sbatch -W -N 2 -w compute-0,compute-1 -o out job.sh");
    let output = login.read("out");
    let (script, tasks) = output.split_once('\n').unwrap();
    assert!(["compute-0=compute-0 BATCH", "compute-1=compute-1 BATCH"].contains(&script), "{output}");
    assert_eq!(sorted(tasks), ["compute-0=compute-0", "compute-1=compute-1"]);
}

#[test]
fn a_list_for_export_gives_a_script_the_login_environment_beneath_it() {
    let login = Login::up("");
    let profile =
        "echo welcome; sleep 1000 &\nexport A=profile B='two\nlines' TMPDIR=/tmp/own PATH=/rack/work:$PATH\n";
    fs::write(login.path(".profile"), profile).unwrap();
    login.script("echo $A $B $C $TMPDIR $(command -v srun job.sh); cat");
    login.shell("chmod +x job.sh; echo input >in");
    let output_with = |list: &str| {
        login.shell(&format!(
            "env -u TMPDIR HOME=$PWD C=caller sbatch -W --export={list} -i in -o out job.sh"
        ));
        login.read("out")
    };
    let programs = "/run/splitkernel-bin/srun /rack/work/job.sh";
    assert_eq!(output_with("A=given"), format!("given two lines /tmp/own {programs}\ninput\n"));
    assert_eq!(output_with("NONE"), format!("profile two lines /tmp/own {programs}\ninput\n"));
    assert_eq!(output_with("C,PATH"), "profile two lines caller /tmp/own /run/splitkernel-bin/srun\ninput\n");
    assert_eq!(
        output_with("PATH=/usr/local/bin:/usr/bin:/bin"),
        "profile two lines /tmp/own /run/splitkernel-bin/srun\ninput\n"
    );
    assert_eq!(output_with("NIL"), "/tmp /run/splitkernel-bin/srun\ninput\n");
    assert_eq!(output_with("ALL,A=given"), "given caller /tmp /run/splitkernel-bin/srun\ninput\n");

    fs::write(login.path(".profile"), "exit 0\n").unwrap();
    assert_eq!(login.try_shell("HOME=$PWD sbatch -W --export=NONE -o out job.sh").status.code(), Some(125));
    assert!(login.read("out").contains("ended in a profile"));
}

#[test]
fn srun_on_a_login_machine_takes_slurm_job_id_for_its_job() {
    let login = Login::up("");
    let id = login.sbatch("", "echo here >/tmp/progress; touch ready; sleep 1000");
    login.wait_for_file("ready");
    assert_eq!(login.shell(&format!("SLURM_JOB_ID={id} srun --overlap cat /tmp/progress")), "here");
    login.shell(&format!("scancel {id}"));
}
