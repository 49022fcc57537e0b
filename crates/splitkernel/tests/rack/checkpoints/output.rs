//! A resumed job's output file ends with one whole run, and loses nothing that is another writer's or was synced.

use std::fs;

use sk_testkit::{Rack, wait_until};

use super::{crash_node_of, finish, has_checkpoint};
use crate::batch::{field, submit};

/// Defines `at`, which waits until a file of that name appears.
const AT: &str = "at() { until [ -e /rack/$1 ]; do sleep 0.05; done; }";

fn words(rack: &Rack, name: &str) -> String {
    fs::read_to_string(rack.files().join(name)).unwrap_or_default().trim().replace('\n', " ")
}

fn touch(rack: &Rack, name: &str) {
    fs::write(rack.files().join(name), "").unwrap();
}

#[test]
fn an_output_file_ends_with_one_run_after_two_resumes_by_whatever_name_it_is_reached() {
    resume_twice("--open-mode append", "1 2 1 2 3 1 2 3 4");
}

#[test]
fn by_default_a_resumed_jobs_own_output_file_has_each_line_once() {
    resume_twice("", "1 2 3 4");
}

fn resume_twice(mode: &str, expected: &str) {
    let rack = Rack::up("--compute 1");
    fs::create_dir(rack.files().join("old")).unwrap();
    let cases = [
        ("plain", "-o /rack/plain", "echo 1"),
        ("named", "-o /rack/named", "echo 1 >> /rack/named"),
        ("twice", "-o /rack/twice -e /rack/old/../twice", "echo 1 >&2"),
        ("new/out", "-o /rack/old/out", "echo 1"),
    ];
    let ids = cases.map(|(_, files, first)| {
        let script = format!("{AT}; {first}; at 2; echo 2; at 3; echo 3; at go; echo 4");
        submit(&rack, &format!("--requeue {mode} {files}"), &script)
    });
    let all_print = |word: &str| {
        wait_until("all have printed", || cases.iter().all(|it| words(&rack, it.0).ends_with(word)))
    };
    wait_until("it has its file", || words(&rack, "old/out") == "1");
    fs::rename(rack.files().join("old"), rack.files().join("new")).unwrap();
    all_print("1");
    for (attempt, word) in [(1, "2"), (2, "3")] {
        rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
        touch(&rack, word);
        all_print(word);
        crash_node_of(&rack, &ids[0]);
        wait_until("all have resumed", || ids.iter().all(|id| has_checkpoint(&rack, id, attempt)));
        all_print(word);
    }
    for (id, (name, ..)) in ids.iter().zip(cases) {
        assert_eq!((finish(&rack, id).1, &*words(&rack, name)), (true, expected), "{name}");
    }
}

/// Puts a bar in place of each line that says where this job's output begins again.
fn words_with_bars(rack: &Rack, name: &str, id: &str) -> String {
    let notice = format!("\nsplitkernel: job {id} was requeued, and its output begins again here\n");
    fs::read_to_string(rack.files().join(name)).unwrap().replace(&notice, " | ").trim().replace('\n', " ")
}

#[test]
fn by_default_a_job_that_begins_again_empties_its_own_files_and_marks_those_that_others_have_written() {
    let rack = Rack::up("--compute 2");
    let cases = [
        ("neighbours", "1 other | 1 2"),
        ("moved", "1 2"),
        ("remote", "1 other | 1 2"),
        ("restored", "kept | 1 2"),
    ];
    let ids = cases.map(|(name, _)| {
        let script = format!("{AT}; echo 1; echo error >> /rack/{name}.err; at go; echo 2");
        let id =
            submit(&rack, &format!("--requeue --no-checkpoint -o /rack/{name} -e /rack/{name}.err"), &script);
        wait_until("it has begun", || words(&rack, &format!("{name}.err")) == "error");
        match name {
            "neighbours" => {
                _ = rack
                    .shell(&format!("-w {}", field(&rack, &id, "node")), "printf other >> /rack/neighbours")
            }
            "moved" => _ = rack.cli(&format!("move {id}")).succeeded(),
            _ => {}
        }
        id
    });
    let by_a_login_machine = "echo other >> remote; echo kept > old; touch -d yesterday old; mv old restored";
    sk_testkit::finish(
        std::process::Command::new("sh").args(["-ec", by_a_login_machine]).current_dir(rack.files()),
    )
    .succeeded();
    ["compute-0", "compute-1"].iter().for_each(|node| rack.kill(node));
    ["compute-0", "compute-1"].iter().for_each(|node| rack.start(node));
    for (id, (name, expected)) in ids.iter().zip(cases) {
        assert_eq!((finish(&rack, id).1, &*words_with_bars(&rack, name, id)), (false, expected), "{name}");
        assert_eq!(words(&rack, &format!("{name}.err")), "error", "{name}");
    }
}

