//! The ways in which a job that does nothing but page touches its memory, and what each came to.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

/// The clean loads only read, and `chase` stores in half of its touches. The others store in all.
#[derive(Clone, Copy, ValueEnum)]
pub enum Load {
    Dense,
    DenseClean,
    Runs,
    RunsClean,
    Scattered,
    ScatteredClean,
    Chase,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Order {
    /// From end to end.
    Dense,
    /// Runs of so many adjacent pages, in an order that can be foreseen.
    Runs(usize),
    /// Each address depends on the page before.
    Chase,
}

impl Load {
    pub fn order(self) -> Order {
        match self {
            Self::Dense | Self::DenseClean => Order::Dense,
            Self::Runs | Self::RunsClean => Order::Runs(16),
            Self::Scattered | Self::ScatteredClean => Order::Runs(1),
            Self::Chase => Order::Chase,
        }
    }

    pub fn is_clean(self) -> bool {
        matches!(self, Self::DenseClean | Self::RunsClean | Self::ScatteredClean)
    }

    /// For `workloads/pages`.
    pub fn command(self, seconds: f64) -> String {
        let verb = if self.is_clean() { "load" } else { "store" };
        match self.order() {
            Order::Dense => format!("{verb} {seconds} 0"),
            Order::Runs(pages) => format!("{verb} {seconds} {pages}"),
            Order::Chase => format!("chase {seconds} 0"),
        }
    }
}

impl fmt::Display for Load {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("none is hidden").get_name())
    }
}

/// What one load came to in one round.
#[derive(Clone, Serialize, Deserialize)]
pub struct Figures {
    pub seconds: f64,
    pub touches: f64,
    pub fetched: f64,
    /// Of the job with its agents, of the compute monitor, and of the memory nodes. The roofline has none.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cpu_seconds: Option<[f64; 3]>,
}

impl Figures {
    pub fn fetched_a_second(&self) -> f64 {
        self.fetched / self.seconds
    }

    pub fn touches_a_second(&self) -> f64 {
        self.touches / self.seconds
    }

    /// The lesser of the shares of its fetches and its touches. So neither fetching pages that nobody wants nor
    /// keeping pages that the roofline evicts passes for a faster mechanism.
    pub fn share_of(&self, roofline: &Self) -> f64 {
        let [fetched, touched] =
            [Self::fetched_a_second, Self::touches_a_second].map(|rate| rate(self) / rate(roofline));
        fetched.min(touched)
    }
}
