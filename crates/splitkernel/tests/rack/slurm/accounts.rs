//! `sacct`, `squeue` and `scontrol` mean by an option or a field what Slurm does.

use std::thread::sleep;
use std::time::Duration;

use super::Login;

#[test]
fn sacct_selects_by_the_state_that_a_job_had_in_the_period_and_can_cut_it_to_that() {
    let login = Login::up("");
    let moment = || {
        sleep(Duration::from_millis(1100));
        let moment = login.shell("date +%FT%T");
        sleep(Duration::from_millis(1100));
        moment
    };
    let job = login.sbatch("", "touch started; until [ -e go ]; do sleep 0.1; done");
    login.wait_for_file("started");
    let (first, second) = (moment(), moment());
    login.shell("touch go");
    assert_eq!(login.end_of(&job), "COMPLETED");
    let is_listed = |options: &str| login.shell(&format!("sacct -nPX -o JobID {options}")) == job;

    // Two bills for neighbouring periods must not both have it.
    assert!(!is_listed(&format!("-s CD -S 2020-01-01 -E {second}")));
    assert!(is_listed(&format!("-s CD -S {second} -E now+1hour")));
    assert!(is_listed(&format!("-s R -S {first}")) && !is_listed("-s R"));
    assert!(!is_listed(&format!("-s PD -S {first} -E {second}")));
    assert_eq!(
        login.shell(&format!("sacct -nPXT -S {first} -E {second} -o Start,End")),
        format!("{first}|{second}")
    );
    assert_eq!(
        login.shell(&format!("SLURM_TIME_FORMAT=%s sacct -nPXT -S {first} -o Start")),
        login.shell(&format!("date -d {first} +%s"))
    );
    for wrong in ["sacct -E 2020-01-01", "sacct -o ConsumedEnergy", "SLURM_TIME_FORMAT=relative sacct"] {
        login.try_shell(wrong).refusal();
    }
}

#[test]
fn a_job_on_two_nodes_is_billed_once_and_for_all_its_memory() {
    let login = Login::up("--compute 2");
    login.output_of("-N 2 --mem 64M", "srun true");
    assert_eq!(login.shell("sacct -nPX -o ReqMem,AllocTRES,AllocNodes"), "128M|cpu=2,mem=128M,node=2|2");
    assert_eq!(
        login
            .shell("sacct -nPX -N compute-0 -o NodeList; sacct -nPX -N compute-1 -o NodeList")
            .lines()
            .count(),
        2
    );
}

#[test]
fn squeue_gives_its_own_meaning_to_the_fields_that_it_shares_with_sacct() {
    let login = Login::up("");
    let gate = login.sbatch("-t 5 --mem 512M", "sleep 1000");
    let array = login.sbatch(&format!("-a 9-10 -t 10:00:00 --mem 1G -w compute-0 -d afterok:{gate}"), "true");
    let words = |line: &str| login.shell(line).split_whitespace().collect::<Vec<_>>().join(" ");
    assert_eq!(words("squeue -hr -O JobID"), words("squeue -hr -o %A"));
    assert_eq!(words(&format!("squeue -h -j {array} -O ReqNodes")), "compute-0");
    assert_eq!(words("squeue -h -S l -o %l; squeue -h -S m -o %m"), "5:00 10:00:00 512M 1G");
    assert_eq!(words(&format!("SQUEUE_SORT=i squeue -hr -j {array} -o %K")), "9 10");
    assert_eq!(words("SQUEUE_NAMES=other squeue -h"), "");
    assert_eq!(login.shell(&format!("sacct -nPX -j {array}_9 -o AllocNodes,AllocTRES,ReqNodes")), "0||1");
}

#[test]
fn scontrol_shows_jobs_nodes_and_settings_in_the_forms_that_clients_send() {
    let login = Login::up("");
    assert_eq!(login.shell("scontrol show job"), "No jobs in the system");
    let array = login.sbatch("-a 3-4 -o out.%a", "true");
    login.end_of(&array);
    let lines = login.shell("scontrol -o show job");
    assert_eq!(lines.lines().count(), 2);
    for pair in
        [&format!(" ArrayJobId={array} ArrayTaskId=3 "), " JobState=COMPLETED ", " StdOut=/rack/work/out.3 "]
    {
        assert!(lines.lines().next().unwrap().contains(pair), "{pair}: {lines}");
    }
    assert_eq!(login.shell(&format!("scontrol -d show jobid {array} --oneliner")), lines);
    assert_eq!(login.shell("scontrol show hostnames 'n[1-2]'"), "n1\nn2");
    assert!(login.shell("scontrol show config").lines().any(|line| line.starts_with("MinJobAge ")));
    assert!(login.shell("scontrol -o show node compute-0").contains(" State=IDLE "));
    assert!(login.try_shell("scontrol show job 999").refusal().contains("Invalid job id specified"));
    login.try_shell("scontrol show node compute-9").refusal();
}

#[test]
fn squeue_and_scontrol_forget_a_job_some_time_after_its_end_and_sacct_does_not() {
    let login = Login::up("");
    login.rack.reconfigure(|config| config.min_job_age_seconds = 5);
    let job = login.sbatch("", "true");
    login.end_of(&job);
    let questions = [format!("squeue -j {job}"), format!("scontrol show job {job}")];
    questions.iter().for_each(|question| _ = login.shell(question));
    sleep(Duration::from_secs(5));
    for question in questions {
        assert!(login.try_shell(&question).refusal().contains("Invalid job id specified"));
    }
    assert_eq!((login.shell("squeue -h -t all"), login.end_of(&job)), (String::new(), "COMPLETED".into()));
}