#[test]
fn by_default_a_job_that_begins_again_keeps_output_that_was_synced() {
    let rack = Rack::up("--compute 2");
    let cases = [
        ("unsynced", "compute-0", "echo 1", "1 2"),
        ("fsync", "compute-0", "echo 1; sync /rack/fsync", "1 | 1 2"),
        (
            "o_sync",
            "compute-0",
            "echo 1 | dd of=/rack/o_sync oflag=sync,append conv=notrunc status=none",
            "1 | 1 2",
        ),
        ("remote", "compute-0", "echo 1", "1 | 1 2"),
        ("syncfs", "compute-1", "echo 1; sync -f /rack", "1 | 1 2"),
    ];
    let ids = cases.map(|(name, node, first, _)| {
        let script = format!("{AT}; {first}; : > /rack/{name}.ready; at go; echo 2");
        submit(&rack, &format!("--requeue --no-checkpoint -w {node} -o /rack/{name}"), &script)
    });
    wait_until("all have begun", || {
        cases
            .iter()
            .all(|it| rack.files().join(format!("{}.ready", it.0)).exists() && words(&rack, it.0) == "1")
    });
    fs::File::open(rack.files().join("remote")).unwrap().sync_data().unwrap();
    ["compute-0", "compute-1"].iter().for_each(|node| rack.kill(node));
    ["compute-0", "compute-1"].iter().for_each(|node| rack.start(node));
    for (id, (name, .., expected)) in ids.iter().zip(cases) {
        assert_eq!((finish(&rack, id).1, &*words_with_bars(&rack, name, id)), (false, expected), "{name}");
    }
}

#[test]
fn by_default_a_line_marks_where_a_resumed_job_prints_again_after_others_lines() {
    let rack = Rack::up("--compute 1");
    let id =
        submit(&rack, "--requeue -o /rack/out", &format!("{AT}; echo 1; at 2; echo 2; at 3; echo 3; at go"));
    wait_until("it has begun", || words(&rack, "out") == "1");
    for (attempt, word) in [(1, "2"), (2, "3")] {
        rack.cli(&format!("checkpoint {id}")).succeeded();
        touch(&rack, word);
        wait_until("it has printed", || words(&rack, "out").ends_with(word));
        rack.shell("", "echo other >> /rack/out");
        crash_node_of(&rack, &id);
        wait_until("it has resumed", || {
            has_checkpoint(&rack, &id, attempt) && words(&rack, "out").ends_with(word)
        });
    }
    assert!(finish(&rack, &id).1);
    assert_eq!(words_with_bars(&rack, "out", &id), "1 2 other | 1 2 3 other | 1 2 3");
}

#[test]
fn a_resume_cuts_off_no_output_that_is_another_writers_or_was_synced() {
    let rack = Rack::up("--compute 1");
    let cases = [
        ("neighbours", ":", "1 2 other"),
        ("remote", ":", "1 2 other"),
        ("synced", "sync /rack/synced", "1 2"),
    ];
    let ids = cases.map(|(name, act, _)| {
        let script = format!("{AT}; echo 1; at act; echo 2; {act}; echo acted >&2; at go");
        submit(&rack, &format!("--requeue --open-mode truncate -o /rack/{name} -e /rack/{name}.err"), &script)
    });
    wait_until("all have begun", || cases.iter().all(|it| words(&rack, it.0) == "1"));
    rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
    touch(&rack, "act");
    wait_until("all have acted", || cases.iter().all(|it| words(&rack, &format!("{}.err", it.0)) == "acted"));
    rack.shell("", "echo other >> /rack/neighbours");
    let mut remote = fs::File::options().append(true).open(rack.files().join("remote")).unwrap();
    std::io::Write::write_all(&mut remote, b"other\n").unwrap();
    drop(remote);
    crash_node_of(&rack, &ids[0]);
    for (id, (name, _, kept)) in ids.iter().zip(cases) {
        assert_eq!((finish(&rack, id).1, words(&rack, name)), (true, format!("{kept} 1 2")), "{name}");
        assert_eq!(words(&rack, &format!("{name}.err")), "acted");
    }
}

