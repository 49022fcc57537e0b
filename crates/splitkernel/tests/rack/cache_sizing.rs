//! What a job is told to ask for, and what it gets if it does not ask.

use serde_json::Value;
use sk_testkit::{Rack, finish};

const MIB: u64 = 1 << 20;
/// Fills 256M, and then reads only the first 64M, again and again.
const PROGRAM: &str = "import os, zlib
blocks = [os.urandom(1 << 16) * 16 for _ in range(256)]
for _ in range(40): sum(map(zlib.crc32, blocks[:64]))";

fn run_as_batch(rack: &Rack, options: &str) -> Value {
    let mut submit = rack.command(&format!("submit --parsable {options} -- python3 -c"));
    let id = finish(submit.arg(PROGRAM)).succeeded();
    rack.json(&format!("wait {}", id.trim()))[0].clone()
}

fn figure(job: &Value, name: &str) -> u64 {
    job["report"][name].as_u64().unwrap()
}

#[test]
fn the_miss_curve_finds_the_working_set_and_following_the_advice_ends_the_thrashing() {
    let rack = Rack::up("");
    let starved = run_as_batch(&rack, "--cache 32M");
    let curve = starved["report"]["miss_curve"].as_array().unwrap();
    let delay_with = |mib: u64| {
        let point = curve.iter().find(|point| point["cache_bytes"].as_u64().unwrap() >= mib * MIB);
        point.unwrap()["delay_seconds"].as_f64().unwrap()
    };
    assert!(delay_with(48) > delay_with(0) / 2.0 && delay_with(128) < delay_with(0) / 2.0, "{starved}");

    let Value::Object(advice) = &starved["advice"] else { panic!("{starved}") };
    let [mem, cache] = ["mem", "cache"].map(|name| advice[name].as_str().unwrap());
    let advised = run_as_batch(&rack, &format!("--mem {mem} --cache {cache}"));
    assert!(figure(&advised, "fetched_bytes") < figure(&starved, "fetched_bytes") / 8, "{starved} {advised}");
}

#[test]
fn a_new_job_is_tried_with_less_than_it_uses_and_its_next_run_has_the_idle_cache() {
    let rack = Rack::up("");
    let [first, second] = [(); 2].map(|()| run_as_batch(&rack, "--mem 512M"));
    assert!(figure(&first, "written_back_bytes") > 0, "{first}");
    assert_eq!(figure(&second, "written_back_bytes"), 0, "{second}");
}

#[test]
fn an_ample_cache_does_not_get_a_job_killed_for_pages_that_its_small_processes_share() {
    const POOL: &str = "import os, time
kept = b'x' * (32 << 20)
for _ in range(6):
    if os.fork() == 0: time.sleep(1); os._exit(0)
print(sum(os.wait()[1] for _ in range(6)))";
    let rack = Rack::up("");
    assert_eq!(rack.run("--mem 128M --cache 512M", &["python3", "-c", POOL]).succeeded(), "0\n");
}
