//! Ended jobs' records and logs stay for a set time, whatever others submit, and logs can be removed.

use std::collections::BTreeSet;
use std::time::Duration;

use sk_archive::ArchiveClient;
use sk_protocol::archive::{Days, RecordFilter};
use sk_protocol::size::ByteSize;
use sk_testkit::{Account, Rack, finish, wait_until};
use sk_transport::Peer;

use crate::batch::submit;

const STORAGE_NODES: [&str; 3] = ["storage-0", "storage-1", "storage-2"];

fn seconds(seconds: f64) -> Days {
    Days(seconds / 86_400.0)
}

/// Makes so many records quickly.
pub fn cancel_arrays(rack: &Rack, arrays: usize, tasks: usize) {
    let gate = submit(rack, "--mem 32M", "sleep 1000");
    for _ in 0..arrays {
        let array = submit(rack, &format!("--mem 32M -a 1-{tasks} -d afterok:{gate}"), "true");
        rack.cli(&format!("cancel {array}")).succeeded();
    }
    rack.cli(&format!("cancel {gate}")).succeeded();
    rack.cli(&format!("wait {gate}"));
}

/// `squeue` cannot tell, since it forgets a job after some minutes anyway.
pub fn wait_until_forgotten(rack: &Rack, id: &str) {
    let is_listed =
        || rack.cli("jobs").succeeded().lines().any(|line| line.split([' ', '_']).next() == Some(id));
    wait_until("the managers have forgotten it", || !is_listed());
}

fn accounts(rack: &Rack, options: &str) -> Vec<String> {
    rack.cli(&format!("sacct -nPX -S 2020-01-01 {options}")).succeeded().lines().map(String::from).collect()
}

/// For a rack that has just recovered from a loss of its managers' or storage nodes' newest changes.
#[track_caller]
pub fn assert_accounts_admit_a_gap(rack: &Rack) {
    for user in [rack.cli("sacct -S 2020-01-01"), rack.account(1001).cli("sacct -S 2020-01-01")] {
        assert!(!user.status.success() && user.stderr.contains("may have been lost"), "{user:?}");
    }
    let poll = rack.cli("sacct -S 2020-01-01 --name mine");
    assert!(poll.status.success() && poll.stderr.contains("may be missing"), "{poll:?}");
    let later = rack.cli("sacct -S now");
    assert!(later.status.success() && later.stderr.is_empty(), "{later:?}");
}

/// Has a job's record archived, and leaves the rack up.
pub fn archive_a_job(rack: &Rack) {
    rack.reconfigure(|config| config.keep_logs_days = seconds(1.0));
    let job = submit(rack, "--mem 32M", "echo done");
    wait_until("its log is removed", || rack.cli(&format!("logs {job}")).stderr.contains("is gone"));
    rack.cli("sacct -S 2020-01-01").succeeded();
}

fn finished_job(user: &Account, options: &str, script: &str) -> String {
    let mut submit = user.command(&format!("submit --parsable --mem 32M {options} -- sh -c"));
    let id = finish(submit.arg(script)).succeeded().trim().to_owned();
    user.cli(&format!("wait {id}"));
    id
}

