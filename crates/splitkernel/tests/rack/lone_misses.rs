//! What a miss that nothing foresees costs, in counts, with the chase of `workloads/pages`.

use std::process::Command;

use serde_json::Value;
use sk_testkit::{Rack, finish, wait_until};

const SOURCE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/pages/main.c");

/// The job's report, and the rows of its time budget.
fn run(commands: &str) -> (Value, Vec<Value>) {
    let rack = Rack::up("");
    let program = rack.dir().join("pages");
    finish(Command::new("cc").args(["-O2", "-pthread", SOURCE, "-lm", "-o"]).arg(&program)).succeeded();
    let script = format!("echo fill 0 100 {commands} | {} {} 1", rack.install(program), 256 << 20);
    let (job, report) = rack.run_with_report("-c 2 --mem 400M --cache 24M", &["sh", "-c", &script]);
    job.succeeded();
    let rows = || {
        rack.log("compute-0").lines().find_map(|line| {
            let entry: Value = serde_json::from_str(line).ok()?;
            serde_json::from_str(entry["message"].as_str()?.strip_prefix("time budget: ")?).ok()
        })
    };
    wait_until("the job's time budget is logged", || rows().is_some());
    (report, rows().unwrap())
}

fn calls(rows: &[Value], step: &str) -> u64 {
    rows.iter().find(|row| row["step"] == step).map_or(0, |row| row["calls"].as_u64().unwrap())
}

#[test]
fn a_lone_miss_asks_before_it_is_planned_and_a_scan_does_not() {
    let share_asked_early = |commands| {
        let (report, rows) = run(commands);
        calls(&rows, "fetch: ask early") as f64 / report["misses"].as_f64().unwrap()
    };
    let [chase, scan] = ["chase 2 0", "check 0 100"].map(share_asked_early);
    assert!(chase > 0.5 && scan < 0.5, "{chase}, {scan}");
}
