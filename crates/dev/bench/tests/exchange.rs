//! `sk-bench exchange` and its roofline, at a small size. They need root and two CPUs.

/// The roofline's pollers run only when their CPUs are otherwise idle.
mod alone {
    use std::process::{Command, Output};

    use serde_json::Value;

    fn bench(arguments: &str) -> Output {
        Command::new(env!("CARGO_BIN_EXE_sk-bench")).args(arguments.split(' ')).output().unwrap()
    }

    fn printed_by(arguments: &str) -> String {
        let output = bench(arguments);
        assert!(output.status.success(), "{arguments}: {}", String::from_utf8_lossy(&output.stderr));
        String::from_utf8(output.stdout).unwrap()
    }

    /// The nodes get our last CPU. The job gets the others, more than once if they are too few.
    fn roofline(load: &str, threads: usize, job_cpus: usize) {
        let mut cpus = sk_sys::cpus::allowed().unwrap();
        let node_cpu = cpus.pop().unwrap();
        let job_cpus = Vec::from_iter(cpus.iter().cycle().take(job_cpus).map(usize::to_string)).join(",");
        let setting = format!("--load {load} --threads {threads} --size {}M --seconds 0.1", 32 * threads);
        let printed = printed_by(&format!("roofline {setting} --job-cpus {job_cpus} --node-cpus {node_cpu}"));
        serde_json::from_str::<Value>(&printed).unwrap()["fetched"].as_f64().unwrap();
    }

    /// A run ends well only after it has fetched more than its cache holds, and has then found every byte right.
    #[test]
    fn the_roofline_keeps_every_store_in_every_load() {
        for load in ["dense", "dense-clean", "runs", "runs-clean", "scattered", "scattered-clean", "chase"] {
            roofline(load, 3, 3);
        }
        // A thread that has three CPUs spins in its faults.
        roofline("chase", 1, 3);
    }

    #[test]
    fn every_load_has_its_share_of_the_roofline_in_the_table_and_the_json() {
        let json = tempfile::NamedTempFile::new().unwrap();
        let options = "--loads runs,chase --threads 1 --cpus 1 --size 128M --seconds 0.3";
        let table = printed_by(&format!("exchange {options} --json {}", json.path().display()));
        let rows: Vec<Value> = serde_json::from_reader(json).unwrap();
        assert_eq!(rows.len(), 4);
        for (load, [product, roofline]) in ["runs", "chase"].into_iter().zip(rows.as_chunks().0) {
            assert_eq!([&product["load"], &roofline["load"], &roofline["build"]], [load, load, "roofline"]);
            let rate = |row: &Value, of| {
                let round = &row["rounds"][0];
                round[of].as_f64().unwrap() / round["seconds"].as_f64().unwrap()
            };
            let [touched, fetched] = ["touches", "fetched"].map(|of| rate(product, of) / rate(roofline, of));
            let share = product["share"]["median"].as_f64().unwrap();
            assert!((share - touched.min(fetched)).abs() < 1e-6, "{rows:?}");
            let shown = format!("{:.0}%", 100.0 * share);
            assert!(table.lines().any(|line| line.contains(load) && line.contains(&shown)), "{table}");
        }
    }

    #[test]
    fn a_size_too_small_for_the_roofline_is_refused_before_any_rack_starts() {
        let output = bench("exchange --threads 1,4 --cpus 1 --size 64M --splitkernel /nonexistent");
        let error = String::from_utf8(output.stderr).unwrap();
        assert!(!output.status.success() && error.contains("needs a --size of 128"), "{error}");
    }
}
