//! The operator's defaults and limits, and the program that runs at a job's end.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use sk_protocol::config::RackConfig;
use sk_testkit::{Rack, wait_until};

use super::{Login, sorted};

const SETTINGS: &str = r#"
[jobs]
memory_per_cpu = "48M"
default_time = 90
max_time = "1-0"
default_partition = "day"
[partitions.day]
[partitions.short]
max_time = "0:30:00"
[partitions.week]
memory_per_cpu = "100m"
default_time = "2-12"
max_time = "7-00:00:00"
"#;

fn login_with(settings: impl FnOnce(&Rack) -> String) -> Login {
    let login = Login::up("--compute 2");
    let RackConfig { jobs, partitions, .. } = toml::from_str(&settings(&login.rack)).unwrap();
    login.rack.reconfigure(|config| (config.jobs, config.partitions) = (jobs, partitions));
    login
}

/// Each call adds a line to `ends` in the rack's folder.
fn login_with_hook(line: &str, afterwards: &str) -> Login {
    login_with(|rack| {
        let (program, ends) = (rack.dir().join("on-end"), rack.dir().join("ends"));
        fs::write(&program, format!("#!/bin/sh\necho \"{line}\" >> {}\n{afterwards}\n", ends.display()))
            .unwrap();
        fs::set_permissions(&program, PermissionsExt::from_mode(0o755)).unwrap();
        format!("jobs.on_end = {program:?}")
    })
}

fn await_ends(login: &Login, count: usize) -> String {
    let ends = || fs::read_to_string(login.rack.dir().join("ends")).unwrap_or_default();
    wait_until("the program has run", || ends().lines().count() >= count);
    ends()
}

#[test]
fn a_job_gets_its_partitions_defaults_and_may_not_pass_its_limit() {
    let login = login_with(|_| SETTINGS.into());
    let terms = |options: &str| {
        let id = login.sbatch(&format!("--hold {options}"), "true");
        login.shell(&format!("squeue -h -j {id} -o '%P %m %l'"))
    };
    assert_eq!(terms("-c 2"), "day 96M 1:30:00");
    assert_eq!(terms("-p short"), "short 48M 30:00");
    assert_eq!(terms("-p week -N 2 -n 4"), "week 200M 2-12:00:00");
    assert_eq!(terms("-p short,week -t 45 --mem 70"), "week 70M 45:00");
    for (options, reason) in [
        ("-p short -t 31", "--time 00:31:00 is over the limit of 00:30:00 in partition short"),
        ("-t unlimited", "over the limit of 1-00:00:00 in partition day"),
        ("-p gpu", "invalid partition specified: \"gpu\"; the rack has day, short, week"),
    ] {
        for command in ["sbatch --wrap true", "srun", "splitkernel run"] {
            let words = if command.starts_with("sbatch") { "" } else { "true" };
            let answer = login.try_shell(&format!("{command} {options} {words}"));
            assert!(answer.refusal().contains(reason), "{answer:?}");
        }
    }
    // A child ends with its parent, and a job that is submitted from inside has its own partition.
    let script = "echo $SLURM_JOB_PARTITION
        splitkernel run -- sh -c 'squeue -h -j $SLURM_JOB_ID -o %l'
        squeue -h -j $(sbatch --parsable --hold -p short --wrap true) -o %l";
    assert_eq!(login.output_of("-p week", script), "week\nUNLIMITED\n30:00\n");

    let listed = login.shell("sinfo -h -o '%P %l %L %D'; sinfo -h -o %D; sinfo -h -p week,gpu -o %R");
    assert_eq!(
        listed,
        "day* 1-00:00:00 1:30:00 2\nshort 30:00 30:00 2\nweek 7-00:00:00 2-12:00:00 2\n2\nweek"
    );
    let shown = login.shell("scontrol -o show partition week");
    assert!(
        shown.contains("Default=NO DefaultTime=2-12:00:00 MaxTime=7-00:00:00")
            && shown.ends_with("DefMemPerCPU=100")
    );
}

#[test]
fn the_managers_keep_the_longest_time_whatever_a_users_copy_of_the_settings_says() {
    let login = login_with(|_| "jobs.max_time = '0:02'".into());
    let config = RackConfig { jobs: Default::default(), ..login.rack.config() };
    fs::write(login.rack.dir().join("rack.toml"), toml::to_string(&config).unwrap()).unwrap();
    assert!(login.try_shell("sbatch -t 1 --wrap true").refusal().contains("over the limit of 00:00:02"));
    assert_eq!(login.end_of(&login.sbatch("--mem 64M", "sleep 1000")), "TIMEOUT");
}

