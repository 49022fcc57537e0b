//! The rounds of each load, summed up as a table and as JSON.

use serde::Serialize;

use super::load::{Figures, Load};
use crate::harness::stats::{median, percentile};
use crate::slowdown::table::markdown;

/// One load with one number of threads, on one build or on the roofline.
#[derive(Serialize)]
pub struct Row {
    load: String,
    threads: usize,
    build: &'static str,
    fetched_a_second: Spread,
    /// Of the roofline's speed in the same round.
    share: Option<Spread>,
    rounds: Vec<Figures>,
}

#[derive(Serialize)]
struct Spread {
    median: f64,
    worst: f64,
}

impl Spread {
    fn of(samples: impl Iterator<Item = f64>) -> Self {
        let samples = Vec::from_iter(samples);
        Self { median: median(&samples), worst: percentile(&samples, 0.0) }
    }

    fn show(&self, scale: f64, unit: &str) -> String {
        format!("{:.0}{unit} ({:.0}{unit})", self.median * scale, self.worst * scale)
    }
}

impl Row {
    pub fn new(
        load: Load,
        threads: usize,
        build: &'static str,
        rounds: Vec<Figures>,
        roofline: Option<&[Figures]>,
    ) -> Self {
        let fetched_a_second = Spread::of(rounds.iter().map(Figures::fetched_a_second));
        let share =
            roofline.map(|best| Spread::of(rounds.iter().zip(best).map(|(it, best)| it.share_of(best))));
        Self { load: load.to_string(), threads, build, fetched_a_second, share, rounds }
    }

    fn cells(&self) -> Vec<String> {
        let touched = Spread::of(self.rounds.iter().map(Figures::touches_a_second));
        let mut cells = vec![
            self.load.clone(),
            self.threads.to_string(),
            self.build.into(),
            format!("{:.0}", touched.median / 1e3),
            self.fetched_a_second.show(1e-3, ""),
            self.share.as_ref().map(|share| share.show(100.0, "%")).unwrap_or_default(),
            format!("{:.1}", 1e6 * self.threads as f64 / self.fetched_a_second.median),
        ];
        cells.extend((0..3).map(|part| {
            let each = self.rounds.iter().map(|it| Some(it.cpu_seconds?[part] * 1e6 / it.fetched));
            each.collect::<Option<Vec<_>>>().map(|it| format!("{:.1}", median(&it))).unwrap_or_default()
        }));
        cells
    }
}

pub fn table(rows: &[Row]) -> String {
    let heading = [
        "load",
        "threads",
        "build",
        "touched",
        "fetched (worst)",
        "share (worst)",
        "µs",
        "job",
        "pager",
        "nodes",
    ];
    let heading = heading.map(String::from).into();
    markdown(&Vec::from_iter([heading].into_iter().chain(rows.iter().map(Row::cells))))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_share_compares_each_round_with_the_roofline_of_that_round() {
        let rounds = |fetched: [f64; 3], seconds| {
            fetched.map(|fetched| Figures { seconds, touches: fetched, fetched, cpu_seconds: None })
        };
        let (product, roofline) = (rounds([2e5, 4e5, 6e5], 2.0), rounds([4e5, 2.5e5, 5e5], 1.0));
        let row = Row::new(Load::Runs, 4, "this", product.into(), Some(&roofline));
        assert_eq!(row.cells()[4..7], ["200 (100)", "60% (25%)", "20.0"]);
        assert_eq!(
            serde_json::to_value(&row).unwrap()["share"],
            serde_json::json!({"median": 0.6, "worst": 0.25})
        );
    }

    #[test]
    fn neither_useless_fetches_nor_hits_raise_a_share() {
        let round = |touches, fetched| Figures { seconds: 1.0, touches, fetched, cpu_seconds: None };
        for product in [round(200.0, 450.0), round(300.0, 150.0)] {
            assert_eq!(product.share_of(&round(400.0, 300.0)), 0.5);
        }
    }
}
