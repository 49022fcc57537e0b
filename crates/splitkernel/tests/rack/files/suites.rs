//! Other people's test suites, on a job's `/rack` and `/tmp`. `scripts/setup --tests` installs them.

use sk_testkit::Rack;

/// Runs `script` in each folder at once, with `configuration` in the file `$CONFIG`. Gives the outputs.
fn on_both(configuration: &str, script: &str) -> [String; 2] {
    let rack = Rack::up("");
    std::fs::write(rack.files().join("config"), configuration).unwrap();
    let start = |folder| {
        let script = format!("CONFIG=/rack/config; mkdir -m 755 {folder}/suite; cd {folder}/suite; {script}");
        rack.spawn("", &["sh", "-ec", &script])
    };
    ["/rack", "/tmp"].map(start).map(|job| job.finish().succeeded())
}

#[test]
fn pjdfstest_passes() {
    for output in on_both(include_str!("pjdfstest.toml"), "pjdfstest -c $CONFIG -p $PWD -s /dev/shm") {
        let summary = output.lines().last().unwrap();
        println!("{summary}");
        assert!(summary.contains(" 0 failed"), "{output}");
    }
}

#[test]
fn fsx_passes() {
    let seed = std::process::id();
    on_both(include_str!("fsx.toml"), &format!("fsx -f $CONFIG -N 1500 -S {seed} -P /dev/shm file"));
}

#[test]
fn fio_verifies_what_it_wrote() {
    on_both(include_str!("verify.fio"), "fio $CONFIG");
}
