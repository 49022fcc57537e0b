//! Replays recorded traces of the mix: replay FOLDER JOBS PERCENTAGES.

/// Name, peak in MiB, native seconds, and how many threads share the waiting.
const MIX: [(&str, u64, f64, f64); 9] = [
    ("sort", 698, 3.0, 3.0),
    ("polars", 1990, 3.0, 3.5),
    ("matmul", 852, 2.3, 4.0),
    ("xz", 612, 2.5, 4.0),
    ("duckdb", 2398, 2.5, 4.0),
    ("sqlite", 583, 3.7, 1.0),
    ("pagerank", 503, 2.2, 3.0),
    ("jvm", 1023, 4.0, 3.0),
    ("pool", 1486, 2.7, 3.0),
];

fn main() {
    let arguments: Vec<String> = std::env::args().collect();
    let mut runs = Vec::new();
    for percent in arguments[3].split(',').map(|text| text.parse::<u64>().expect("a number")) {
        for (job, peak, seconds, threads) in
            MIX.into_iter().filter(|job| arguments[2] == "all" || arguments[2].contains(job.0))
        {
            let path = format!("{}/{job}", arguments[1]);
            runs.push(std::thread::spawn(move || {
                let bill =
                    sk_pager::replay::run(&std::fs::read(path).expect("a trace"), peak * 256 * percent / 100);
                let slowdown = 1.0 + (bill.waited / threads + bill.background / 4.0) / 1e6 / seconds;
                let line = format!(
                    "{job:8} {percent} {slowdown:5.2}x miss {:7} in {:5} zero {:5} unused {:5} huge {:5}",
                    bill.misses,
                    bill.fetched / 256,
                    bill.zeroed / 256,
                    bill.unused / 256,
                    bill.huge
                );
                (slowdown, line)
            }));
        }
    }
    let results: Vec<_> = runs.into_iter().map(|run| run.join().expect("it ends")).collect();
    let mean = (results.iter().map(|result| result.0.ln()).sum::<f64>() / results.len() as f64).exp();
    if arguments.len() > 4 {
        results.iter().for_each(|result| println!("{}", result.1));
    }
    println!(
        "{mean:.3} | {}",
        results.iter().map(|result| format!("{:5.2}", result.0)).collect::<Vec<_>>().join(" ")
    );
}