#[test]
fn a_job_that_the_managers_have_forgotten_keeps_its_record_and_log_for_its_owner_alone() {
    let rack = Rack::up("");
    let (owner, other) = (rack.account(1001), rack.account(1002));
    let requeue = "echo attempt${SLURM_RESTART_COUNT:-0}
        [ -n \"$SLURM_RESTART_COUNT\" ] || { /run/splitkernel-bin/scontrol requeue $SLURM_JOB_ID; sleep 1000; }";
    let job = finished_job(&owner, "-J twice", requeue);
    let array = finished_job(&owner, "-a 0-2", "echo task$SLURM_ARRAY_TASK_ID; exit $SLURM_ARRAY_TASK_ID");
    let questions = [
        format!("jobs --json {job} {array}"),
        format!("logs {job}"),
        format!("logs {array}_1"),
        format!("wait {job} {array}_0"),
        format!("wait {array}"),
        format!("sacct -nPX -D -j {job} -o JobName,Restarts,State,Start,End,NodeList"),
        "sacct -nPX -S 2020-01-01 -o JobID,State,ExitCode,MaxRSS".into(),
    ];
    let answers = |user: &Account| {
        questions.each_ref().map(|question| user.cli(question)).map(|it| (it.status.success(), it.stdout))
    };
    let (before, others_before) = (answers(&owner), answers(&other));
    assert_eq!(before.each_ref().map(|it| it.0), [true, true, true, true, false, true, true]);
    assert_eq!([&before[1].1[..9], &before[2].1], ["attempt0\n", "task1\n"]);
    assert_eq!([5, 6].map(|question| before[question].1.lines().count()), [2, 4]);
    assert!(others_before.iter().all(|(_, output)| output.is_empty()));

    cancel_arrays(&rack, 3, 10_000);
    wait_until_forgotten(&rack, &array);
    assert_eq!(answers(&owner), before);
    assert_eq!(answers(&other), others_before);
    assert_eq!(rack.cli(&format!("logs {array}_2")).succeeded(), "task2\n");
    // From inside a job, too.
    assert_eq!(
        owner.shell(&format!("/run/splitkernel-bin/sacct -nPX -j {job} -o State")).succeeded(),
        "COMPLETED\n"
    );
}

#[test]
fn each_job_is_in_the_accounts_once_though_leaders_and_storage_nodes_fail() {
    let rack = Rack::up("");
    let first = submit(&rack, "--mem 32M", "true");
    rack.cli(&format!("wait {first}")).succeeded();
    for storage in STORAGE_NODES {
        // The leader is busy with the last array's records when these die.
        cancel_arrays(&rack, 1, 10_000);
        let leader = rack.leader();
        rack.kill(&leader);
        rack.kill(storage);
        assert_eq!(accounts(&rack, &format!("-D -j {first} -o State")), ["COMPLETED"]);
        for node in [&leader, storage] {
            rack.cli(&format!("start {node}")).succeeded();
        }
        rack.wait_until_replicated();
    }

    STORAGE_NODES.iter().for_each(|node| rack.kill(node));
    let last = submit(&rack, "--mem 32M", "true");
    cancel_arrays(&rack, 3, 10_000);
    let without_archive = rack.cli("sacct -nPX -o JobID");
    assert!(!without_archive.status.success() && without_archive.stderr.contains("do not answer"));
    rack.cli(&format!("squeue -j {last}")).succeeded();
    STORAGE_NODES.iter().for_each(|node| rack.start(node));
    wait_until_forgotten(&rack, &first);

    let ids = accounts(&rack, "-D -o JobIDRaw");
    assert_eq!((ids.len(), BTreeSet::from_iter(&ids).len()), (60_006, 60_006));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn records_that_are_appended_twice_and_merged_under_a_reader_are_each_found_once() {
    let rack = Rack::up("");
    cancel_arrays(&rack, 1, 1000);
    let archive = ArchiveClient::new(&rack.endpoint(&Peer::Admin), &rack.config(), 0);
    let (all, retention) = (RecordFilter::default(), rack.config().retention());
    let mut jobs = Vec::new();
    while jobs.is_empty() {
        jobs = archive.find(&all).await.unwrap().attempts;
    }
    let mut job = jobs.remove(0).job;
    let later = RecordFilter { jobs: (1..=200).map(|id| sk_protocol::ids::JobId(id << 50)).collect(), ..all };
    for (count, &id) in (1..).zip(&later.jobs) {
        job.attempt.job = id;
        let records = vec![sk_protocol::archive::Record::new(&job, 1)];
        archive.append(records.clone(), Default::default(), None).await.unwrap();
        archive.append(records, Default::default(), None).await.unwrap();
        archive.maintain(Duration::ZERO, Duration::ZERO, retention).await.unwrap();
        assert_eq!(archive.find(&later).await.unwrap().attempts.len(), count);
    }
    let user = ArchiveClient::new(&rack.account(1001).endpoint(), &rack.config(), 0);
    assert!(user.find(&later).await.unwrap().attempts.is_empty());
    assert!(user.maintain(Duration::ZERO, Duration::MAX, retention).await.is_err());
}

#[test]
fn logs_and_then_records_expire_at_the_operators_times_and_a_query_says_so() {
    let rack = Rack::up("");
    rack.reconfigure(|config| {
        (config.keep_logs_days, config.keep_records_days) = (seconds(3.0), seconds(6.0))
    });
    let running = submit(&rack, "--mem 32M", "echo early; sleep 1000");
    let began = std::time::Instant::now();
    let job = submit(&rack, "--mem 32M", "echo result");
    rack.cli(&format!("wait {job}")).succeeded();
    assert_eq!(rack.cli(&format!("logs {job}")).succeeded(), "result\n");
    assert_eq!(rack.cli("sacct -S 2020-01-01").stderr, "");

    wait_until("its log is removed", || rack.cli(&format!("logs {job}")).stderr.contains("is gone"));
    assert!(
        began.elapsed() > Duration::from_millis(2500) && !rack.cli(&format!("logs {job}")).status.success()
    );
    wait_until("its record expires", || rack.cli("sacct -S 2020-01-01").stderr.contains("may be missing"));
    assert!(began.elapsed() > Duration::from_millis(5500));
    assert_eq!(rack.cli("sacct -S now").stderr, "");
    assert_eq!(rack.cli(&format!("logs {running}")).succeeded(), "early\n");
}

#[test]
fn a_time_to_keep_that_is_not_above_zero_is_refused() {
    let read = |days: &str| {
        toml::from_str::<sk_protocol::config::RackConfig>(&format!("keep_records_days = {days}"))
    };
    assert!(["0", "-1", "nan"].iter().all(|days| read(days).is_err()));
    assert_eq!(read("inf").unwrap().retention().records, Duration::MAX);
    assert_eq!(read("7").unwrap().retention().logs, Duration::from_secs(7 * 86_400));
}

#[test]
fn a_job_whose_log_reaches_the_bound_is_ended_and_told_why() {
    let rack = Rack::up("--node-disk 100M");
    let job = submit(&rack, "--mem 32M", "yes");
    let waited = rack.cli(&format!("wait {job}"));
    assert!(!waited.status.success() && waited.stdout.contains("the limit of 10M"), "{waited:?}");
    let log = rack.cli(&format!("logs {job}"));
    assert!(log.stdout.len() == 10 << 20 && log.stderr.contains("log_limit"), "{}", log.stderr);

    // A job that ends before pid 1 has copied all its output is no success either.
    rack.reconfigure(|config| config.log_limit = Some(ByteSize(1000)));
    let succeeds =
        |bytes| rack.cli(&format!("submit -W --mem 32M -- head -c {bytes} /dev/zero")).status.success();
    assert_eq!([1000, 1001].map(succeeds), [true, false]);
}

#[test]
fn the_operator_finds_whose_logs_fill_the_rack_and_removes_them() {
    let rack = Rack::up("--node-disk 64M");
    rack.reconfigure(|config| config.log_limit = Some(ByteSize(1 << 30)));
    let (modest, greedy) = (rack.account(1001), rack.account(1002));
    let (kept, small) = (finished_job(&modest, "", "echo kept"), finished_job(&modest, "", "echo small"));
    let running =
        finish(greedy.command("submit --parsable --mem 32M -- sh -c").arg("echo early; sleep 1000"));
    let running = running.succeeded().trim().to_owned();
    wait_until("it runs", || greedy.cli(&format!("logs {running}")).stdout == "early\n");
    let huge = finished_job(&greedy, "", "yes");
    let can_write = || {
        rack.run("", &["dd", "if=/dev/zero", "of=/rack/new", "bs=1M", "count=20", "conv=fsync"])
            .status
            .success()
    };
    assert!(!can_write());

    let usage = rack.cli("logs --usage").succeeded();
    let first = usage.lines().nth(1).unwrap();
    assert!(first.starts_with("1002 ") && first.contains(&format!(" job {huge} (")), "{usage}");
    assert!(!modest.cli("logs --usage").succeeded().contains("1002"));
    modest.cli(&format!("logs --remove {huge}")).refusal();
    assert!(modest.cli("logs --remove --user 1002").succeeded().contains("removed: 0"));
    assert!(greedy.cli(&format!("logs --remove {running}")).stderr.contains("cancel it first"));
    modest.cli(&format!("logs --remove {small}")).succeeded();

    rack.cli("logs --remove --user 1002").succeeded();
    wait_until("there is room again", can_write);
    let logs = [&kept, &small, &running, &huge].map(|job| rack.cli(&format!("logs {job}")));
    let logs = logs.map(|log| log.status.success().then_some(log.stdout));
    assert_eq!(logs, [Some("kept\n".into()), None, Some("early\n".into()), None]);
}

#[test]
fn the_archives_records_and_messages_match_their_saved_examples() {
    use sk_protocol::archive::{ArchiveError, Record, Request, Response};
    use sk_testkit::examples::{check_sent, check_stored};

    check_stored::<Record>("archive-record");
    check_stored::<sk_protocol::job::JobInfo>("archive-job");
    check_sent::<Request>("archive-request");
    check_sent::<Result<Response, ArchiveError>>("archive-response");
}

#[test]
fn the_logs_of_a_requeued_job_expire_only_after_its_last_attempt() {
    let rack = Rack::up("");
    rack.reconfigure(|config| config.keep_logs_days = seconds(1.0));
    let job = submit(&rack, "--mem 32M", "echo attempt${SLURM_RESTART_COUNT:-0}; sleep 1000");
    let log = || rack.cli(&format!("logs {job}")).stdout;
    wait_until("it runs", || log().contains("attempt0"));
    rack.cli(&format!("scontrol requeue {job}")).succeeded();
    wait_until("it runs again", || log().contains("attempt1"));
    let later = submit(&rack, "--mem 32M", "echo later");
    wait_until("a later log is removed", || rack.cli(&format!("logs {later}")).stderr.contains("is gone"));
    assert!(log().contains("attempt0"));
    rack.cli(&format!("cancel {job}")).succeeded();
    wait_until("all its logs are removed", || log().is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_archive_is_found_on_storage_nodes_that_only_the_view_names() {
    let rack = Rack::up("");
    let (endpoint, mut config) = (rack.endpoint(&Peer::Admin), rack.config());
    config.nodes.retain(|name, _| name.role != sk_protocol::ids::Role::Storage);
    let archive = ArchiveClient::new(&endpoint, &config, 0);
    archive.follow(&sk_membership::ManagerClient::new(&endpoint, &config).view().await.unwrap());
    archive.log_folders().await.unwrap();
}

#[test]
fn a_log_that_is_removed_before_its_record_is_stored_leaves_nothing_of_its_users() {
    let rack = Rack::up("");
    let user = rack.account(1001);
    let array = finished_job(&user, "-a 1-8", "true");
    user.cli(&format!("logs --remove {array}")).succeeded();
    rack.cli("quota set --user 1001 --files 8").succeeded();
    user.shell("touch /rack/new; sync /rack/new").succeeded();
}

#[test]
fn an_empty_log_goes_once_its_job_has_a_record_and_still_reads_as_empty() {
    let rack = Rack::up("");
    let user = rack.account(1001);
    let quiet = [finished_job(&user, "-a 1-5", "true"), finished_job(&user, "", "exit 3")];
    rack.shell("", "mkdir -m 777 /rack/all");
    let to_file = finished_job(&user, "-o /rack/all/out", "echo filed");
    let loud = finished_job(&user, "", "echo said");
    // A thousand records are stored at once.
    cancel_arrays(&rack, 1, 1000);

    let count = || user.cli("logs --usage").succeeded().split_whitespace().nth(5).map(String::from);
    wait_until("only one log is left", || count().as_deref() == Some("1"));
    for job in quiet.iter().chain([&to_file]) {
        assert_eq!(user.cli(&format!("logs {job}")).succeeded(), "");
    }
    assert_eq!(user.cli(&format!("logs {loud}")).succeeded(), "said\n");
    assert_eq!(rack.shell("", "cat /rack/all/out"), "filed\n");
    user.cli(&format!("logs --remove {loud}")).succeeded();
    assert!(user.cli(&format!("logs {loud}")).stderr.contains("is gone"));
}

#[test]
fn the_removed_log_of_a_job_that_died_with_its_node_does_not_pass_for_an_empty_one() {
    let rack = Rack::up("--compute 2");
    let job = submit(&rack, "--mem 32M -w compute-0", "echo began; sleep 1000");
    wait_until("it runs", || rack.cli(&format!("logs {job}")).stdout == "began\n");
    rack.kill("compute-0");
    rack.cli(&format!("wait {job}"));
    rack.cli(&format!("logs --remove {job}")).succeeded();
    assert!(rack.cli(&format!("logs {job}")).stderr.contains("is gone"));
}

#[test]
fn only_the_archives_counters_are_left_once_all_has_expired_though_its_servers_crashed() {
    let rack = Rack::up("--memory 2");
    rack.reconfigure(|config| {
        (config.keep_logs_days, config.keep_records_days) = (seconds(1.0), seconds(2.0))
    });
    let await_only_counters = || {
        let inodes = || crate::files::names_detail(&rack, "archive_inodes");
        let job = submit(&rack, "--mem 32M", "echo done");
        wait_until("its log is removed", || rack.cli(&format!("logs {job}")).stderr.contains("is gone"));
        wait_until("only the folder and six counters are left", || inodes() == 7);
    };
    await_only_counters();
    for node in STORAGE_NODES {
        cancel_arrays(&rack, 3, 50);
        rack.kill(node);
        rack.start(node);
        rack.wait_until_replicated();
    }
    await_only_counters();
}