#[test]
fn a_quota_fails_a_job_whose_output_it_cuts_short_but_no_job_for_being_resumed() {
    let rack = Rack::up("--compute 2");
    rack.cli("quota set --user 61001 --bytes 10M").succeeded();
    let script = format!("{AT}; head -c 6M /dev/zero; at act; echo; at go; head -c 6M /dev/zero; true");
    let mut command = rack.account(61_001).command("submit --parsable --requeue -D /rack -o old --wrap");
    let id = sk_testkit::finish(command.arg(script)).succeeded().trim().to_owned();
    let has_bytes = |name, bytes| fs::metadata(rack.files().join(name)).is_ok_and(|it| it.len() == bytes);
    wait_until("it has printed", || has_bytes("old", 6 << 20));
    rack.cli(&format!("checkpoint {id}")).succeeded();
    touch(&rack, "act");
    wait_until("it has acted", || has_bytes("old", (6 << 20) + 1));
    crash_node_of(&rack, &id);
    wait_until("it has resumed", || has_checkpoint(&rack, &id, 1) && has_bytes("old", (6 << 20) + 1));

    fs::rename(rack.files().join("old"), rack.files().join("new")).unwrap();
    rack.cli(&format!("move {id}")).succeeded();
    touch(&rack, "go");
    rack.cli(&format!("wait {id}"));
    assert_eq!(field(&rack, &id, "state"), "FAILED");
}

#[test]
fn a_job_keeps_its_output_file_wherever_its_pattern_would_lead_now() {
    let rack = Rack::up("--compute 2");
    let id = submit(
        &rack,
        "--requeue -o /rack/%N.%r",
        &format!("{AT}; echo 1; mv /rack/compute-* /rack/out; at go; echo 2"),
    );
    wait_until("it has begun", || words(&rack, "out") == "1");
    ["suspend", "resume"].iter().for_each(|order| _ = rack.cli(&format!("{order} {id}")).succeeded());
    wait_until("it runs again", || field(&rack, &id, "state") == "RUNNING");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    rack.kill(&field(&rack, &id, "node"));
    assert_eq!((finish(&rack, &id).1, &*words(&rack, "out")), (true, "1 2"));
    assert_eq!(rack.shell("", "ls /rack | grep -c compute || true"), "0\n");
}

/// The job prints 1 before its checkpoint and 2 after it, and ends with `last`. Another job appends in between.
fn crash_a_job_whose_output_is_shared(rack: &Rack, mode: &str, last: &str) -> String {
    let script = format!("{AT}; echo 1; at act; echo 2; at go; {last}");
    let id = submit(rack, &format!("--requeue --open-mode {mode} -o /rack/out"), &script);
    wait_until("it has begun", || words(rack, "out") == "1");
    rack.shell("", "echo other >> /rack/out");
    rack.cli(&format!("checkpoint {id}")).succeeded();
    touch(rack, "act");
    wait_until("it has acted", || words(rack, "out") == "1 other 2");
    crash_node_of(rack, &id);
    id
}

#[test]
fn a_failure_empties_no_file_that_another_wrote_to_before_the_checkpoint() {
    let rack = Rack::up("--compute 1");
    let id = crash_a_job_whose_output_is_shared(&rack, "truncate", "true");
    assert_eq!((finish(&rack, &id).1, &*words(&rack, "out")), (true, "1 other 2"));
}

