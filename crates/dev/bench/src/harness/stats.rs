//! Summaries of samples. Each is NaN when there are no samples.

/// The smallest sample that at least `fraction` of all samples do not exceed.
pub fn percentile(samples: &[f64], fraction: f64) -> f64 {
    let rank = (fraction * samples.len() as f64).ceil() as usize;
    sorted(samples).get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
}

pub fn median(samples: &[f64]) -> f64 {
    let upper = sorted(samples).get(samples.len() / 2).copied().unwrap_or(f64::NAN);
    (percentile(samples, 0.5) + upper) / 2.0
}

pub fn geometric_mean(samples: impl ExactSizeIterator<Item = f64>) -> f64 {
    let count = samples.len() as f64;
    (samples.map(f64::ln).sum::<f64>() / count).exp()
}

fn sorted(samples: &[f64]) -> Vec<f64> {
    let mut sorted = samples.to_vec();
    sorted.sort_by(f64::total_cmp);
    sorted
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_median_of_an_even_count_lies_between_the_middle_two() {
        assert_eq!(median(&[4.0, 1.0, 2.0, 9.0]), 3.0);
        assert_eq!(median(&[4.0, 1.0, 2.0]), 2.0);
    }
}
