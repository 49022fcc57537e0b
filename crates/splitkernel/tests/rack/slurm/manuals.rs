//! Every option and state in the manuals of Slurm's listing commands either works, or is refused by its name.

use super::Login;

/// For each command, the options that work, and then the others.
const OPTIONS: [(&str, &str, &str); 6] = [
    (
        "squeue",
        "--account=a --all --array --clusters=all --expand-patterns --federation --format=%i --Format=JobID --hide --job-name=a \
         --jobs --json --local --long --me --name=a --nodelist=compute-0 --noheader --partition=a --qos=low --sibling --sort=i --start \
         --states=R --steps --user=root --version",
        "--iterate=1 --licenses=a --noconvert --notme --only-job-state --priority --reservation=a --running-over=1 \
         --running-under=1 --usage --verbose --yaml -i -L -P -R -v",
    ),
    (
        "sacct",
        "--accounts=a --allclusters --allocations --allusers --array --brief --clusters=all --delimiter=, --duplicates \
         --endtime=now --expand-patterns --federation --format=JobID --helpformat --job-name=a --jobs=1 --json --local --long --name=a \
         --noconvert --nodelist=compute-0 --noheader --parsable --parsable2 --partition=a --qos=low --starttime=today --state=R \
         --truncate --uid=0 --units=m --use-local-uid --user=root --version",
        "--associations=1 --batch-script --completion --constraints=a --env-vars --file=a --flags=a --gid=0 --group=0 \
         --ncpus=1 --nnodes=1 --reason=a --timelimit-max=1 --timelimit-min=1 --usage --verbose --wckeys=a --whole-hetjob --yaml \
         -B -c -C -f -F -g -i -I -k -K -R -v -W -x",
    ),
    (
        "scancel --me",
        "--account=a --batch --clusters=all --ctld --full --hurry --job-name=a --name=a --nodelist=compute-0 --partition=a \
         --qos=low --quiet --signal=USR1 --state=SUSPENDED --user=root --verbose --version",
        "--admin-comment=a --cron --interactive --reservation=a --sibling=a --usage --wckey=a -c -i -R",
    ),
    (
        "sinfo",
        "--all --dead --exact --federation --format=%A --Format=NodeAI --hide --json --list-reasons --local --long --noconvert --Node \
         --nodes=compute-0 --noheader --partition=a --responding --states=idle --summarize --version",
        "--clusters=a --future --iterate=1 --reservation --sort=N --usage --verbose --yaml -F -i -M -S -T -v",
    ),
    (
        "sstat -e",
        "--allsteps --fields=JobID --format=JobID --jobs=1 --noconvert --noheader --parsable --parsable2 --version",
        "--pidformat --usage --verbose -i -v",
    ),
    (
        "scontrol",
        "ping version --version",
        "--clusters=a --federation --future --hide --json --local --quiet --sibling --uid=0 --verbose --yaml cancel_reboot \
         completing create delete getaddrs listpids notify pidinfo power reboot reconfigure setdebug shutdown takeover token \
         wait_job",
    ),
];

#[test]
fn each_option_of_the_manuals_is_taken_or_refused_by_its_name() {
    let login = Login::up("--compute 1 --memory 2");
    for (command, offered, others) in OPTIONS {
        for option in offered.split(' ') {
            login.rack.cli(&format!("{command} {option}")).succeeded();
        }
        for option in others.split(' ') {
            let name = option.split('=').next().unwrap();
            crate::sharing::assert_refused(
                login.rack.cli(&format!("{command} {option}")),
                &format!("'{name}'"),
            );
        }
    }
}

#[test]
fn each_state_of_the_manuals_selects_only_its_own_jobs_and_a_test_submits_none() {
    let login = Login::up("--compute 1 --memory 2");
    login.shell("sbatch --test-only --wrap true; srun --test-only touch ran");
    for bad in ["--mem=1000T", "-d afterok:99", "-w compute-7"] {
        assert!(!login.try_shell(&format!("sbatch --test-only {bad} --wrap true")).status.success(), "{bad}");
    }
    assert_eq!(login.sbatch("--hold -t 90 -o out.%j", "true"), "1");
    let others = "BF,CA,CD,CF,CG,DL,F,NF,OOM,PR,R,RD,RF,RH,RQ,RS,RV,SI,SE,SO,ST,S,TO";
    assert_eq!(login.shell(&format!("squeue -h -t {others}; sacct -n -s {others}")), "");
    assert_eq!(
        login.shell(&format!("squeue -h -o %i -t {others},PD; squeue -h --start -o %r")),
        "1\nJobHeldUser"
    );
    assert_eq!(
        login.shell("sacct -nP --noconvert -o ReqMem,TimelimitRaw,StdErr"),
        "1024M|90|/rack/work/out.1"
    );
    assert_eq!(login.shell("sinfo -h -R; sinfo -h -d; sinfo -h -r -o %A"), "0/1");
    assert!(login.shell("scontrol -o show partition").contains("Nodes=compute-0 State=UP"));
}