#[test]
fn settings_for_jobs_that_cannot_work_are_refused_by_name() {
    let rack = Rack::up("");
    let (path, plain) = (rack.dir().join("rack.toml"), rack.dir().join("plain"));
    fs::write(&plain, "").unwrap();
    let settings = fs::read_to_string(&path).unwrap();
    rack.kill("manager-2");
    for (lines, reason) in [
        ("[jobs]\nmax_time = 'soon'", "write minutes, or a time such as"),
        ("[jobs]\nmax_time = -5", "write minutes, or a time in quotes"),
        ("[jobs]\nmemory_per_cpu = '4000'", "memory_per_cpu in [jobs] is under 1M"),
        (
            "[jobs]\nmax_time = 5\n[partitions.a]\ndefault_time = 6",
            "default_time in [partitions.a] is 00:06:00",
        ),
        ("[jobs]\ndefault_partition = 'a'", "there is no [partitions.a]"),
        ("[partitions.'a,b']", "cannot name a partition"),
        ("[partitions.a]\nnodes = 'compute-0'", "unknown field `nodes`"),
        ("[jobs]\non_end = 'mail root'", "the absolute path of a program"),
        ("[jobs]\non_end = '/bin/absent'", "on_end in rack.toml is /bin/absent"),
        (&format!("[jobs]\non_end = {plain:?}"), "it is no executable file"),
    ] {
        fs::write(&path, format!("{settings}\n{lines}\n")).unwrap();
        let answer = rack.cli("start manager-2");
        fs::write(&path, &settings).unwrap();
        assert!(!answer.status.success() && answer.stderr.contains(reason), "{lines}: {answer:?}");
    }
}

#[test]
fn the_operators_program_hears_of_every_end_and_of_who_wants_mail() {
    let line = "$SLURM_JOB_NAME $SLURM_JOB_STATE $SLURM_JOB_EXIT_CODE2 to:$SPLITKERNEL_MAIL_TO$SPLITKERNEL_FAILED_TASKS";
    let login = login_with_hook(line, "exit 1");
    let submit = |options: &str, script| login.sbatch(&format!("--mem 64M {options}"), script);
    submit("-J wide -N 2 --mail-type=end", "srun true");
    submit("-J $'two\\nlines;$(false)' --mail-type=FAIL", "true");
    submit("-J failing --mail-type=FAIL --mail-user='ann@example.org, bob'", "exit 3");
    login.shell(&format!("scancel {}", submit("-J held --hold --mail-type=ALL,NONE", "true")));
    submit("-J array -a 1-3 --mail-type=FAIL --mail-user=array", "exit 1");
    let expected = [
        "array FAILED 1:0 to:",
        "array FAILED 1:0 to:",
        "array FAILED 1:0 to:array3",
        "failing FAILED 3:0 to:ann@example.org,bob",
        "held CANCELLED 0:0 to:",
        "two lines;$(false) COMPLETED 0:0 to:",
        "wide COMPLETED 0:0 to:root",
    ];
    // A change of leader repeats the latest calls.
    wait_until("every end is announced", || {
        expected.iter().all(|it| sorted(&await_ends(&login, 7)).contains(it))
    });
    assert!(await_ends(&login, 7).lines().all(|line| expected.contains(&line)));
    assert!(
        login
            .try_shell("sbatch --mail-type=END --mail-user=-oQ/tmp --wrap true")
            .refusal()
            .contains("--mail-user")
    );
}

#[test]
fn a_program_that_hangs_holds_up_no_job_and_a_new_leader_runs_it_too() {
    let login =
        login_with_hook("$SLURM_JOB_NAME $SLURM_JOB_STATE", "while [ -e \"$0\" ]; do sleep 0.2; done");
    assert_eq!(login.end_of(&login.sbatch("-J first --mem 64M", "true")), "COMPLETED");
    await_ends(&login, 1);
    let id = login.sbatch("-J lost --mem 64M --no-requeue -w compute-0", "touch began; sleep 1000");
    login.wait_for_file("began");
    [&login.rack.leader(), "compute-0"].iter().for_each(|node| login.rack.kill(node));
    assert_eq!(login.end_of(&id), "NODE_FAIL");
    wait_until("the loss is announced", || await_ends(&login, 2).contains("lost NODE_FAIL"));
    fs::remove_file(login.rack.dir().join("on-end")).unwrap();
}