#[test]
fn what_another_has_written_in_the_middle_of_a_jobs_output_is_not_replayed_as_the_jobs() {
    let rack = Rack::up("--compute 1");
    let id = submit(&rack, "--requeue -o /rack/out", &format!("{AT}; seq 50000; at act; echo acted; at go"));
    wait_until("it has begun", || words(&rack, "out").ends_with("50000"));
    rack.cli(&format!("checkpoint {id}")).succeeded();
    touch(&rack, "act");
    wait_until("it has acted", || words(&rack, "out").ends_with("acted"));
    let whole_run = words(&rack, "out");
    rack.shell("", "printf other | dd of=/rack/out bs=1K seek=130 conv=notrunc status=none");
    crash_node_of(&rack, &id);
    finish(&rack, &id);
    assert!(words(&rack, "out").ends_with(&whole_run));
}

#[test]
fn a_resume_keeps_output_however_another_machine_has_synced_it() {
    let rack = Rack::up("--compute 2");
    let script = format!("{AT}; echo 1; at act; echo 2; at go");
    let by_a_job = |script: &'static str| |rack: &Rack| _ = rack.shell("-w compute-1", script);
    let by_a_login_machine =
        |rack: &Rack| fs::File::open(rack.files().join("out")).unwrap().sync_data().unwrap();
    let syncs: [&dyn Fn(&Rack); 3] =
        [&by_a_login_machine, &by_a_job("sync /rack/out"), &by_a_job("sync -f /rack/out")];
    for (number, sync) in syncs.into_iter().enumerate() {
        let id = submit(&rack, "--requeue -w compute-0 --open-mode truncate -o /rack/out", &script);
        wait_until("it has begun", || words(&rack, "out") == "1");
        rack.cli(&format!("checkpoint {id}")).succeeded();
        touch(&rack, "act");
        wait_until("it has acted", || words(&rack, "out") == "1 2");
        sync(&rack);
        crash_node_of(&rack, &id);
        assert_eq!((finish(&rack, &id).1, &*words(&rack, "out")), (true, "1 2 1 2"), "{number}");
        ["out", "act", "go"].iter().for_each(|name| fs::remove_file(rack.files().join(name)).unwrap());
    }
}

#[test]
fn a_job_whose_lines_cannot_be_cut_from_a_shared_file_adds_one_whole_run_to_it() {
    let rack = Rack::up("--compute 1");
    let cases = [("loud", "echo 2", false, "1 a 2 b 1 2 3"), ("quiet", ":", true, "1 a b 3")];
    let ids = cases.map(|(name, act, ..)| {
        let script = format!("{AT}; echo 1; at act; {act}; at go; echo 3");
        submit(&rack, &format!("--requeue --open-mode truncate -o /rack/{name}"), &script)
    });
    wait_until("all have begun", || cases.iter().all(|it| words(&rack, it.0) == "1"));
    rack.shell("", "echo a | tee -a /rack/loud /rack/quiet");
    rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
    touch(&rack, "act");
    wait_until("it has acted", || words(&rack, "loud") == "1 a 2");
    rack.shell("", "echo b | tee -a /rack/loud /rack/quiet");
    crash_node_of(&rack, &ids[0]);
    for (id, (name, _, resumes, expected)) in ids.iter().zip(cases) {
        assert_eq!((finish(&rack, id).1, &*words(&rack, name)), (resumes, expected));
    }
}

#[test]
fn a_job_that_begins_again_for_a_shared_file_empties_only_the_file_that_is_its_own() {
    let rack = Rack::up("--compute 1");
    let script = format!("{AT}; say() {{ echo $1; echo $1 >&2; }}; say 1; at act; say 2; at go");
    let ids = ["-o own0 -e shared0", "-o shared1 -e own1"]
        .map(|files| submit(&rack, &format!("--requeue --open-mode truncate -D /rack {files}"), &script));
    let names = ["own0", "own1", "shared0", "shared1"];
    let all_print =
        |word| wait_until("all have printed", || names.iter().all(|it| words(&rack, it).ends_with(word)));
    all_print("1");
    rack.shell("", "echo a | tee -a /rack/shared?");
    rack.cli(&format!("checkpoint {}", ids.join(" "))).succeeded();
    touch(&rack, "act");
    all_print("2");
    rack.shell("", "echo b | tee -a /rack/shared?");
    crash_node_of(&rack, &ids[0]);
    ids.iter().for_each(|id| _ = finish(&rack, id));
    assert_eq!(names.map(|it| words(&rack, it)), ["1 2", "1 2", "1 a 2 b 1 2", "1 a 2 b 1 2"]);
}
