//! A Poisson regression with one hidden layer. Each feature's value picks a row of weights, so a prediction is a few vector additions.

use rand::Rng;

use super::features::{Features, PageFeatures, RegionFeatures, VALUES, prior};

const HIDDEN: usize = 16;
const LEARNING_RATE: f32 = 0.03;
/// Every sample moves the output's weights, and few move any one row.
const OUTPUT_RATE: f32 = 0.2;
/// No weight goes beyond this either way, so that no job can drive a prediction to infinity.
const LARGEST_WEIGHT: f32 = 8.0;
const LARGEST_ERROR: f32 = 3.0;

/// The hidden layer's input, or a part of it.
pub type Sum = [f32; HIDDEN];
type Table = [[Sum; VALUES]; 4];

/// Aligned so that each row is one cache line.
#[repr(C, align(64))]
pub struct Model {
    region: Table,
    page: Table,
    output: Sum,
    bias: f32,
}

impl Model {
    pub fn new(random: &mut impl Rng) -> Self {
        let [mut region, mut page] = [[[[0.0; HIDDEN]; VALUES]; 4]; 2];
        let weights = region.iter_mut().chain(&mut page).flatten().flatten();
        weights.for_each(|weight| *weight = random.random_range(-0.05..0.05));
        let output = std::array::from_fn(|unit| if unit % 2 == 0 { 0.25 } else { -0.25 });
        Self { region, page, output, bias: 0.0 }
    }

    pub fn sum_of(&self, features: &RegionFeatures) -> Sum {
        add_rows([0.0; HIDDEN], &self.region, features)
    }

    /// The logarithm of the rate at which such pages cost something while they are away.
    #[inline(always)]
    pub fn predict(&self, region: &Sum, page: &PageFeatures) -> f32 {
        self.output_for(&self.hidden(region, page)) + prior(page)
    }

    /// Takes one step of gradient descent, for a page that has had this `cost` in this `time` away.
    pub fn update(&mut self, features: &Features, cost: f32, time: f32) {
        let hidden = self.hidden(&self.sum_of(&features.region), &features.page);
        let expected = (self.output_for(&hidden) + prior(&features.page)).min(LARGEST_WEIGHT).exp() * time;
        let step = LEARNING_RATE * (cost - expected).max(-LARGEST_ERROR);
        let change = std::array::from_fn(|unit| if hidden[unit] > 0.0 { self.output[unit] } else { 0.0 });
        for (table, values) in [(&mut self.region, features.region), (&mut self.page, features.page)] {
            table
                .iter_mut()
                .zip(values)
                .for_each(|(rows, value)| nudge(&mut rows[usize::from(value)], step, &change));
        }
        nudge(&mut self.output, OUTPUT_RATE * step, &hidden);
        self.bias = (self.bias + step).clamp(-LARGEST_WEIGHT, LARGEST_WEIGHT);
    }

    #[inline(always)]
    fn hidden(&self, region: &Sum, page: &PageFeatures) -> Sum {
        let mut hidden = add_rows(*region, &self.page, page);
        hidden.iter_mut().for_each(|sum| *sum = if *sum > 0.0 { *sum } else { 0.0 });
        hidden
    }

    #[inline(always)]
    fn output_for(&self, hidden: &Sum) -> f32 {
        // Four partial sums let the compiler use vector instructions.
        let mut sums = [0.0; 4];
        (0..HIDDEN).for_each(|unit| sums[unit % 4] += hidden[unit] * self.output[unit]);
        (sums[0] + sums[2]) + (sums[1] + sums[3]) + self.bias
    }
}

#[inline(always)]
fn add_rows(mut sum: Sum, table: &Table, values: &[u8; 4]) -> Sum {
    for feature in 0..values.len() {
        let row = &table[feature][usize::from(values[feature]) % VALUES];
        (0..HIDDEN).for_each(|unit| sum[unit] += row[unit]);
    }
    sum
}

fn nudge(weights: &mut Sum, step: f32, direction: &Sum) {
    for (weight, direction) in weights.iter_mut().zip(direction) {
        *weight = (*weight + step * direction).clamp(-LARGEST_WEIGHT, LARGEST_WEIGHT);
    }
}
